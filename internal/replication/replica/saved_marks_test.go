package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func (w *world) saveThrough(gateway *SavedMarks, to ...shardmap.NodeID) {
	w.t.Helper()
	wr := w.write(to...)
	w.await("saved", func() bool { return wr.saved })
	gateway.Record(0, wr.batch, &wr.quorum)
}

// saveAndDropC saves a batch on b and c, and begins to drop c, which has died.
func (w *world) saveAndDropC() *SavedMarks {
	gateway := new(SavedMarks)
	w.saveThrough(gateway, b, c)
	w.crash(c)
	w.change(func(s shardmap.Shard, r shardmap.Reports) (shardmap.Shard, bool) { return s.Shrink(c, 0, r) })
	w.run(time.Second)
	return gateway
}

// The simulation's seed 96002062.
func TestOneDiskThatGoesBackAcrossACommitStrandsNothing(t *testing.T) {
	w := newWorld(t, 1)
	gateway := w.saveAndDropC()
	old := w.nodes[b].disk.Clone()
	w.saveThrough(gateway, a, b)
	w.change(shardmap.Shard.Commit)
	w.crash(b)
	w.restart(b, old)
	w.run(time.Second)
	w.show(b, gateway.Of(0))
	w.run(time.Minute)
	w.expectRead(a, 0)
	w.expectRead(b, 0)
}

func TestALeavingNodeIsAHolderUntilBothMembersHaveCaughtUp(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[a].replica.copyAt = w.now.Add(10 * time.Second)
	gateway := w.saveAndDropC()
	w.saveThrough(gateway, a, b)
	if w.nodes[a].holds(w.saved[0]) || gateway.Of(0).Of(c).Node == 0 {
		t.Fatalf("a should lack c's batch, and the marks name c: %+v", gateway.Of(0))
	}
	w.run(time.Minute)
	w.saveThrough(gateway, a, b)
	if gateway.Of(0).Of(c).Node != 0 {
		t.Error("c is still taken for a holder")
	}
	if gateway.WithEnded(&w.shard).Of(c).Node == 0 {
		t.Error("c may yet return, and the evidence against its disk is gone")
	}
}
