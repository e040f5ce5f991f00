package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// withMiddleCopy saves a batch on a and b under a retention of an hour. Some time later only c gets a retry.
// Once the first copies have expired, the batch arrives anew on a and b, and c sees that listed.
func withMiddleCopy(t *testing.T, retryAfter time.Duration) (w *world, last *line.Batch) {
	w = newWorld(t, 1)
	w.run(time.Second)
	w.expire(w.now.Add(-time.Hour).UnixNano(), a, b, c)
	w.nodes[c].cut = true
	first := w.save(a, b)
	w.run(retryAfter)
	retry := *first
	retry.Arrival = w.now.UnixNano()
	if _, _, err := w.nodes[c].store.Append(&retry); err != nil {
		t.Fatal(err)
	}
	w.run(time.Hour - retryAfter)
	w.expire(first.Arrival+1, a, b, c)
	last = w.resend(first, a, b)
	w.nodes[c].cut = false
	w.run(time.Minute)
	w.expectRead(c, 0)
	w.expectArrival(c, &retry)
	return w, last
}

func TestACopyFromARetryDoesNotStandForOneThatArrivedAnew(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"calm":          func(*world) {},
		"a peer is cut": func(w *world) { w.nodes[a].cut = true },
		"it restarts": func(w *world) {
			w.crash(c)
			w.start(c)
			w.awaitHealthy()
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, retryAfter := range []time.Duration{3 * time.Second, 14 * time.Minute} {
				w, last := withMiddleCopy(t, retryAfter)
				meanwhile(w)
				w.expire(last.Arrival, a, b, c)
				w.expectRead(c, 0)
				w.expectArrival(c, last)
				w.nodes[a].cut = false
				w.run(time.Minute)
				if left := w.nodes[c].replica.deferred; len(left) > 0 {
					t.Errorf("still deferred: %v", left)
				}
			}
		})
	}
}

func TestACopyFromAPlainRetryIsNotFetchedAgain(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Second)
	w.expire(w.now.Add(-time.Hour).UnixNano(), a, b, c)
	w.nodes[c].cut = true
	first := w.newBatch()
	first.Arrival = w.now.UnixNano()
	if _, _, err := w.nodes[c].store.Append(first); err != nil {
		t.Fatal(err)
	}
	w.run(time.Minute)
	w.resend(first, a, b)
	w.nodes[c].cut = false
	w.run(time.Minute)
	if left := w.nodes[c].replica.deferred; len(left) > 0 {
		t.Errorf("deferred: %v", left)
	}
}

func TestACopyFromALateRetryDoesNotStandForOneThatArrivedAnew(t *testing.T) {
	known.Bug(t, "bug-third-replica-keeps-middle-copy.md", func(t *testing.T) {
		w, last := withMiddleCopy(t, 40*time.Minute)
		w.expire(last.Arrival, a, b, c)
		w.expectRead(c, 0)
		w.expectArrival(c, last)
	})
}
