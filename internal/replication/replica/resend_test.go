package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// withMiddleCopy saves a batch on a and b under a retention of an hour. Some time later only c gets a retry.
// Once the first copies have expired, the batch arrives anew on a and b, while c is still cut off.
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
	return w, last
}

func TestACopyFromARetryDoesNotStandForOneThatArrivedAnew(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"at once":       func(*world) {},
		"a peer is cut": func(w *world) { w.nodes[a].cut = true },
		"it restarts": func(w *world) {
			w.crash(c)
			w.start(c)
			w.awaitHealthy()
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, retryAfter := range []time.Duration{3 * time.Second, 14 * time.Minute, 40 * time.Minute, 59 * time.Minute} {
				w, last := withMiddleCopy(t, retryAfter)
				meanwhile(w)
				w.expectRead(c, 0)
				w.expectArrival(c, last)
				w.expire(last.Arrival, a, b, c)
				w.expectRead(c, 0)
				w.expectArrival(c, last)
			}
		})
	}
}

func TestReplicasConvergeOnTheLatestArrival(t *testing.T) {
	w := newWorld(t, 1)
	last := w.save(a, b, c)
	for _, to := range [][]shardmap.NodeID{{a, b}, {b, c}, {a, c}} {
		w.run(time.Minute)
		last = w.resend(last, to...)
	}
	w.run(time.Minute)
	w.empty(b)
	w.run(time.Minute)
	for _, id := range w.shard.Members {
		w.expectArrival(id, last)
		if end := w.nodes[id].store.End(); end > 4 {
			t.Errorf("node %d has %d copies of a batch that was sent 4 times", id, end)
		}
	}
}

func TestARetryWithinTheGraceMakesNoCopy(t *testing.T) {
	w := newWorld(t, 1)
	first := w.save(a, b, c)
	w.run(time.Minute)
	retry := *first
	retry.Arrival = w.now.UnixNano()
	wr := &writing{w: w, batch: &retry, since: first.Arrival, replies: map[shardmap.NodeID]msg.Message{}}
	wr.send(a, b, c)
	w.await("saved", func() bool { return wr.saved })
	w.run(time.Minute)
	for _, id := range w.shard.Members {
		w.expectArrival(id, first)
	}
}

// Both holders of a resend go back to when they had only the first copy, which would go too soon.
func TestAnEarlierCopyDoesNotHideTheLossOfAResend(t *testing.T) {
	w := newWorld(t, 1)
	first := w.save(a, b, c)
	w.run(time.Minute)
	oldA, oldB := w.nodes[a].disk.Clone(), w.nodes[b].disk.Clone()
	w.nodes[c].cut = true
	again := *first
	again.Arrival = w.now.UnixNano()
	wr := &writing{w: w, batch: &again, since: again.Arrival, replies: map[shardmap.NodeID]msg.Message{}}
	wr.send(a, b)
	w.await("saved", func() bool { return wr.saved })
	var saved SavedMarks
	saved.Record(0, &again, &wr.quorum)
	w.restart(a, oldA)
	w.restart(b, oldB)
	w.nodes[c].cut = false
	w.run(time.Minute)
	w.expectNoAnswer(c, saved.Of(0).Only(a))
}
