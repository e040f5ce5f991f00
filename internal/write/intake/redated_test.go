package intake_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/known"
)

const redatedLine = "INFO saved Order(date=2026-12-23T08:00:00Z)\n"

func TestAKeyedRetryIsStoredOnceIfTheUpgradeDatesALineOtherwise(t *testing.T) {
	for _, c := range [][2]string{
		{"keyed", redatedLine}, {"keyed", "2099-01-01 00:00:00 certificate expires\n"}, {"keyed", `INFO payload {"date":"2026-12-23T08:00:00Z"}` + "\n"},
		{"precise", redatedLine}, {"identified", fmt.Sprintf("{\"create\":{\"_id\":\"x\"}}\n{\"message\":%q}\n", strings.TrimSpace(redatedLine))},
	} {
		for _, rules := range []string{"rules: []", "rules: [{mask: card}]"} {
			inRetryWorld(t, c[0], func(w *retryWorld, r *modelRequest) {
				r.body += c[1]
				w.setVersion(4)
				r.send(w.gateways[0])
				w.setVersion(5)
				w.change(rules)
				r.saved.Store(false)
				r.send(w.gateways[1])
				if got := w.messages(); len(got) != len(r.messages)+1 || !r.saved.Load() {
					t.Errorf("%q with %s: %d lines are stored, and the retry is saved: %v", c, rules, len(got), r.saved.Load())
				}
			})
		}
	}
}

func TestARedatedLineAmidManyChunksCostsNoLine(t *testing.T) {
	const lines = 20_000
	var body strings.Builder
	body.WriteString("2026-12-24T00:00:00Z INFO paid\n")
	for i := range lines - 2 {
		if fmt.Fprintf(&body, "n%d\n", i); i == lines/2 {
			body.WriteString(redatedLine)
		}
	}
	for _, first := range []shardmap.ClusterVersion{4, 5} {
		inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
			r.body = body.String()
			w.setVersion(4)
			for _, version := range []shardmap.ClusterVersion{first, 5} {
				w.setVersion(version)
				r.send(w.gateways[0])
				if got := slices.Sorted(slices.Values(w.messages())); len(got) != lines || len(slices.Compact(got)) != lines {
					t.Errorf("first sent under version %d: %d lines are stored", first, len(got))
				}
			}
		})
	}
}

func TestARetryKeepsItsNewFieldsIfBothReadingsGiveOneID(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		r.body = `{"time":"2026-12-23T08:00:00Z","level":"info","msg":"declined order=7 user=ann"}` + "\nINFO expires at 2026-12-15T03:00:00Z\n2026-12-23 08:00:00 +12 apples\n2026-12-23 08:00:00 up\n2026-12-23 08:00:00 up\n" + redatedLine
		w.setVersion(4)
		w.setVersion(5)
		r.send(w.gateways[0])
		time.Sleep(time.Minute)
		first := w.stored()
		r.send(w.gateways[0])
		w.settle()
		if !maps.EqualFunc(first, w.stored(), func(a, b line.Batch) bool { return string(a.Payload) == string(b.Payload) }) {
			t.Error("the retry has changed what is stored")
		}
	})
}

func TestANewRequestThatMentionsAnOldDateIsDiverted(t *testing.T) {
	send := func(t *testing.T, format string) {
		inShards(t, 2, "keyed", func(w *retryWorld, r *modelRequest) {
			sendMany := func(prefix, body string) {
				for i := range 8 {
					r.body = body
					r.header.Set("Idempotency-Key", fmt.Sprint(prefix, i))
					r.saved.Store(false)
					if r.send(w.gateways[0]); !r.saved.Load() {
						t.Errorf("the %s request %d is refused", prefix, i)
					}
				}
			}
			then := time.Now().UTC().Format(time.RFC3339)
			w.setVersion(4)
			sendMany("old", then+" INFO old\n")
			time.Sleep(time.Minute)
			w.setVersion(5)
			time.Sleep(10 * time.Minute)
			w.replicas[0].setPaused(true)
			w.replicas[1].setPaused(true)
			time.Sleep(time.Minute)
			sendMany("new", time.Now().UTC().Format(time.RFC3339)+" INFO start\n"+strings.ReplaceAll(format, "DATE", then))
		})
	}
	send(t, "INFO saved Order(date=none)\n")
	known.Bug(t, "bug-mentioned-date-stops-diverting.md", func(t *testing.T) { send(t, "INFO saved Order(date=DATE)\n") })
}
