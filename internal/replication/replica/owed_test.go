package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// empty has nodes rebuilt, one after another.
func (w *world) empty(ids ...shardmap.NodeID) {
	for _, id := range ids {
		w.restart(id, vfs.NewMem())
		w.awaitHealthy()
	}
}

// expectNoAnswer requires a search with marks to be refused, and the shard to be stranded until its loss is accepted.
func (w *world) expectNoAnswer(asked shardmap.NodeID, marks shardmap.Marks) {
	w.t.Helper()
	w.examine(asked, &msg.Ask{Marks: marks})
	if v, _ := w.read(asked); v.Refusal == 0 {
		w.t.Error("the search passed")
	}
	w.expectStranded()
	w.try(w.shard.Accept(w.shard.Members, shardmap.Doubt{Until: w.now.UnixNano(), Reason: "accepted"}))
	w.change(shardmap.Shard.Commit)
	w.expectExcused(marks)
}

func TestTwoOldDisksWithOneGatewaysMarkGiveNoWrongAnswer(t *testing.T) {
	for name, before := range map[string]func(*world, shardmap.Marks){
		"at once":                func(*world, shardmap.Marks) {},
		"after a repair":         func(w *world, marks shardmap.Marks) { w.show(a, marks); w.run(time.Minute) },
		"after both are rebuilt": func(w *world, _ shardmap.Marks) { w.empty(a, b, a, b, c) },
		"after both are replaced": func(w *world, _ shardmap.Marks) {
			for _, move := range [][2]shardmap.NodeID{{a, d}, {b, a}} {
				w.shrink(move[0])
				w.restart(move[0], vfs.NewMem())
				w.try(w.shard.Learn(move[1]))
				w.change(shardmap.Shard.Add)
				w.awaitHealthy()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, asked := range []shardmap.NodeID{a, c} {
				w := newWorld(t, 1)
				marks := w.rollBackUnnoticed().Only(a)
				before(w, marks)
				w.expectNoAnswer(asked, marks)
			}
		})
	}
}

// No search comes. The gateway only connects.
func TestASavedBatchThatNoReplicaHasStrandsTheShard(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.rollBackUnnoticed()
	w.empty(a, b, a, b)
	w.show(c, marks)
	w.expectStranded()
}

// The batch at the marked position was never saved, and is gone for good.
func TestOneOldDiskThatLostAnUnsavedBatchIsRepaired(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Second)
	old := w.nodes[a].disk.Clone()
	w.nodes[c].cut = true
	wr := w.write(a, b)
	unsaved := w.write(a)
	w.await("saved", func() bool { return wr.saved && unsaved.replies[a] != nil })
	wr.send(a)
	w.await("a later confirmation", func() bool { return wr.replies[a].(*msg.Confirm).End == 2 })
	wr.quorum.Add(a, wr.replies[a].(*msg.Confirm))
	var saved SavedMarks
	saved.Record(0, wr.batch, &wr.quorum)
	w.restart(a, old)
	w.nodes[c].cut = false
	w.expectExcused(saved.Of(0))
	if w.nodes[b].holds(unsaved.batch) {
		t.Error("the test needs a batch that only the old disk had")
	}
}

// b has the batch, and is only out of reach. The mark of a, which would expose it, is not shown.
func TestABatchThatAnAbsentFellowMayHaveStrandsNothing(t *testing.T) {
	w := newWorld(t, 1)
	mark := w.revertBesideACut().Of(b)
	mark.Incarnation-- // as if b had restarted since
	w.nodes[c].replica.owe(mark)
	w.expectRead(c, msg.ReasonUnproven)
	w.expectRead(a, msg.ReasonAlone)
	w.run(time.Minute)
	w.nodes[b].cut = false
	w.run(time.Minute)
	w.expectRead(c, 0)
}

func TestAnExpiredBatchIsNotOwed(t *testing.T) {
	t.Run("one attempt", func(t *testing.T) { expectNoExpiredBatchOwed(t, 0) })
	t.Run("an earlier attempt on the third", func(t *testing.T) { expectNoExpiredBatchOwed(t, time.Minute) })
}

func TestALateRetrysExpiredBatchIsNotOwed(t *testing.T) {
	expectNoExpiredBatchOwed(t, 40*time.Minute)
}

func TestALateRetryWhoseHolderWasRebuiltIsNotOwed(t *testing.T) {
	expectNoExpiredBatchOwed(t, 40*time.Minute, a)
}

func TestALateRetryWhoseHoldersWereBothRebuiltIsNotOwed(t *testing.T) {
	expectNoExpiredBatchOwed(t, 40*time.Minute, a, b)
}

// expectNoExpiredBatchOwed saves a batch under a retention of an hour, perhaps some time after an attempt that only c got, and lets the first copy expire.
// Before that, some of the holders are rebuilt.
func expectNoExpiredBatchOwed(t *testing.T, retryAfter time.Duration, rebuilt ...shardmap.NodeID) {
	const retention = time.Hour
	w := newWorld(t, 1)
	expire := func(horizon int64) {
		for _, id := range w.shard.Members {
			w.nodes[id].replica.Expire(horizon)
			w.nodes[id].after(0, w.nodes[id].maintain)
		}
	}
	expire(w.now.Add(-retention).UnixNano())
	w.nodes[a].cut, w.nodes[b].cut = true, true
	wr := w.write()
	first := wr.batch.Arrival
	if retryAfter > 0 {
		wr.send(c)
		w.run(retryAfter)
		if retryAfter > retention/2 {
			expire(w.now.Add(-retention).UnixNano())
		}
		again := *wr.batch
		again.Arrival = w.now.UnixNano()
		wr.batch, wr.quorum = &again, Quorum{}
	}
	w.nodes[a].cut, w.nodes[b].cut, w.nodes[c].cut = false, false, true
	wr.send(a, b)
	w.await("saved", func() bool { return wr.saved })
	var saved SavedMarks
	saved.Record(0, wr.batch, &wr.quorum)
	w.nodes[c].cut = false
	w.run(time.Minute)
	for _, id := range rebuilt {
		w.empty(id)
	}

	expire(first + 1)
	w.run(time.Second)
	for _, id := range w.shard.Members {
		if held := w.nodes[id].holds(wr.batch); held != (retryAfter > 0) {
			t.Fatalf("once the first attempt has expired, node %d holds the batch: %v", id, held)
		}
	}
	w.saved = nil
	w.reboot(c)
	w.reboot(a)
	w.expectExcused(saved.Of(0))
}

// The gateway's last batch reached c, so only the mark's tag shows that b was rebuilt from a log with a hole.
func TestARepairFromRevertedMemoryVouchesForNothing(t *testing.T) {
	for name, restarts := range map[string]int{"at once": 0, "after restarts": 2} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			revert := w.checkpoint(a)
			w.saveBehindC()
			marks := w.saveBehindC()
			w.nodes[b].cut, w.nodes[c].cut = true, false
			revert()
			(&writing{w: w, batch: w.saved[1], saved: true, replies: map[shardmap.NodeID]msg.Message{}}).send(a, c)
			w.save(a, c)
			w.nodes[b].cut = false
			w.empty(b)
			for range restarts {
				w.reboot(a)
			}
			w.expectNoAnswer(a, marks)
		})
	}
}

func TestARepairFromMemoryThatWasRevertedLaterStands(t *testing.T) {
	w := newWorld(t, 1)
	early := w.saveBehindC()
	w.nodes[c].cut = false
	w.empty(b)
	revert := w.checkpoint(a)
	marks := w.saveBehindC()
	w.nodes[c].cut = false
	w.empty(b)
	w.nodes[b].cut = true
	revert()
	w.save(a, c)
	w.show(a, marks)
	w.nodes[b].cut = false
	w.expectExcused(marks)
	w.expectExcused(early)
}

func TestAnotherDatasetsHorizonForgivesNoBatch(t *testing.T) {
	other := line.DatasetNamed("other")
	for name, drop := range map[string]func(*Replica, line.Horizon){
		"removed": func(r *Replica, h line.Horizon) { r.Expire(0, h) },
		"cold":    func(r *Replica, h line.Horizon) { r.log.RaiseBoundary(&line.Boundary{Before: line.Horizons{h}}) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			marks := w.rollBackUnnoticed()
			w.empty(a, b, a, b, c)
			for _, id := range w.shard.Members {
				drop(w.nodes[id].replica, line.Horizon{Dataset: other, Arrival: w.now.UnixNano()})
			}
			w.expectNoAnswer(c, marks)
		})
	}
}

func TestAGatewayKeepsTheMarksOfEachDataset(t *testing.T) {
	w := newWorld(t, 1)
	file := newMarksFile(vfs.NewMem())
	var first shardmap.Marks
	for _, dataset := range []string{"default", "debug", "debug"} {
		wr := w.write()
		wr.batch.Dataset = line.DatasetNamed(dataset)
		wr.send(a, b)
		w.await("saved", func() bool { return wr.saved })
		if file.Marks.Record(0, wr.batch, &wr.quorum); first == nil {
			first = file.Marks.Of(0)
		}
	}
	if got := restarted(t, file).Marks.OfOtherDatasets(0); len(got) != 1 || !slices.Equal(got[0], first) {
		t.Errorf("got %+v, want %+v", got, first)
	}
}

func TestANewReplicaTakesARecoveryFromItsFellows(t *testing.T) {
	w := newWorld(t, 1)
	w.shard.Epoch++
	w.shard.RecoverBefore = w.now.UnixNano()
	w.publish()
	w.run(time.Minute)
	if v, _ := w.read(a); v.Refusal == 0 {
		t.Fatal("a search passed before the recovery")
	}
	for _, id := range w.shard.Members {
		p := w.nodes[id].process
		p.after(0, func() { p.replica.Recovered(p.replica.Recovery()) })
	}
	w.run(time.Second)
	w.empty(a, b, c)
	w.expectRead(c, 0)
}
