package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func (w *world) place(id shardmap.NodeID) (place LogMapping) {
	w.await("a place", func() bool {
		done := false
		w.startRead(id, func(v Verdict) { place, done = v.LogMapping(), true })
		w.await("a verdict", func() bool { return done })
		return place.Incarnation() != 0
	})
	return place
}

// A prefix of a's log is held by c from where c caught up, and by a itself from
// where its repair ended. What comes later lies past those positions.
func TestHoldingBoundsEveryCopy(t *testing.T) {
	w := filledWorld(t, 10)
	w.nodes[c].cut = true
	missed := w.save(a, b)
	prefix := msg.Cursor{Incarnation: w.place(a).Incarnation(), Pos: w.nodes[a].store.End()}
	owed := append([]*line.Batch{missed}, w.saved...)
	w.run(time.Minute)
	w.nodes[c].cut = false
	w.save(b, c)
	w.run(time.Minute)
	w.damage(a)
	w.expectRead(a, msg.ReasonUnproven)
	w.awaitHealthy()
	w.run(5 * time.Second)
	later := w.save(a, b, c)

	for _, id := range []shardmap.NodeID{a, b, c} {
		place, store := w.place(id), w.nodes[id].store
		by, known := place.Holding(prefix)
		for _, batch := range owed {
			if pos, _ := store.Find(batch.BatchRef); !known || pos == 0 || pos > by {
				t.Errorf("node %d has batch %d at %d, and holds the prefix by %d (known: %v)", id, batch.MinTime, pos, by, known)
			}
		}
		if pos, _ := store.Find(later.BatchRef); pos <= by {
			t.Errorf("node %d has a later batch at %d, and holds the prefix only by %d", id, pos, by)
		}
		if held := place.Held(time.Second); !prefix.Within(held) || held[0].Pos >= store.End() || place.Held(time.Hour) != nil {
			t.Errorf("node %d ends at %d, and held %v", id, store.End(), held)
		}
		if _, known := place.Holding(msg.Cursor{Incarnation: 7, Pos: 1}); known {
			t.Errorf("node %d holds a log that it never saw", id)
		}
	}
}

func TestOnlyWhatAPeerHasCopiedIsHeldForLong(t *testing.T) {
	w := filledWorld(t, 10)
	w.run(time.Minute)
	mapping := w.place(a)
	end := mapping.present.end
	if held := mapping.Held(time.Second); held == nil || held[0].Pos != end {
		t.Fatalf("the log ends at %d, and has long held %v", end, held)
	}

	w.nodes[b].cut, w.nodes[c].cut = true, true
	w.write(a)
	for range 20 {
		w.run(time.Second)
		w.startRead(a, func(v Verdict) { mapping = v.LogMappingAlone() })
	}
	if held := mapping.Held(time.Second); mapping.Held(0)[0].Pos != end+1 || held[0].Pos != end {
		t.Errorf("peers have copied up to %d, and the log has long held %v", end, held)
	}
}

// No peer pulls between the last batch of a run and its restart.
func TestEveryReplicaPlacesEveryLogAfterRollingRestarts(t *testing.T) {
	w := filledWorld(t, 10)
	ids := []shardmap.NodeID{a, b, c}
	last := map[msg.Cursor]*line.Batch{}
	for range 3 {
		for i, id := range ids {
			incarnation := w.place(id).Incarnation()
			batch := w.save(id, ids[(i+1)%3])
			last[msg.Cursor{Incarnation: incarnation, Pos: w.nodes[id].store.End()}] = batch
			w.stopAndStart(id)
			w.run(1200 * time.Millisecond)
		}
	}
	w.run(5 * time.Second)
	later := w.save(a, b, c)
	for _, id := range ids {
		place, store := w.place(id), w.nodes[id].store
		laterPos, _ := store.Find(later.BatchRef)
		for prefix, batch := range last {
			by, known := place.Holding(prefix)
			if pos, _ := store.Find(batch.BatchRef); !known || pos == 0 || pos > by || laterPos <= by {
				t.Errorf("node %d holds %v by %d (known: %v), with its last batch at %d and a later one at %d", id, prefix, by, known, pos, laterPos)
			}
		}
		if place.Held(8*time.Second) == nil {
			t.Errorf("node %d has held nothing for long", id)
		}
	}
}

// stopAndStart restarts a node gracefully.
func (w *world) stopAndStart(id shardmap.NodeID) {
	w.nodes[id].replica.Stop()
	w.run(100 * time.Millisecond)
	w.reboot(id)
}

func TestWhatSettlesJustAfterARestartIsLongKnownToPeers(t *testing.T) {
	w := filledWorld(t, 10)
	w.run(time.Minute)
	recent := w.save(a, b, c)
	w.stopAndStart(a)
	w.place(b)
	w.run(4 * time.Second) // for a peer to say what it has copied
	settled := w.place(a).Held(8 * time.Second)
	if settled == nil {
		t.Fatal("nothing has settled")
	}
	pos, _ := w.nodes[b].store.Find(recent.BatchRef)
	if by, known := w.place(b).Holding(settled[0]); !known || by >= pos {
		t.Errorf("a peer holds %v by %d (known: %v), and has a recent batch at %d", settled[0], by, known, pos)
	}
}

func TestARestartPutsNoPositionInDoubt(t *testing.T) {
	for _, hole := range []string{"expiry", "repair"} {
		t.Run(hole, func(t *testing.T) {
			w := filledWorld(t, 40)
			if hole == "repair" {
				w.damage(a)
				w.expectRead(a, msg.ReasonUnproven)
				w.awaitHealthy()
			} else {
				w.run(time.Minute)
				w.expireThrough(w.save(a, b, c), a, b, c)
			}
			prefix := msg.Cursor{Incarnation: w.place(a).Incarnation(), Pos: w.nodes[a].store.End()}
			w.save(a, b, c)
			w.run(time.Minute)
			w.reboot(a)
			if by, known := w.place(a).Holding(prefix); !known || by != prefix.Pos {
				t.Errorf("the log holds its own prefix %v by %d (known: %v)", prefix, by, known)
			}
		})
	}
}

func TestARepairIsRememberedAcrossARestart(t *testing.T) {
	w := filledWorld(t, 40)
	prefix := msg.Cursor{Incarnation: w.place(a).Incarnation(), Pos: w.nodes[a].store.End()}
	w.run(time.Minute)
	w.stopAndStart(a)
	w.damage(a)
	w.expectRead(a, msg.ReasonUnproven)
	w.awaitHealthy()
	w.run(time.Minute)
	for _, id := range []shardmap.NodeID{a, b, c} {
		w.stopAndStart(id)
		by, known := w.place(id).Holding(prefix)
		for _, batch := range w.saved {
			if pos, _ := w.nodes[id].store.Find(batch.BatchRef); !known || pos == 0 || pos > by {
				t.Errorf("node %d has batch %d at %d, and holds the prefix by %d (known: %v)", id, batch.MinTime, pos, by, known)
			}
		}
	}
}

// A tail's cursor has room for what has not settled in about 9 logs.
func TestBatchesSettleDuringACrashLoop(t *testing.T) {
	for _, runFor := range []time.Duration{1200 * time.Millisecond, 1500 * time.Millisecond, 1900 * time.Millisecond} {
		w := filledWorld(t, 10)
		var unsettled []msg.Cursor
		for run := range 30 {
			began := w.now
			w.save(a, b, c)
			unsettled = append(unsettled, msg.Cursor{Incarnation: w.place(a).Incarnation(), Pos: w.nodes[a].store.End()})
			w.place(b)
			w.run(runFor - w.now.Sub(began))
			settled := w.place(a).Held(8 * time.Second)
			unsettled = slices.DeleteFunc(unsettled, func(prefix msg.Cursor) bool { return prefix.Within(settled) })
			if len(unsettled) > 9 {
				t.Fatalf("after %d runs of %v, these have not settled: %v", run+1, runFor, unsettled)
			}
			for _, id := range []shardmap.NodeID{a, b, c} {
				w.crash(id)
			}
			for _, id := range []shardmap.NodeID{a, b, c} {
				w.start(id)
			}
			w.awaitHealthy()
		}
	}
}
