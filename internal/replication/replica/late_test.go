package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// reboot restarts a node on its own disk, and waits for its proof.
func (w *world) reboot(id shardmap.NodeID) {
	w.crash(id)
	w.start(id)
	w.awaitHealthy()
}

// restoreUnnoticed takes a saved batch from a alone, whose proof brings it back. It returns the gateway's marks.
func (w *world) restoreUnnoticed() shardmap.Marks {
	w.run(time.Second)
	old := w.nodes[a].disk.Clone()
	marks := w.saveBehindC()
	w.restart(a, old)
	w.nodes[c].cut = false
	w.awaitHealthy()
	return marks
}

// expectExcused shows marks to every member, and requires the shard to answer with every saved batch.
func (w *world) expectExcused(marks shardmap.Marks) {
	w.t.Helper()
	for _, id := range w.shard.Members {
		w.show(id, marks)
	}
	w.run(time.Second)
	w.awaitHealthy()
	for _, id := range w.shard.Members {
		w.examine(id, &msg.Ask{Marks: marks})
		w.expectRead(id, 0)
	}
}

// The simulation's seed 6630015562: the gateway that was asked had marked an earlier batch than the one that was lost.
func TestRevertedMemoryThatFetchesTheMarkedBatchAgainIsNoticed(t *testing.T) {
	for _, asked := range []shardmap.NodeID{a, c} {
		w := newWorld(t, 1)
		revert := w.checkpoint(a)
		marks := w.saveBehindC()
		w.nodes[c].cut = false
		w.expectRead(c, 0)
		w.saveBehindC()
		w.nodes[b].cut, w.nodes[c].cut = true, false
		w.nodes[c].replica.seen = nil // as if b alone had answered its barrier
		revert()
		w.await("the marked batch", func() bool { return w.nodes[a].holds(w.saved[0]) })
		w.run(time.Second)
		w.examine(asked, &msg.Ask{Marks: marks})
		w.expectRead(asked, map[shardmap.NodeID]msg.Reason{a: msg.ReasonUnproven, c: msg.ReasonAlone}[asked])
	}
}

// rollBackBehindALaterRun is rollBackUnnoticed, but b had restarted twice before it confirmed, and c forgets that.
// So b's mark looks like a run that came after a's proof. It leaves b unproven, so that b charges nobody.
func (w *world) rollBackBehindALaterRun() shardmap.Marks {
	w.run(time.Second)
	old := map[shardmap.NodeID]*vfs.Mem{}
	for _, id := range w.shard.Members {
		old[id] = w.nodes[id].disk.Clone()
	}
	w.reboot(b)
	w.reboot(b)
	marks := w.saveBehindC()
	w.nodes[c].cut = false
	for _, id := range w.shard.Members {
		w.restart(id, old[id])
	}
	w.awaitHealthy()
	w.crash(b)
	w.start(b)
	return marks
}

// The simulation's seed 6630043158: a took the marks that b handed on for a single rollback, and b repaired itself from a.
func TestALostReplicaShowsAGatewaysMarksTogether(t *testing.T) {
	w := newWorld(t, 1)
	w.show(b, w.rollBackBehindALaterRun())
	w.expectStranded()
}

// The same, where b has only control's marks at first. Each has then been excused by the other.
func TestReplicasThatRepairedEachOtherVouchForNothing(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.rollBackBehindALaterRun()
	w.examine(b, &msg.Ask{Seen: marks})
	w.expectRead(b, msg.ReasonUnproven)
	w.awaitHealthy()
	w.nodes[a].cut = true
	w.examine(b, &msg.Ask{Marks: marks})
	w.expectRead(b, msg.ReasonUnproven)
}

// The model's case: with no mark of b's in sight, a would be repaired from its own old disk.
func TestAnOldDiskIsNotRepairedFromItsOwnCopy(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Second)
	old := w.nodes[a].disk.Clone()
	marks := w.saveBehindC()
	w.restart(a, old)
	w.restart(b, vfs.NewMem())
	w.nodes[c].cut = false
	w.awaitHealthy()
	w.run(2 * overtakenFor)
	w.show(a, marks.Only(a))
	w.expectStranded()
}

// The simulation's seeds 6630010058 and 4410086175.
func TestARestartForgetsNoProof(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.restoreUnnoticed()
	w.crash(a)
	w.restart(b, vfs.NewMem())
	w.run(time.Second)
	w.start(a)
	w.expectExcused(marks)
}

// The simulation's seed 4410004368: b was rebuilt from a log that a proof had made whole.
func TestARepairFromARestoredDiskStands(t *testing.T) {
	for _, emptied := range [][]shardmap.NodeID{{b}, {b, a}, {b, a, b}} {
		w := newWorld(t, 1)
		marks := w.restoreUnnoticed()
		for _, id := range emptied {
			w.restart(id, vfs.NewMem())
			w.awaitHealthy()
		}
		w.expectExcused(marks)
	}
}

func TestOldDisksInTurnStrandNothing(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Second)
	old := w.nodes[b].disk.Clone()
	marks := w.restoreUnnoticed()
	w.nodes[c].replica.seen, w.nodes[a].replica.seen = nil, nil // as if neither had pulled from b since
	w.restart(b, old)
	w.awaitHealthy()
	w.show(b, marks)
	w.run(time.Second)
	w.expectExcused(marks)
}

// The simulation's seed 4410081880: confirmations from before a disk was emptied arrived after later ones.
func TestALateQuorumLeavesNoMarkOfARunThatHasEnded(t *testing.T) {
	w := newWorld(t, 1)
	var saved SavedMarks
	late := w.write(a, b)
	w.await("saved", func() bool { return late.saved })
	w.restart(a, vfs.NewMem())
	w.awaitHealthy()
	later := w.write(b, c)
	w.await("saved", func() bool { return later.saved })
	saved.Record(0, later.batch, &later.quorum)
	saved.Record(0, late.batch, &late.quorum)
	w.restart(c, vfs.NewMem())
	w.expectExcused(saved.Of(0))
}

// The simulation's seed 6630025774: word of a start that was never proven came after the next start's repair.
func TestARunThatCountsLikeTheRepairIsExcused(t *testing.T) {
	w := newWorld(t, 1)
	w.restart(a, vfs.NewMem())
	w.awaitHealthy()
	abandoned := w.nodes[a].replica.chain.last() + 1
	w.restart(b, vfs.NewMem())
	w.nodes[c].replica.known[a] = abandoned
	w.expectExcused(shardmap.Marks{{Node: a, Incarnation: uint64(abandoned), Epoch: w.shard.Epoch}})
}

// The simulation's seed 5520005406: a node that had come back empty was put back to its disk from before.
func TestAnEarlierMembershipsRepairExcusesNothing(t *testing.T) {
	w := newWorld(t, 1)
	for range 3 {
		w.restart(b, vfs.NewMem())
		w.awaitHealthy()
		w.reboot(b)
	}
	old := w.nodes[b].disk.Clone()
	w.shrink(b)
	w.restart(b, vfs.NewMem())
	w.try(w.shard.Learn(b))
	w.change(shardmap.Shard.Add)
	w.awaitHealthy()
	marks := w.saveBehindC()
	w.restart(b, old)
	w.restart(a, vfs.NewMem())
	w.nodes[c].cut = false
	w.show(b, marks.Only(b))
	w.expectStranded()
}

// The simulation's seed 7710024460: a found out from its own mark alone, after the other holder had been dropped.
func TestTheOtherHoldersMarkMayComeAfterTheReplicasOwn(t *testing.T) {
	for _, wait := range []time.Duration{0, time.Second} {
		w := newWorld(t, 1)
		revert := w.checkpoint(a)
		marks := w.saveBehindC()
		w.nodes[b].cut, w.nodes[c].cut = true, false
		revert() // which also forgets b's history, as if b had joined after a's proof
		w.shrink(b)
		w.run(time.Second)
		w.show(a, marks.Only(a))
		w.run(wait)
		w.show(a, marks)
		w.expectStranded()
	}
}

// The simulation's seeds 7710007227 and 7710057518: the gateway had heard that a restarted, but had no later mark of a.
func TestAGatewayKeepsTheMarkOfARunThatHasEnded(t *testing.T) {
	for name, show := range map[string]func(*world, *msg.ShowMarks){
		"as it connects": func(w *world, m *msg.ShowMarks) {
			p := w.nodes[a].process
			p.after(0, func() { p.replica.Greet(m) })
		},
		"in a search": func(w *world, m *msg.ShowMarks) {
			w.examine(c, &msg.Ask{Marks: m.Marks, Seen: m.WithEnded})
			w.expectRead(c, msg.ReasonAlone)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			w.run(time.Second)
			oldA, oldB := w.nodes[a].disk.Clone(), w.nodes[b].disk.Clone()
			var saved SavedMarks
			w.nodes[c].cut = true
			first := w.write(a, b)
			w.await("saved", func() bool { return first.saved })
			saved.Record(0, first.batch, &first.quorum)
			later := first.quorum.votes[slices.IndexFunc(first.quorum.votes, func(v vote) bool { return v.from == b })]
			later.Known, later.End = slices.Clone(later.Known), later.End+1
			later.Known[0] += 1 << 32
			saved.Record(0, first.batch, &Quorum{votes: []vote{later}})
			if saved.Of(0).Of(a).Node != 0 {
				t.Fatal("the mark of a run that has ended passes for simultaneous")
			}

			w.restart(a, oldA)
			w.restart(b, oldB)
			w.nodes[c].cut = false
			w.awaitHealthy()
			show(w, &msg.ShowMarks{Marks: saved.Of(0), WithEnded: saved.WithEnded(&w.shard)})
			w.expectStranded()
		})
	}
}

// The simulation's seed 7810005582: b had left and come back without a restart, so the gateway still had its old mark.
func TestAHolderThatCameBackBeforeTheMarkIsNotOutlived(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[c].cut = true
	first := w.write(a, b)
	w.await("saved", func() bool { return first.saved })
	var saved SavedMarks
	saved.Record(0, first.batch, &first.quorum)
	w.nodes[c].cut = false
	for _, id := range []shardmap.NodeID{b, c} {
		w.shrink(id)
		w.try(w.shard.Learn(id))
		w.change(shardmap.Shard.Add)
		w.awaitHealthy()
	}
	w.restart(c, vfs.NewMem()) // so that it has no history of b's first membership
	w.awaitHealthy()
	w.run(time.Second)
	old := w.nodes[c].disk.Clone()
	second := w.write(a, c)
	w.await("saved", func() bool { return second.saved })
	saved.Record(0, second.batch, &second.quorum)
	w.restart(c, old)
	w.awaitHealthy()
	w.expectExcused(saved.Of(0))
}

// The simulation's seed 7810080855: a loose list had a's old mark beside one of b's from after a had been restored.
func TestALaterMarkRefutesNoPeersProof(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.restoreUnnoticed()
	w.reboot(b)
	later := w.nodes[b].replica.marks().Of(b)
	w.restart(b, vfs.NewMem())
	w.awaitHealthy()
	w.examine(b, &msg.Ask{Seen: shardmap.Marks{marks.Of(a), later}})
	w.expectRead(b, 0)
}

// The same seed: the restored disk was dropped after b had been rebuilt from it.
func TestARepairFromARestoredDiskOutlivesIt(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.restoreUnnoticed()
	w.restart(b, vfs.NewMem())
	w.awaitHealthy()
	w.shrink(a)
	w.run(time.Second)
	w.examine(b, &msg.Ask{Marks: marks})
	w.expectRead(b, 0)
}

// Seed 355 of TestRandomFaults: b had been repaired from a before a went back.
func TestAChargeSparesARepairThatCameFirst(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Second)
	old := w.nodes[a].disk.Clone()
	marks := w.saveBehindC()
	w.nodes[c].cut = false
	w.restart(b, vfs.NewMem())
	w.awaitHealthy()
	w.restart(a, old)
	w.nodes[a].replica.reliedOn = true
	w.expectExcused(marks)
}

// The simulation's seed 8950040727: only the learner had heard of a run, which was therefore never proven.
func TestARunThatOnlyALearnerSawRefutesNoRepair(t *testing.T) {
	w := newWorld(t, 1)
	w.shrink(c)
	w.try(w.shard.Learn(d))
	w.run(time.Second)
	w.nodes[b].cut = true
	for range 4 {
		w.crash(a)
		w.start(a)
		w.run(5 * time.Second)
	}
	w.nodes[b].cut, w.nodes[d].cut = false, true
	w.restart(a, vfs.NewMem())
	w.await("a repair", func() bool { return w.shard.Proven(a, w.reports()) })
	w.nodes[d].cut = false
	if w.until(time.Minute, func() bool { return w.nodes[a].replica.Report().Lost }) {
		t.Error("a is taken for an old copy")
	}
}

func TestRestartsPushOutNoProofThatMadeARollbackGood(t *testing.T) {
	for rebuilds := 1; rebuilds <= latestProofs; rebuilds++ {
		for _, restarts := range []int{latestProofs + 1, 20} {
			w := newWorld(t, 1)
			w.run(time.Second)
			oldB := w.nodes[b].disk.Clone()
			marks := w.restoreUnnoticed()
			for range rebuilds {
				w.empty(c)
				for range restarts {
					w.reboot(a)
				}
			}
			w.restart(b, oldB)
			w.awaitHealthy()
			w.expectExcused(marks)
		}
	}
}

// restoreLongAgo is restoreUnnoticed, followed by so many proofs of a's of which none stands for another.
func (w *world) restoreLongAgo(proofs int) shardmap.Marks {
	marks := w.restoreUnnoticed()
	for range proofs {
		w.empty(c)
		w.reboot(a)
	}
	return marks
}

func TestLateEvidenceOfARollbackThatWasMadeGoodStrandsNothing(t *testing.T) {
	for proofs := range 2 * maxRuns {
		w := newWorld(t, 1)
		w.run(time.Second)
		oldB := w.nodes[b].disk.Clone()
		marks := w.restoreLongAgo(proofs)
		w.restart(b, oldB)
		w.awaitHealthy()
		w.expectExcused(marks)
	}
}

// rollBackSoonAfterARepair has c show b, in one barrier, a mark that b lacks and one of the disk that a had before.
func rollBackSoonAfterARepair(t *testing.T) *world {
	w := newWorld(t, 1)
	w.save(a, b, c)
	w.run(time.Second)
	w.restart(a, vfs.NewMem())
	w.awaitHealthy()
	revert := w.checkpoint(b)
	w.save(a, b, c)
	w.nodes[a].cut = true
	w.expectRead(c, 0)
	revert()
	w.read(c)
	w.nodes[a].cut = false
	w.run(time.Second)
	return w
}

func TestAChargeThatMixesOldAndNewMarksFailsSafe(t *testing.T) {
	rollBackSoonAfterARepair(t).expectStranded()
}
