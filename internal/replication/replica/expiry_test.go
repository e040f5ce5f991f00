package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// resend saves a batch again, as arriving now.
func (w *world) resend(batch *line.Batch, to ...shardmap.NodeID) *line.Batch {
	w.t.Helper()
	again := *batch
	again.Arrival = w.now.UnixNano()
	wr := &writing{w: w, batch: &again, since: again.Arrival, replies: map[shardmap.NodeID]msg.Message{}}
	wr.send(to...)
	w.run(100 * time.Millisecond)
	if !wr.saved {
		w.t.Fatalf("not saved again: %+v", wr.replies)
	}
	return &again
}

// expire moves the horizon on some nodes.
func (w *world) expire(horizon int64, on ...shardmap.NodeID) {
	for _, id := range on {
		w.nodes[id].replica.Expire(horizon)
		w.nodes[id].maintain()
	}
	w.run(100 * time.Millisecond)
}

func (w *world) expectArrival(id shardmap.NodeID, batch *line.Batch) {
	w.t.Helper()
	read, err := w.nodes[id].store.Read([]line.BatchRef{batch.BatchRef}, 1)
	if err != nil || read[0] == nil || read[0].Arrival != batch.Arrival {
		w.t.Fatalf("node %d has %+v, %v; want the copy that arrived at %d", id, read, err, batch.Arrival)
	}
}

func TestAReplicaThatMissesAResendAfterExpiryFetchesIt(t *testing.T) {
	for name, told := range map[string][]shardmap.NodeID{"it has deleted the first copy": {a, b, c}, "it has not heard of the horizon": {a, b}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			first := w.save(a, b, c)
			w.run(10 * time.Second)
			w.nodes[c].cut = true
			w.expire(w.now.UnixNano(), told...)
			again := w.resend(first, a, b)
			w.nodes[c].cut = false
			w.run(10 * time.Second)
			w.expectRead(c, 0)
			w.expectArrival(c, again)
		})
	}
}

func TestADoubtEndsWithoutANewEpoch(t *testing.T) {
	w := newWorld(t, 1)
	w.try(w.shard.Question(shardmap.Doubt{Until: 100, Reason: "restored"}), true)
	w.run(time.Second)
	if v, _ := w.read(a); v.Loss.Reason != "restored" {
		t.Fatalf("after a restore: %+v", v)
	}
	w.try(w.shard.Expire(101))
	w.run(time.Second)
	if v, _ := w.read(a); v.Refusal != 0 || v.Loss.Reason != "" || v.Loss.Until != 0 {
		t.Errorf("after the retention has passed it: %+v", v)
	}
}
