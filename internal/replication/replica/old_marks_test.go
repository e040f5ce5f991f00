package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// revertBesideACut saves a batch on a and b, cuts b off, and puts a back with its memory. It returns the gateway's marks.
func (w *world) revertBesideACut() shardmap.Marks {
	revert := w.checkpoint(a)
	marks := w.saveBehindC()
	w.nodes[b].cut, w.nodes[c].cut = true, false
	revert()
	return marks
}

// outrun saves more batches on a and c than a replica remembers.
func (w *world) outrun() {
	for range recentBatches + 1 {
		w.save(a, c)
	}
}

func TestRevertedMemoryThatOutrunsItsMarkGivesNoWrongAnswer(t *testing.T) {
	for name, evidence := range map[string]func(w *world, marks shardmap.Marks){
		"in its own search": func(w *world, marks shardmap.Marks) {
			w.examine(a, &msg.Ask{Marks: marks})
			w.expectRead(a, msg.ReasonUnproven)
		},
		"in a peer's barrier": func(w *world, marks shardmap.Marks) {
			w.examine(c, &msg.Ask{Marks: marks})
			w.expectRead(c, msg.ReasonAlone)
		},
		"in a loose list": func(w *world, marks shardmap.Marks) {
			w.examine(c, &msg.Ask{Seen: marks.Only(a)})
			w.expectRead(c, msg.ReasonAlone)
		},
		"in a write": func(w *world, marks shardmap.Marks) {
			w.show(a, marks)
			wr := w.write(a, c)
			w.run(time.Second)
			if wr.saved {
				w.t.Error("a confirmed, so the gateway would drop its evidence")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1)
			marks := w.revertBesideACut()
			w.outrun()
			w.nodes[a].readTime = 50 * time.Millisecond // so that a barrier or a sync would finish first
			evidence(w, marks)
			w.nodes[b].cut = false
			w.run(time.Minute)
			w.expectExcused(marks)
		})
	}
}

// The position has the very batch that was marked, but another was lost after it.
func TestAnOldMarkIsNotMetByItsBatchFetchedAgain(t *testing.T) {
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
	w.outrun()
	w.examine(a, &msg.Ask{Marks: marks})
	w.expectRead(a, msg.ReasonUnproven)
}

func TestRevertedMemoryThatRestartsBeforeItsMarkComesIsNoticed(t *testing.T) {
	for name, restarts := range map[string]int{"once": 1, "more often than it remembers": maxChain + 1} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			marks := w.revertBesideACut()
			w.save(a, c)
			w.shrink(b)
			for range restarts {
				w.crash(a)
				w.start(a)
				w.await("a proof", func() bool { return w.shard.Proven(a, w.reports()) })
			}
			w.examine(a, &msg.Ask{Marks: marks})
			w.expectRead(a, msg.ReasonUnproven)
			w.expectStranded()
		})
	}
}

// An idle gateway's marks are old in a healthy shard too.
func TestAnOldMarkThatIsMetCostsNoAnswer(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.saveBehindC()
	w.nodes[c].cut = false
	w.outrun()
	for _, restart := range []bool{false, true} {
		if restart {
			w.nodes[b].cut = false
			w.reboot(a)
		}
		w.nodes[b].cut = true
		for _, asked := range []shardmap.NodeID{c, a} {
			w.examine(asked, &msg.Ask{Marks: marks})
			w.expectRead(asked, 0)
		}
		w.show(a, marks)
		w.save(a, c)
	}
}

// unlistable is a log whose batches cannot be listed for a while.
type unlistable struct {
	Log
	failing bool
}

func (l *unlistable) Refs(after line.Pos, limit int) ([]segment.Entry, line.Pos, error) {
	if l.failing {
		return nil, 0, errDisk
	}
	return l.Log.Refs(after, limit)
}

func TestAMarkThatCannotBeCheckedIsNotPassed(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.saveBehindC()
	w.nodes[c].cut = false
	w.reboot(b)
	w.save(a, b, c)
	w.run(10 * time.Second)
	w.reboot(a)
	w.nodes[b].cut = true
	log := &unlistable{Log: w.nodes[a].store, failing: true}
	w.nodes[a].replica.log = log

	w.examine(a, &msg.Ask{Marks: marks})
	w.expectRead(a, msg.ReasonDisk)
	w.expectRead(c, msg.ReasonAlone)
	log.failing = false
	w.run(time.Second)
	w.expectRead(a, 0)
	w.expectRead(c, 0)
}

// Only c is shown the mark, and it hears of a's new batches before it next asks a.
func TestALaterMarkOfTheSameRunErasesNoEvidence(t *testing.T) {
	later := func(w *world) shardmap.Marks {
		for range 3 {
			w.save(a, c)
		}
		return w.nodes[a].replica.marks().Only(a)
	}
	for name, show := range map[string]func(w *world, marks shardmap.Marks){
		"the later comes last":  func(w *world, marks shardmap.Marks) { w.show(c, marks); w.show(c, later(w)) },
		"the later comes first": func(w *world, marks shardmap.Marks) { w.show(c, later(w)); w.show(c, marks) },
	} {
		for asked, want := range map[shardmap.NodeID]msg.Reason{a: msg.ReasonUnproven, c: msg.ReasonAlone} {
			t.Run(fmt.Sprint(name, "/", asked), func(t *testing.T) {
				w := newWorld(t, 1)
				marks := w.revertBesideACut()
				w.expectNoExchange(func() { show(w, marks) })
				w.expectRead(asked, want)
			})
		}
	}
}

// expectNoExchange runs f while no replica is due to pull.
func (w *world) expectNoExchange(f func()) {
	w.run(time.Minute)
	pulls := w.sent[new(msg.Pull).Kind()]
	f()
	if w.sent[new(msg.Pull).Kind()] != pulls {
		w.t.Fatal("a pull has shown the marks")
	}
}

// The simulation's seed 11500502810: c's cursor was from before a went back, and a restart came before the evidence.
func TestNoCursorOutlivesRevertedMemoryThatHasRestarted(t *testing.T) {
	for name, late := range map[string]bool{"noticed in its proof": false, "noticed after it": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			revert := w.checkpoint(a)
			w.nodes[b].cut = true
			w.save(a, c)
			w.expectRead(c, 0)
			w.nodes[b].cut = false
			w.nodes[b].replica.copyAt = w.now.Add(time.Hour)
			w.saveBehindC()
			marks := w.saveBehindC()
			w.nodes[b].replica.seen, w.nodes[c].replica.seen = nil, nil // as if both had restarted
			clear(w.nodes[b].replica.displaced)
			clear(w.nodes[c].replica.displaced)
			revert()
			w.await("what b has", func() bool { return w.nodes[a].holds(w.saved[2]) })
			w.run(10 * time.Millisecond)
			w.crash(a)
			w.start(a)
			w.nodes[c].cut = false
			w.nodes[b].replica.copyAt = w.now
			w.nodes[c].replica.copyAt = w.now.Add(time.Hour) // so that only a barrier fetches
			if late {
				w.await("a proof", func() bool { return w.nodes[a].replica.proven })
				w.run(time.Second)
			}
			w.show(a, marks)
			w.await("a proof", func() bool { return w.nodes[a].replica.proven })
			w.nodes[b].cut = true
			w.expectRead(c, 0)
		})
	}
}

// expireThrough has some nodes drop a batch, and all that arrived before it.
func (w *world) expireThrough(batch *line.Batch, nodes ...shardmap.NodeID) {
	w.saved = slices.DeleteFunc(w.saved, func(saved *line.Batch) bool { return saved.Arrival <= batch.Arrival })
	for _, id := range nodes {
		w.nodes[id].replica.Expire(batch.Arrival + 1)
		w.nodes[id].after(0, w.nodes[id].maintain)
	}
	w.await("the batch to expire", func() bool { return !w.nodes[a].holds(batch) })
}

// revertAndExpireTheMarkedPosition has the restored process put a batch that arrived earlier there, which expires first.
func (w *world) revertAndExpireTheMarkedPosition(earlier time.Duration) shardmap.Marks {
	early := w.write()
	w.run(earlier)
	marks := w.revertBesideACut()
	early.send(a, c)
	w.await("saved", func() bool { return early.saved })
	w.expireThrough(early.batch, a, c)
	w.outrun()
	return marks
}

func TestRevertedMemoryWhoseMarkedPositionHasExpiredGivesNoWrongAnswer(t *testing.T) {
	for asked, want := range map[shardmap.NodeID]msg.Reason{a: msg.ReasonUnproven, c: msg.ReasonAlone} {
		t.Run(fmt.Sprint(asked), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1)
			marks := w.revertAndExpireTheMarkedPosition(time.Minute)
			w.examine(asked, &msg.Ask{Marks: marks})
			w.expectRead(asked, want)
			w.nodes[b].cut = false
			w.run(time.Minute)
			w.expectExcused(marks)
		})
	}
}

func TestAPeersMarkOfAPositionThatExpiredTooSoonIsNotMet(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.revertAndExpireTheMarkedPosition(time.Minute).Only(a)
	marks[0].Saved = shardmap.SavedBatch{}
	w.examine(a, &msg.Ask{Seen: marks})
	w.expectLost(a)
}

func (w *world) expectLost(id shardmap.NodeID) {
	w.t.Helper()
	w.expectRead(id, msg.ReasonUnproven)
	if !w.nodes[id].replica.Report().Lost {
		w.t.Error("the replica does not know that it went back")
	}
}

// revertBehindALateBatch has a lose a saved batch, and a late one that the same sync covered. Late batches
// take both positions again, and expire. It returns the marks that the gateway and a peer would have.
func (w *world) revertBehindALateBatch() (gateways, peers shardmap.Marks) {
	late := []*writing{w.write(), w.write()}
	w.run(time.Minute)
	revert := w.checkpoint(a)
	w.nodes[c].cut = true
	first := w.nodes[a].replica.end + 1
	lost := w.write()
	for _, batch := range []*line.Batch{lost.batch, late[0].batch} {
		w.nodes[a].replica.Write(batch, 0, func(msg.Message) {})
	}
	w.await("a sync", func() bool { return w.nodes[a].replica.vouched() == first+1 })
	lost.send(a, b)
	w.await("saved", func() bool { return lost.saved })
	var saved SavedMarks
	saved.Record(0, lost.batch, &lost.quorum)
	gateways, peers = saved.Of(0), w.nodes[a].replica.marks().Only(a)

	w.nodes[b].cut, w.nodes[c].cut = true, false
	revert()
	for _, wr := range late {
		wr.send(a, c)
		w.await("saved", func() bool { return wr.saved })
	}
	w.expireThrough(late[1].batch, a, c)
	w.outrun()
	return gateways, peers
}

func TestAGatewaysMarkOutlivesTheBatchThatItSaved(t *testing.T) {
	w := newWorld(t, 1)
	marks, _ := w.revertBehindALateBatch()
	w.examine(a, &msg.Ask{Marks: marks})
	w.expectLost(a)
}

func TestAPeersMarkOfAnExpiredBatchGivesNoWrongAnswer(t *testing.T) {
	w := newWorld(t, 1)
	_, marks := w.revertBehindALateBatch()
	w.examine(a, &msg.Ask{Seen: marks})
	w.expectRead(a, msg.ReasonUnproven)
	w.nodes[b].cut = false
	w.awaitHealthy()
	w.examine(a, &msg.Ask{Seen: marks})
	w.expectRead(a, 0)
}

func TestAPeersMarkOfAnExpiredBatchCostsNoAnswerOnceEveryPeerWasCopied(t *testing.T) {
	w := newWorld(t, 1)
	first := w.save(a, b, c)
	w.run(time.Minute)
	marks := w.nodes[a].replica.marks().Only(a)
	w.nodes[b].cut = true
	w.expireThrough(first, a, c)
	w.outrun()
	w.expectMetThoughGone(marks)
}

func TestAMarkOfAPositionThatExpiredInItsTimeCostsNoAnswer(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.saveBehindC()
	w.nodes[c].cut = false
	w.run(time.Minute)
	w.expireThrough(w.saved[0], a, b, c)
	w.reboot(a)
	w.nodes[b].cut = true
	w.expectMetThoughGone(marks)
}

// The damage is mended from a peer's cursor, which is no repair and so excuses no mark.
func TestAMarkOfAPositionThatDamageTookCostsNoAnswer(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.saveBehindC().Only(a)
	w.nodes[c].cut = false
	w.run(time.Minute)
	w.restart(b, vfs.NewMem())
	w.damage(a)
	w.awaitHealthy()
	w.reboot(a)
	w.nodes[b].cut = true
	w.expectMetThoughGone(marks)
}

func (w *world) expectMetThoughGone(marks shardmap.Marks) {
	w.t.Helper()
	for _, asked := range []shardmap.NodeID{c, a} {
		w.examine(asked, &msg.Ask{Marks: marks})
		w.expectRead(asked, 0)
	}
	if !w.nodes[a].replica.oldTags[marks.Of(a).Pos].gone {
		w.t.Error("the log still has the marked position")
	}
}

// A barrier puts off the next pull, so under steady searches one peer is never pulled from.
func TestAPeersMarkOfAnExpiredBatchCostsNoAnswerUnderSteadySearches(t *testing.T) {
	w := newWorld(t, 1)
	searchFor := func(d time.Duration) {
		for range d / (20 * time.Millisecond) {
			w.expectRead(a, 0)
			w.run(20 * time.Millisecond)
		}
	}
	searchFor(10 * time.Second)
	first := w.save(a, b, c)
	searchFor(time.Second)
	marks := w.nodes[a].replica.marks().Only(a)
	searchFor(10 * time.Second)
	w.nodes[b].cut, w.nodes[c].cut = true, true
	w.run(10 * time.Second)
	if got := w.nodes[a].replica.madeGood; got < marks[0].Pos {
		t.Errorf("position %d has not been made good, but only %d", marks[0].Pos, got)
	}
	w.nodes[c].cut = false
	w.expireThrough(first, a, c)
	w.outrun()
	w.expectMetThoughGone(marks)
}

func TestAnIdleGatewaysMarkCostsNoAnswerWhenAPeerHandsItOn(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[b].cut = true
	wr := w.write(a, c)
	w.await("saved", func() bool { return wr.saved })
	var saved SavedMarks
	saved.Record(0, wr.batch, &wr.quorum)
	w.expireThrough(wr.batch, a, c)
	w.outrun()
	w.run(10 * time.Second)
	for range 3 {
		w.expectMetThoughGone(saved.Of(0))
		w.run(10 * time.Second)
	}
}

// The mark's rough arrival cannot show that its position has gone too soon, but the saved batch has not expired.
func TestAnExpiredPositionWhoseMarkIsTooRoughGivesNoWrongAnswer(t *testing.T) {
	for name, revert := range map[string]func(w *world) shardmap.Marks{
		"the batch is about to expire": func(w *world) shardmap.Marks {
			w.run(time.Unix(0, (shardmap.Roughly(w.now.UnixNano()) + 1).Nanos()).Sub(w.now)) // so that both batches share a rough time
			return w.revertAndExpireTheMarkedPosition(0)
		},
		"an earlier build has stored the mark": func(w *world) shardmap.Marks {
			marks := w.revertAndExpireTheMarkedPosition(time.Minute)
			for i := range marks {
				marks[i].Arrived = 0
			}
			return marks
		},
	} {
		for _, asked := range []shardmap.NodeID{a, c} {
			t.Run(fmt.Sprint(name, "/", asked), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 1)
				marks := revert(w)
				w.examine(asked, &msg.Ask{Marks: marks})
				if v, _ := w.read(asked); v.Refusal == 0 {
					t.Error("the search passed")
				}
				w.nodes[b].cut = false
				w.run(time.Minute)
				w.expectExcused(marks)
			})
		}
		t.Run(name+"/the other holder is dropped", func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1)
			marks := revert(w)
			w.shrink(b)
			w.run(time.Second)
			w.examine(a, &msg.Ask{Marks: marks})
			w.read(a)
			w.expectStranded()
		})
	}
}

// Damage ends the run, and the proof that follows needs the other holder, whatever the mark says.
func TestDamageAfterRevertedMemoryGivesNoWrongAnswer(t *testing.T) {
	w := newWorld(t, 1)
	marks := w.revertAndExpireTheMarkedPosition(time.Minute)
	w.damage(a)
	w.run(time.Minute)
	w.examine(a, &msg.Ask{Marks: marks})
	w.expectRead(a, msg.ReasonUnproven)
	w.expectRead(c, msg.ReasonAlone)
}
