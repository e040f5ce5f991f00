package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// rollBackUnnoticed takes a saved batch from a and b, which then prove each other. It returns the gateway's marks.
func (w *world) rollBackUnnoticed() shardmap.Marks {
	w.run(time.Second)
	oldA, oldB := w.nodes[a].disk.Clone(), w.nodes[b].disk.Clone()
	marks := w.saveBehindC()
	w.restart(a, oldA)
	w.restart(b, oldB)
	w.nodes[c].cut = false
	w.awaitHealthy()
	w.run(2 * overtakenFor)
	return marks
}

// examine has the node's next read be for a search.
func (w *world) examine(id shardmap.NodeID, ask *msg.Ask) {
	p := w.nodes[id].process
	p.searches = append(p.searches, ask)
}

func (w *world) expectStranded() {
	w.t.Helper()
	w.run(time.Minute)
	if !w.shard.Stranded(w.reports()) {
		w.t.Errorf("not stranded: %+v", w.reports())
	}
}

// The simulation's seed 81001813: a repaired itself from b, and answered before b could charge it.
func TestARepairFromAnOldDiskVouchesForNothing(t *testing.T) {
	for name, search := range map[string]func(w *world, marks shardmap.Marks){
		"the search brings the marks": func(w *world, marks shardmap.Marks) {
			w.nodes[b].cut = true
			w.examine(a, &msg.Ask{Marks: marks})
			w.expectRead(a, msg.ReasonUnproven)
		},
		"after a restart": func(w *world, marks shardmap.Marks) {
			w.reboot(a)
			w.nodes[b].cut = true
			w.examine(a, &msg.Ask{Marks: marks})
			w.expectRead(a, msg.ReasonUnproven)
		},
		"the third's barrier brings them": func(w *world, marks shardmap.Marks) {
			w.nodes[b].cut = true
			w.examine(c, &msg.Ask{Marks: marks})
			w.expectRead(c, msg.ReasonAlone)
		},
		"only the third has the charge": func(w *world, marks shardmap.Marks) {
			w.nodes[a].cut = true
			w.show(b, marks)
			w.run(10 * time.Millisecond)
			w.nodes[a].cut, w.nodes[b].cut = false, true
			w.expectRead(a, msg.ReasonUnproven)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			marks := w.rollBackUnnoticed()
			w.show(a, marks.Only(a))
			w.awaitHealthy()
			search(w, marks)
			w.nodes[b].cut = false
			w.expectStranded()
		})
	}
}

// The simulation's seed 3019734312: control dropped one of two old disks before the evidence came.
func TestEvidenceAfterADropStrandsTheShard(t *testing.T) {
	for name, before := range map[string]func(w *world, marks shardmap.Marks){
		"at once": func(*world, shardmap.Marks) {},
		"after a repair": func(w *world, marks shardmap.Marks) {
			w.show(a, marks.Only(a))
			w.run(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			marks := w.rollBackUnnoticed()
			w.shrink(b)
			w.run(time.Second)
			before(w, marks)
			w.show(a, marks)
			w.expectStranded()
		})
	}
}

func TestRevertedMemoryThatOutlivesTheOtherHolderStrandsTheShard(t *testing.T) {
	w := newWorld(t, 1)
	revert := w.checkpoint(a)
	marks := w.saveBehindC()
	w.nodes[b].cut, w.nodes[c].cut = true, false
	revert()
	w.shrink(b)
	w.run(time.Second)
	w.show(a, marks)
	w.expectStranded()
}

func TestOneOldDiskStrandsNothingAfterADrop(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.restoreUnnoticed()
	w.shrink(b)
	w.run(time.Second)
	for range 2 {
		w.show(a, marks)
		w.run(time.Second)
		w.expectRead(a, 0)
	}
}

// An idle gateway's marks are then in neither history.
func TestDisksThatWereEmptiedInTurnAreExcused(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.saveBehindC()
	w.nodes[c].cut = false
	for _, id := range []shardmap.NodeID{a, b, a} {
		w.restart(id, vfs.NewMem())
		w.awaitHealthy()
		for _, asked := range w.shard.Members {
			w.examine(asked, &msg.Ask{Marks: marks})
			w.expectRead(asked, 0)
		}
	}
}

// Only the gateway's map knows of the starts that the two disks have forgotten.
func TestASearchShowsControlsMarks(t *testing.T) {
	for _, asked := range []shardmap.NodeID{a, c} {
		w := newWorld(t, 1)
		w.rollBackUnnoticed()
		var seen shardmap.Marks
		for _, id := range []shardmap.NodeID{a, b} {
			forgotten := uint64(w.nodes[id].replica.chain.last()) - 1
			seen, _ = seen.With(shardmap.Mark{Node: id, Incarnation: forgotten, Epoch: w.shard.Epoch})
		}
		w.examine(asked, &msg.Ask{Seen: seen})
		w.expectRead(asked, map[shardmap.NodeID]msg.Reason{a: msg.ReasonUnproven, c: msg.ReasonAlone}[asked])
		w.expectStranded()
	}
}

// The simulation's seed 77001437: evidence of a rollback that a proof had made good came while another disk was being rebuilt.
func TestARollbackThatAProofMadeGoodStrandsNothing(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.restoreUnnoticed()
	w.restart(b, vfs.NewMem())
	for range 2 {
		w.show(a, marks)
		w.show(b, marks)
		w.awaitHealthy()
	}
	w.expectRead(a, 0)
}

// Here b was rebuilt from the old disk, so a's later proof from b restored nothing.
func TestAProofFromAPeerThatCopiedTheOldDiskRestoresNothing(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Second)
	old := w.nodes[a].disk.Clone()
	marks := w.saveBehindC()
	w.restart(a, old)
	w.restart(b, vfs.NewMem())
	w.nodes[c].cut = false
	w.awaitHealthy()
	w.reboot(a)
	w.show(a, marks)
	w.expectStranded()
}

// The simulation's seed 92003764: a node that comes back empty counts its incarnations from the start.
func TestAnEarlierMembershipsMarkRefutesNoRepair(t *testing.T) {
	w := newWorld(t, 1)
	for range 3 {
		w.reboot(b)
	}
	marks := w.saveBehindC()
	w.nodes[c].cut = false
	w.shrink(b)
	w.restart(b, vfs.NewMem())
	w.try(w.shard.Learn(b))
	w.change(shardmap.Shard.Add)
	w.awaitHealthy()
	w.restart(a, vfs.NewMem())
	w.awaitHealthy()
	w.show(a, marks)
	w.expectRead(a, 0)
}

// The simulation's seed 3114001803: the search came just after both proofs, and a
// later mark of b replaced the search's while the barrier was being refused by a.
func TestASearchsMarksReachTheSecondPeerOfItsBarrier(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.rollBackUnnoticed()
	third := w.nodes[c].replica
	third.seen = nil // as if it had yet to hear of either proof
	w.nodes[a].cut, w.nodes[b].cut = true, true
	w.examine(c, &msg.Ask{Marks: marks})
	w.nodes[c].after(hop, func() { third.takeMarks(w.nodes[b].replica.marks()) })
	w.at(w.now.Add(hop), func() { w.nodes[b].cut = false })
	if third.peers[0].id != a {
		slices.Reverse(third.peers)
	}
	w.expectRead(c, msg.ReasonAlone)
	if !w.nodes[b].replica.Report().Lost {
		t.Error("the second peer was not shown its mark")
	}
}

// The simulation's seed 4410017402: the third replica's later mark hid the search's.
func TestABarrierShowsAMarkThatItsPeerHasPassed(t *testing.T) {
	w := newWorld(t, 1)
	revert := w.checkpoint(a)
	marks := w.saveBehindC()
	w.nodes[b].cut, w.nodes[c].cut = true, false
	revert()
	for range 3 {
		w.save(a, c)
	}
	w.run(10 * time.Second)
	w.examine(c, &msg.Ask{Marks: marks})
	w.expectRead(c, msg.ReasonAlone)
}

// The simulation's seed 4410030857: the two that never held a batch proved each other.
func TestTwoEmptyDisksInASwapStrandTheShard(t *testing.T) {
	w := newWorld(t, 1)
	w.try(w.shard.Learn(d))
	var swapping shardmap.Shard
	w.await("the learner to catch up", func() (ready bool) {
		swapping, ready = w.shard.Swap(b, w.reports())
		return ready
	})
	w.nodes[d].cut = true
	w.saveBehindC()

	w.shard = swapping
	w.nodes[c].cut, w.nodes[d].cut = false, false
	w.restart(a, vfs.NewMem())
	w.restart(b, vfs.NewMem())
	w.start(c)
	w.start(d)
	w.run(time.Minute)
	w.expectRead(c, msg.ReasonUnproven)
	w.expectStranded()
}
