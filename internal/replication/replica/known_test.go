package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// c has come back whole, but control has yet to add it.
func TestAPairThatLosesAMemberUsesTheOneThatReturned(t *testing.T) {
	known.Bug(t, "bug-pair-needs-both.md", func(t *testing.T) {
		pairWithOneCutOff(t).expectRead(a, 0)
	})
}

func TestLateEvidenceOfARollbackThatWasMadeGoodStrandsNothing(t *testing.T) {
	known.Bug(t, "bug-late-evidence-strands.md", func(t *testing.T) {
		w, marks := rollbackMadeGoodLongAgo(t)
		w.expectExcused(marks)
	})
}

func TestOneDiskThatGoesBackAcrossACommitStrandsNothing(t *testing.T) {
	known.Bug(t, "bug-late-evidence-strands.md", func(t *testing.T) {
		w := newWorld(t, 1)
		var saved SavedMarks
		save := func(to ...shardmap.NodeID) {
			wr := w.write(to...)
			w.await("saved", func() bool { return wr.saved })
			saved.Record(0, wr.batch, &wr.quorum)
		}
		save(b, c)
		w.crash(c)
		w.change(func(s shardmap.Shard, r shardmap.Reports) (shardmap.Shard, bool) { return s.Shrink(c, r) })
		w.run(time.Second)
		old := w.nodes[b].disk.Clone()
		save(a, b)
		w.change(shardmap.Shard.Commit)
		w.crash(b)
		w.restart(b, old)
		w.run(time.Second)
		w.show(b, saved.Of(0))
		w.run(time.Minute)
		w.expectRead(a, 0)
	})
}
