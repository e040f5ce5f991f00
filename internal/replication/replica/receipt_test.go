package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// saveWithoutB saves a batch that only a and c hold, and then kills c.
func (w *world) saveWithoutB() {
	w.nodes[b].cut = true
	w.save(a, c)
	w.crash(c)
}

func (w *world) expectBothToRefuse() {
	w.t.Helper()
	w.nodes[b].cut = false
	w.run(time.Minute)
	for _, id := range []shardmap.NodeID{a, b} {
		if v, _ := w.read(id); v.Refusal == 0 {
			w.t.Errorf("node %d answers", id)
		}
	}
}

func TestARestartBesideADeadPeerLeavesTheShardAvailable(t *testing.T) {
	for name, restarted := range map[string][]shardmap.NodeID{"one": {a}, "both": {a, b}, "one, again and again": {a, a, a}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			w.saveWithoutB()
			for _, id := range restarted {
				w.kill(id)
				w.start(id)
				w.run(10 * time.Millisecond)
			}
			w.nodes[b].cut = false
			w.await("both are proven", func() bool { return w.reports()[a].Proven && w.reports()[b].Proven })
			w.expectRead(b, 0)
			w.save(a, b)
			w.shrink(c)
		})
	}
}

func TestALossOfPowerBesideADeadPeerWaitsForThatPeer(t *testing.T) {
	w := newWorld(t, 1)
	w.saveWithoutB()
	w.crash(a)
	w.start(a)
	w.expectBothToRefuse()
}

func TestARecordFromBeforeItsReceiptIsNotIntact(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Minute)
	old := w.nodes[a].disk.Clone()
	w.kill(c)
	w.start(c) // a stores this incarnation, and no batch
	w.awaitHealthy()
	w.crash(c)
	w.restart(a, old)
	w.expectBothToRefuse()
}

// The disk moves to another machine, and a copy from before that then starts on the first.
func TestAReceiptThatWasLeftBehindProvesNothing(t *testing.T) {
	for seed := range uint64(16) { // Either run may have the higher incarnation.
		w := newWorld(t, seed)
		w.kill(a)
		old, oldB, left := w.nodes[a].disk.Clone(), w.nodes[b].disk.Clone(), w.nodes[a].memory
		w.crash(a)
		w.start(a)
		w.awaitHealthy()
		w.saveWithoutB()
		if seed%2 == 0 {
			w.restart(b, oldB)
		}
		w.nodes[a].memory = left
		w.restart(a, old)
		w.expectBothToRefuse()
		if w.reports()[a].Proven {
			t.Errorf("seed %d: the copy is proven", seed)
		}
	}
}
