package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/known"
)

// expectLastCopyOnC saves a batch on a and b under a retention of an hour. Some time later only c gets a retry.
// Once the first copies have expired, the batch arrives anew on a and b.
func expectLastCopyOnC(t *testing.T, retryAfter time.Duration) {
	w := newWorld(t, 1)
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
	last := w.resend(first, a, b)
	w.nodes[c].cut = false
	w.run(time.Minute)
	w.expire(last.Arrival, a, b, c)
	w.expectRead(c, 0)
	w.expectArrival(c, last)
}

func TestACopyFromARetryDoesNotStandForOneThatArrivedAnew(t *testing.T) {
	known.Bug(t, "bug-third-replica-keeps-middle-copy.md", func(t *testing.T) { expectLastCopyOnC(t, 3*time.Second) })
}
