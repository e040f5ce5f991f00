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

const services = 20

func (r *modelRequest) withDebugLines(lines int) *modelRequest {
	var body strings.Builder
	for i := range lines {
		fmt.Fprintf(&body, `{"time":"2026-12-24T00:00:00Z","level":"debug","service":"s%d","message":"%d"}`+"\n", i%services, i)
	}
	r = r.from(modelSender{})
	r.body = body.String()
	return r
}

func (w *retryWorld) expireUntil(dataset string, horizon time.Time) {
	w.latest = w.latest.Clone()
	w.latest.Horizons, _ = w.latest.Horizons.Raise(line.Horizon{Dataset: line.DatasetNamed(dataset), Arrival: horizon.UnixNano()})
	w.forget(dataset)
}

// forget spreads the latest map, and takes a dataset's batches from the replicas.
func (w *retryWorld) forget(dataset string) {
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
				w.expireUntil("a", time.Now())
			}
			status := r.withDebugLines(services).send(w.gateways[0])
			if asked := int(w.gateways[0].inquiries.Load()); status != http.StatusOK || asked > most {
				t.Errorf("the request gets %d, after %d divisions have been looked for", status, asked)
			}
		})
	}
}

func TestLinesThatWereMadeUpTwiceOutliveTheOthers(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		r = r.withDebugLines(services)
		w.change("datasets: {default: {}, a: {retention: 1d}, b: {}}")
		for _, rules := range []string{sparing(1, "a"), sparing(2, "a"), sparing(services, "b")} {
			w.change(rules)
			r.send(w.gateways[0])
			time.Sleep(time.Minute)
		}
		w.expireUntil("a", time.Now())
		r.send(w.gateways[0])
		if got := slices.Sorted(slices.Values(w.messages())); len(got) != services {
			t.Errorf("stored: %q", got)
		}
	})
}

// Both aliases' divisions give each line the same fate, so one remainder fits either.
func TestARemainderDoesNotStandForATryThatWasNeverMade(t *testing.T) {
	const (
		drop   = "{match: noise, drop: true}"
		ledToA = "datasets: {a: {aliases: [shop]}, b: {}}\narchive: {url: 'file:///archive', durable: true}\n"
		ledToB = "datasets: {a: {}, b: {aliases: [shop]}}\narchive: {url: 'file:///archive', durable: true}\n"
	)
	for _, deleted := range []bool{false, true} {
		inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
			r = r.from(modelSender{parameter: "shop"})
			w.change(ledToA + "rules: [" + drop + "]")
			r.send(w.gateways[0])
			w.change(ledToB + "rules: [" + drop + ", {match: '*', dataset: a}]")
			w.change(ledToA + "rules: []")
			r.send(w.gateways[0])
			if deleted {
				w.deleteAll(true)
			}
			w.change(map[bool]string{false: ledToA, true: ledToB}[deleted] + "rules: [" + drop + "]")
			before := len(w.stored())
			if status := r.send(w.gateways[0]); len(w.stored()) != before {
				t.Errorf("with deleted %v, the retry gets %d, and is stored anew", deleted, status)
			}
		})
	}
}

func TestMadeUpLinesAreFoundAfterManyEditsOfADropRule(t *testing.T) {
	for edits, madeUpAfter := range map[int]int{3: 3, 5: 2, 6: 0} {
		inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
			const lines = 3000
			r = r.withDebugLines(lines)
			w.change("datasets: {default: {}, a: {retention: 1d}, b: {}}")
			w.change(sparing(1, "a"))
			r.send(w.gateways[0])
			for i := range edits + 1 {
				if i == madeUpAfter {
					w.change(sparing(services, "b"))
					r.send(w.gateways[0])
				}
				if i < edits {
					w.change(sparing(i+2, "a"))
				}
			}
			time.Sleep(time.Minute)
			w.expireUntil("a", time.Now())
			w.change("rules: [{match: '*', dataset: b}]")
			if status, got := r.send(w.gateways[0]), len(w.messages()); status != http.StatusOK || got != lines {
				t.Errorf("after %d edits, the resend gets %d, and %d lines of %d are stored", edits, status, got, lines)
			}
		})
	}
}

// resendAfterEachEdit makes up for one more service at a time, and for the rest in another dataset. Only that keeps its lines until the last resend.
func (w *retryWorld) resendAfterEachEdit(r *modelRequest, edits int) {
	r = r.withDebugLines(services)
	w.change("datasets: {default: {}, a: {retention: 1d}, b: {}}")
	for i := range edits + 1 {
		w.change(sparing(i+1, "a"))
		r.send(w.gateways[0])
	}
	w.change(sparing(services, "b"))
	r.send(w.gateways[0])
	time.Sleep(time.Minute)
	w.expireUntil("a", time.Now())
	r.send(w.gateways[1])
}

func TestLinesThatWereMadeUpManyTimesAreNotRepeated(t *testing.T) {
	for edits := range 12 {
		inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
			if w.resendAfterEachEdit(r, edits); len(w.messages()) != services {
				t.Errorf("after %d edits, these are stored: %q", edits, w.messages())
			}
		})
	}
}

// Under the longer retention, the resend had no need to renew the first try.
func TestMadeUpLinesOutliveAFirstTryThatAShorterRetentionTakes(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		r = r.withDebugLines(services)
		w.change("datasets: {default: {}, a: {retention: 30d}, b: {}}")
		w.change(sparing(1, "a"))
		r.send(w.gateways[0])
		time.Sleep(10 * time.Second)
		between := time.Now()
		time.Sleep(15 * time.Second)
		w.change(sparing(services, "b"))
		r.send(w.gateways[0])
		w.change("datasets: {default: {}, a: {retention: 1m}, b: {}}")
		time.Sleep(time.Minute)
		w.expireUntil("a", between)
		if status, got := r.send(w.gateways[0]), w.messages(); status != http.StatusOK || len(got) != services {
			t.Errorf("the resend gets %d, and these are stored: %q", status, got)
		}
	})
}

func TestLinesThatWereMadeUpTwiceOutliveALossOfTheOthers(t *testing.T) {
	inRetryWorld(t, "keyed", func(w *retryWorld, r *modelRequest) {
		r = r.withDebugLines(services)
		w.change("datasets: {default: {}, a: {}, b: {}}")
		for _, rules := range []string{sparing(1, "a"), sparing(2, "a"), sparing(services, "b")} {
			w.change(rules)
			r.send(w.gateways[0])
			time.Sleep(time.Minute)
		}
		w.latest = w.latest.Clone()
		w.latest.Shards[0].Doubted++
		w.forget("a")
		if status, got := r.send(w.gateways[0]), w.messages(); status != http.StatusOK || len(got) != services {
			t.Errorf("the resend gets %d, and these are stored: %q", status, got)
		}
	})
}
