package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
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
