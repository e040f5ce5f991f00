package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestASettledReplicaHasEveryBatchOfTheEarlierRules(t *testing.T) {
	changed, members := settings.Revision{At: 2}, []shardmap.NodeID{a, b, c}
	for seed := range uint64(100) {
		w := newWorld(t, seed)
		within := func(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }
		w.delay = func() time.Duration { return within(5 * time.Millisecond) }
		var sent []*line.Batch
		for _, id := range members {
			p := w.nodes[id].process
			p.syncTime = within(60 * time.Millisecond)
			p.after(within(100*time.Millisecond), func() { p.replica.SetRules(changed) })
			for range 10 {
				write := &msg.Write{Batch: *w.newBatch(), Unless: msg.Unless{Ruled: true}}
				sent = append(sent, &write.Batch)
				p.after(within(200*time.Millisecond), func() { p.replica.Take(write, func(msg.Message) {}) })
			}
		}
		first := w.nodes[a].process
		if !w.until(time.Second, func() bool { _, settled := first.replica.Rules(); return settled == changed }) {
			t.Fatalf("seed %d: the change does not settle", seed)
		}
		had := map[*line.Batch]bool{}
		for _, batch := range sent {
			had[batch] = first.holds(batch)
		}
		w.run(20 * time.Second)
		for _, batch := range sent {
			if first.holds(batch) && !had[batch] {
				t.Fatalf("seed %d: batch %d came after the change had settled", seed, batch.MinTime)
			}
		}
	}
}
