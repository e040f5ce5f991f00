package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// These are the cases of the fault model in docs/guarantees.md. No replica can see them until some evidence
// arrives. From then on, the world fails any barrier that passes without a saved batch.

// rollBackTwoDisks takes a saved batch from both of its holders. It returns the gateway's marks, which nobody has been shown.
func (w *world) rollBackTwoDisks() shardmap.Marks {
	w.run(time.Second)
	oldA, oldB := w.nodes[a].disk.Clone(), w.nodes[b].disk.Clone()
	marks := w.saveBehindC()
	w.restartBoth(oldA, oldB)
	return marks
}

func (w *world) restartBoth(diskA, diskB *vfs.Mem) {
	w.restart(a, diskA)
	w.restart(b, diskB)
	w.nodes[c].cut = false
	w.run(time.Minute)
}

// knowledge describes the members' reports and logs, without the random part of their incarnations.
func (w *world) knowledge() (text string) {
	for _, id := range w.shard.Members {
		report := w.reports()[id]
		report.Incarnation >>= 32
		text += fmt.Sprintf("%d: %+v, up to %d\n", id, report, w.nodes[id].store.End())
	}
	return text
}

func TestTwoOldDisksLookLikeTwoRestartsUntilAMarkComes(t *testing.T) {
	restarted := newWorld(t, 1)
	restarted.run(time.Second)
	restarted.nodes[c].cut = true
	restarted.restartBoth(restarted.nodes[a].disk.Clone(), restarted.nodes[b].disk.Clone())
	restarted.expectRead(c, 0)

	w := newWorld(t, 1)
	marks := w.rollBackTwoDisks()
	if got, want := w.knowledge(), restarted.knowledge(); got != want {
		t.Errorf("after two old disks:\n%safter two restarts:\n%s", got, want)
	}
	w.examine(c, &msg.Ask{Marks: marks})
	w.read(c)
	w.expectStranded()
}

// A peer's mark of one old disk cannot say that anything was saved, so that disk is repaired. The gateway's can.
func TestTwoOldDisksLookLikeOneUntilTheGatewaysMarksCome(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.rollBackTwoDisks()
	peers := shardmap.Marks{marks.Of(a)}
	peers[0].Saved = shardmap.SavedBatch{}
	w.show(a, peers)
	w.run(time.Minute)
	w.awaitHealthy()

	w.examine(c, &msg.Ask{Marks: marks})
	w.read(c)
	w.expectStranded()
}

// b has the mark that exposes a, and is out of reach at first.
func TestARevertedNodeIsRepairedOnceItsPeerIsHeard(t *testing.T) {
	w := newWorld(t, 1)
	revert := w.checkpoint(a)
	w.saveBehindC()
	w.run(5 * time.Second)
	w.nodes[b].cut, w.nodes[c].cut = true, false
	revert()
	w.run(time.Minute)

	w.nodes[b].cut = false
	w.run(5 * time.Second)
	w.awaitHealthy()
	w.nodes[b].cut = true
	w.expectRead(c, 0)
}

func TestNodesThatWereGivenUpBeyondACutStopAnsweringOnceItEnds(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[a].cut, w.nodes[b].cut, w.nodes[d].cut = true, true, false
	w.try(w.shard.Accept([]shardmap.NodeID{c, d}, shardmap.Doubt{Until: 100, Reason: "accepted"}))
	w.change(shardmap.Shard.Commit)
	w.run(5 * time.Second)
	w.save(c, d)

	w.nodes[a].cut, w.nodes[b].cut = false, false
	w.run(5 * time.Second)
	if v, _ := w.read(a); v.Refusal == 0 {
		t.Errorf("a node that was given up still answers: %+v", v)
	}
}

// pairWithOneCutOff cuts b off from a. c has come back whole, but its shrink has committed.
func pairWithOneCutOff(t *testing.T) *world {
	w := newWorld(t, 1)
	w.save(a, b, c)
	w.crash(c)
	w.shrink(c)
	w.start(c)
	w.run(time.Second)
	w.nodes[b].cut = true
	w.run(time.Minute)
	return w
}

func TestACommittedPairWaitsForBothOfItsMembers(t *testing.T) {
	w := pairWithOneCutOff(t)
	w.expectRead(a, msg.ReasonAlone)
	w.nodes[b].cut = false
	w.run(maxRequestTimeout) // The cut has lost the last barrier's request.
	w.expectRead(a, 0)
}

// forgottenProofBesideARebuild returns marks of a rollback whose repair no replica remembers any more. b has just been emptied.
func forgottenProofBesideARebuild(t *testing.T) (*world, shardmap.Marks) {
	w := newWorld(t, 1)
	marks := w.restoreLongAgo(maxProofs)
	w.restart(b, vfs.NewMem())
	return w, marks
}

func TestEvidenceThatIsOlderThanEveryRememberedProofStrandsTheShard(t *testing.T) {
	w, marks := forgottenProofBesideARebuild(t)
	for _, id := range w.shard.Members {
		w.show(id, marks)
	}
	w.expectStranded()
}
