package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// In these tests any verdict will do, since the world fails a barrier that passes without a saved batch.

func TestTwoOldDisksThatNobodyRemembersGiveNoWrongAnswer(t *testing.T) {
	known.Bug(t, "bug-rollback-without-witness.md", func(t *testing.T) {
		w := newWorld(t, 1)
		w.rollBackTwoDisks()
		w.read(c)
	})
}

// rollBackTwoDisks takes a saved batch from both of its holders. It returns the gateway's marks, which nobody has been shown.
func (w *world) rollBackTwoDisks() shardmap.Marks {
	w.run(time.Second)
	oldA, oldB := w.nodes[a].disk.Clone(), w.nodes[b].disk.Clone()
	marks := w.saveBehindC()
	w.restart(a, oldA)
	w.restart(b, oldB)
	w.nodes[c].cut = false
	w.run(time.Minute)
	return marks
}

// The mark is a peer's, which cannot know that anything was saved.
func TestTwoOldDisksWithOneMarkGiveNoWrongAnswer(t *testing.T) {
	known.Bug(t, "bug-two-rollbacks-look-like-one.md", func(t *testing.T) {
		w := newWorld(t, 1)
		marks := w.rollBackTwoDisks().Only(a)
		marks[0].Saved = shardmap.SavedBatch{}
		w.show(a, marks)
		w.run(time.Minute)
		w.examine(c, &msg.Ask{Marks: marks})
		w.read(c)
	})
}

// b has the mark that would expose a, and is out of reach.
func TestASearchAheadOfTheEvidenceGivesNoWrongAnswer(t *testing.T) {
	known.Bug(t, "bug-answer-before-evidence.md", func(t *testing.T) {
		w := newWorld(t, 1)
		revert := w.checkpoint(a)
		w.saveBehindC()
		w.run(5 * time.Second)
		w.nodes[b].cut, w.nodes[c].cut = true, false
		revert()
		w.read(c)
	})
}

func TestNodesThatWereGivenUpBeyondACutGiveNoWrongAnswer(t *testing.T) {
	known.Bug(t, "bug-gateway-beyond-a-cut.md", func(t *testing.T) {
		w := newWorld(t, 1)
		side := func(reached bool) { // Only one side runs at a time, so the two never meet.
			w.nodes[a].cut, w.nodes[b].cut, w.nodes[c].cut, w.nodes[d].cut = !reached, !reached, reached, reached
		}
		side(false)
		w.try(w.shard.Accept([]shardmap.NodeID{c, d}, shardmap.Doubt{Until: 100, Reason: "accepted"}))
		w.change(shardmap.Shard.Commit)
		w.run(5 * time.Second)
		w.save(c, d)
		side(true)
		w.read(a)
	})
}

func TestARestartBesideADeadPeerLeavesTheShardAvailable(t *testing.T) {
	known.Bug(t, "bug-restart-beside-dead-peer.md", func(t *testing.T) {
		w := newWorld(t, 1)
		w.save(a, b, c)
		w.crash(c)
		w.crash(a)
		w.start(a)
		w.run(time.Minute)
		w.expectRead(b, 0)
	})
}

// c has come back whole, but control has yet to add it.
func TestAPairThatLosesAMemberUsesTheOneThatReturned(t *testing.T) {
	known.Bug(t, "bug-pair-needs-both.md", func(t *testing.T) {
		w := newWorld(t, 1)
		w.save(a, b, c)
		w.crash(c)
		w.shrink(c)
		w.start(c)
		w.run(time.Second)
		w.nodes[b].cut = true
		w.run(time.Minute)
		w.expectRead(a, 0)
	})
}

func TestLateEvidenceOfARollbackThatWasMadeGoodStrandsNothing(t *testing.T) {
	known.Bug(t, "bug-late-evidence-strands.md", func(t *testing.T) {
		w := newWorld(t, 1)
		w.run(time.Second)
		oldB := w.nodes[b].disk.Clone()
		marks := w.restoreUnnoticed()
		for range maxProofs {
			w.empty(c)
			w.reboot(a)
		}
		w.restart(b, oldB)
		w.awaitHealthy()
		w.expectExcused(marks)
	})
}
