package intake_test

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// sparing drops the debug lines of all but the first few services, and routes the rest.
func sparing(services int, dataset string) string {
	match := "level:=debug"
	for i := range services {
		match += fmt.Sprint(" -service:=s", i)
	}
	return fmt.Sprintf("rules: [{match: %q, drop: true}, {match: '*', dataset: %s}]", match, dataset)
}

const services = 10

func (r *modelRequest) withDebugLines() *modelRequest {
	var body strings.Builder
	for i := range services {
		fmt.Fprintf(&body, `{"time":"2026-12-24T00:00:00Z","level":"debug","service":"s%d","message":"%d"}`+"\n", i, i)
	}
	r = r.from(modelSender{})
	r.body = body.String()
	return r
}

func (w *retryWorld) expireUntilNow(dataset string) {
	w.latest = w.latest.Clone()
	w.latest.Horizons, _ = w.latest.Horizons.Raise(line.Horizon{Dataset: line.DatasetNamed(dataset), Arrival: time.Now().UnixNano()})
	w.settle()
	for _, each := range w.replicas {
		each.do(func() {
			maps.DeleteFunc(each.batches, func(_ line.BatchID, b line.Batch) bool { return b.Dataset == line.DatasetNamed(dataset) })
		})
	}
	time.Sleep(time.Minute)
}

func TestEditsOfADropRuleDoNotMultiplyTheSearchForAFirstTry(t *testing.T) {
	const edits = 8
	for hasExpired, most := range map[bool]int{false: edits, true: edits + 64} {
		inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
			w.change("datasets: {default: {}, a: {retention: 1d}}")
			for i := range edits + 1 {
				w.change(sparing(i+1, "a"))
				time.Sleep(time.Minute)
			}
			if hasExpired {
				w.expireUntilNow("a")
			}
			status := r.withDebugLines().send(w.gateways[0])
			if asked := int(w.gateways[0].inquiries.Load()); status != http.StatusOK || asked > most {
				t.Errorf("the request gets %d, after %d divisions have been looked for", status, asked)
			}
		})
	}
}

func TestLinesThatWereMadeUpTwiceOutliveTheOthers(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		r = r.withDebugLines()
		w.change("datasets: {default: {}, a: {retention: 1d}, b: {}}")
		for _, rules := range []string{sparing(1, "a"), sparing(2, "a"), sparing(services, "b")} {
			w.change(rules)
			r.send(w.gateways[0])
			time.Sleep(time.Minute)
		}
		w.expireUntilNow("a")
		r.send(w.gateways[0])
		if got := slices.Sorted(slices.Values(w.messages())); len(got) != services {
			t.Errorf("stored: %q", got)
		}
	})
}

func TestARequestThatIsOutOfTimeIsNotDividedByEarlierRules(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		w.change("rules: [{mask: card}]")
		time.Sleep(time.Minute)
		gateway := w.gateways[0]
		gateway.stall = time.Minute
		status := r.withDebugLines().send(gateway)
		if asked := gateway.inquiries.Load(); status != http.StatusServiceUnavailable || asked > 0 {
			t.Errorf("the request gets %d, after %d divisions have been looked for", status, asked)
		}
	})
}
