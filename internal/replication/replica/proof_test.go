package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestRestartNeedsEveryPeer(t *testing.T) {
	w := newWorld(t, 1)
	w.save(a, b)
	w.nodes[b].cut = true
	w.crash(a)
	w.start(a)
	w.run(10 * time.Second)
	w.expectRead(a, msg.ReasonUnproven)
	w.expectRead(c, msg.ReasonAlone)
	if got := w.nodes[a].replica.Report().Awaiting; got != b || !w.shard.Stranded(w.reports()) {
		t.Errorf("awaiting node %d, stranded %v", got, w.shard.Stranded(w.reports()))
	}
	w.nodes[b].cut = false
	w.awaitHealthy()
	w.expectRead(a, 0)
}

func TestLateConfirmationDoesNotPairWithALostOne(t *testing.T) {
	w := newWorld(t, 1)
	wr := w.write(a)
	w.await("a confirms", func() bool { return wr.replies[a] != nil })
	w.restart(a, vfs.NewMem())
	w.awaitHealthy()
	wr.send(b)
	w.await("b confirms", func() bool { return wr.replies[b] != nil })
	stale := wr.quorum.Stale()
	if wr.saved || !slices.Equal(stale, []shardmap.NodeID{a}) {
		t.Fatalf("saved %v with one copy; stale %v", wr.saved, stale)
	}
	wr.send(stale...)
	w.await("saved", func() bool { return wr.saved })
}

func TestOldDiskRewindsItsPeersCursors(t *testing.T) {
	w := newWorld(t, 1)
	old := w.nodes[a].disk.Clone()
	for range 5 {
		w.write(a) // never saved, so a may lose them
	}
	w.run(20 * time.Second)
	w.restart(a, old)
	w.awaitHealthy()
	w.save(a, b)
	w.nodes[b].cut = true
	w.expectRead(c, 0)
}

func TestTwoLostDisksWaitForTheOperator(t *testing.T) {
	w := newWorld(t, 1)
	kept := w.save(a, c)
	w.save(a, b)
	w.restart(a, vfs.NewMem())
	w.restart(b, vfs.NewMem())
	w.run(time.Minute)
	w.expectRead(a, msg.ReasonUnproven)
	w.expectRead(c, msg.ReasonAlone)
	if !w.shard.Stranded(w.reports()) {
		t.Fatal("not stranded")
	}
	w.try(w.shard.Accept(w.shard.Members, shardmap.Doubt{Until: 100, Reason: "accepted"}))
	w.change(shardmap.Shard.Commit)
	w.awaitHealthy()
	v, _ := w.read(b)
	if v.Refusal != 0 || v.Loss.Reason != "accepted" || v.Loss.Until != 100 || !w.nodes[b].holds(kept) {
		t.Errorf("after accepting: %+v", v)
	}
}

func TestOldDiskBesideAnEmptyOneIsNoticed(t *testing.T) {
	w := newWorld(t, 1)
	old := w.nodes[a].disk.Clone()
	w.crash(a)
	w.start(a)
	w.awaitHealthy()
	w.save(a, b)
	w.crash(b)
	w.restart(a, old)
	w.run(time.Second)
	w.restart(b, vfs.NewMem())
	w.run(time.Minute)
	w.expectRead(c, msg.ReasonAlone)
}

func TestPairSurvivesACrash(t *testing.T) {
	w := newWorld(t, 1)
	w.save(a, c)
	w.crash(c)
	w.shrink(c)
	w.restart(a, vfs.NewMem())
	w.await("a is proven", func() bool { return w.shard.Proven(a, w.reports()) })
	w.expectRead(a, 0)
	w.save(a, b)
}

func TestOperatorReplacesHalfAPairWithNoDoubt(t *testing.T) {
	w := newWorld(t, 1)
	w.shrink(c)
	w.await("a pair", func() bool { return w.shard.Proven(a, w.reports()) && w.shard.Proven(b, w.reports()) })
	w.save(a, b)
	w.crash(b)
	if _, ok := w.shard.Shrink(b, 0, w.reports()); ok || !w.shard.Stranded(w.reports()) {
		t.Fatal("a pair must wait for the operator")
	}
	w.try(w.shard.Abandon(b, w.reports()))
	w.change(shardmap.Shard.Commit)
	for _, n := range []shardmap.NodeID{c, d} {
		w.try(w.shard.Learn(n))
		w.change(shardmap.Shard.Add)
	}
	w.awaitHealthy()
	if v, _ := w.read(d); v.Refusal != 0 || v.Loss.Reason != "" {
		t.Errorf("got %+v", v)
	}
}

// damage flips a bit in each of a node's segments, and lets the node find one.
func (w *world) damage(id shardmap.NodeID) {
	n := w.nodes[id]
	if err := n.store.Flush(); err != nil {
		w.t.Fatal(err)
	}
	for _, path := range n.disk.Paths() {
		if strings.HasSuffix(path, ".seg") {
			n.disk.FlipBit(path, 1000)
		}
	}
	if n.store.Scrub() == nil {
		w.t.Fatal("the scrub found nothing")
	}
}

func TestDamageBesideAnEmptyDiskHealsFromTheThird(t *testing.T) {
	w := filledWorld(t, 10)
	w.restart(b, vfs.NewMem())
	w.damage(a)
	w.awaitHealthy()
	w.expectRead(a, 0)
	w.expectRead(b, 0)
}

func TestDamageToWhatTheThirdNeverHadStaysLost(t *testing.T) {
	w := filledWorld(t, 10)
	w.nodes[c].cut = true
	w.save(a, b)
	w.restart(b, vfs.NewMem())
	w.damage(a)
	w.nodes[c].cut = false
	w.run(time.Minute)
	w.expectRead(c, msg.ReasonAlone)
}

func TestLaggardConfirmsNothingUntilItCatchesUp(t *testing.T) {
	w := newWorld(t, 1)
	for range 2 * maxLag {
		w.write(a, b)
	}
	w.await("a lag", func() bool { return w.nodes[c].replica.Stats().Lag > maxLag })
	wr := w.write(c)
	w.run(time.Second)
	if refuse, _ := wr.replies[c].(*msg.Refuse); refuse == nil || refuse.Reason != msg.ReasonBusy {
		t.Fatalf("c replied %+v", wr.replies[c])
	}
	w.save(a, c)
}

func TestDamageIsRepairedFromPeers(t *testing.T) {
	w := filledWorld(t, 10)
	w.damage(a)
	w.expectRead(a, msg.ReasonUnproven)
	w.awaitHealthy()
	w.expectRead(a, 0)
}

func TestRestartDoesNotWaitForAPeersRebuild(t *testing.T) {
	w := filledWorld(t, 1000)
	w.nodes[a].pace = time.Minute
	w.restart(a, vfs.NewMem())
	for _, id := range []shardmap.NodeID{b, c} {
		w.crash(id)
		w.start(id)
	}
	w.run(time.Second)
	if !w.nodes[a].replica.Report().Lost {
		t.Fatal("the test needs a to be rebuilding still")
	}
	w.expectRead(b, 0)
	w.save(b, c)
}

// To a and b, this is a plain restart beside a dead peer. But only c has the batch.
func TestARestartOnAnOldDiskBesideADeadPeerGivesNoWrongAnswer(t *testing.T) {
	w := newWorld(t, 1)
	w.save(a, b, c)
	w.run(5 * time.Second)
	old := w.nodes[a].disk.Clone()
	w.nodes[b].cut = true
	w.save(a, c)
	w.crash(c)
	w.restart(a, old)
	w.nodes[b].cut = false
	w.run(time.Minute)
	for _, id := range []shardmap.NodeID{a, b} {
		if v, _ := w.read(id); v.Refusal == 0 {
			t.Errorf("node %d answers", id)
		}
	}
	w.start(c)
	w.awaitHealthy()
	w.expectRead(a, 0)
	w.expectRead(b, 0)
}
