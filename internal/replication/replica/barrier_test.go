package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

var barrierKind, pullKind, fetchKind = new(msg.Barrier).Kind(), new(msg.Pull).Kind(), new(msg.Fetch).Kind()

func TestBarrierFetchesWhatTheReaderMissed(t *testing.T) {
	w := newWorld(t, 1)
	batch := w.save(a, b)
	if w.nodes[c].holds(batch) {
		t.Fatal("the test needs c to have missed the batch")
	}
	w.expectRead(c, 0)
}

func TestBarrierIsOneRoundTripWhileDisksAreSlow(t *testing.T) {
	w := newWorld(t, 1)
	w.save(a, b, c)
	w.run(time.Millisecond)
	for _, n := range w.nodes {
		n.syncTime = time.Second
	}
	w.write(a, b, c)
	w.run(time.Millisecond)
	clear(w.sent)
	if v, took := w.read(c); v.Refusal != 0 || took != 2*hop || w.sent[barrierKind] != 1 || len(w.sent) != 1 {
		t.Errorf("got %+v after %v and the requests %v", v, took, w.sent)
	}
}

func TestSilentPeerCostsMillisecondsOnce(t *testing.T) {
	w := newWorld(t, 1)
	w.save(a, b)
	w.nodes[w.nodes[c].replica.peers[0].id].cut = true
	if v, took := w.read(c); v.Refusal != 0 || took > 2*minHedge {
		t.Errorf("first read: %+v after %v", v, took)
	}
	if v, took := w.read(c); v.Refusal != 0 || took != 2*hop {
		t.Errorf("second read: %+v after %v", v, took)
	}
}

func TestReadsShareOnlyTheNextBarrier(t *testing.T) {
	w := newWorld(t, 1)
	clear(w.sent)
	var took []time.Duration
	for range 10 {
		start := w.now
		w.startRead(c, func(Verdict) { took = append(took, w.now.Sub(start)) })
		w.run(hop / 10)
	}
	w.run(time.Millisecond)
	if len(took) != 10 || w.sent[barrierKind] != 3 {
		t.Fatalf("%d verdicts from %d barriers, want 10 from 3", len(took), w.sent[barrierKind])
	}
	for _, d := range took {
		if d < 2*hop {
			t.Errorf("a read took %v, so it used a barrier sent before it began", d)
		}
	}
}

func TestReplicaWithNoPeerRefuses(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[c].cut = true
	if v, took := w.read(c); v.Refusal != msg.ReasonAlone || took != time.Second {
		t.Errorf("with silent peers: %+v after %v, want the whole budget", v, took)
	}
	w.run(2 * requestTimeout)
	w.crash(a)
	w.crash(b)
	if v, took := w.read(c); v.Refusal != msg.ReasonAlone || took != 0 {
		t.Errorf("with dead peers: %+v after %v, want no wait", v, took)
	}
}

func TestFarBehindSaysSoAndCatchesUp(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[c].cut = true
	for range 2 * farBehind {
		w.save(a, b)
	}
	w.nodes[c].cut = false
	w.expectRead(c, msg.ReasonBehind)
	w.run(2 * requestTimeout)
	w.expectRead(c, 0)
}

func TestPullsLeaveBatchesThatAreOnTheirWay(t *testing.T) {
	w := newWorld(t, 1)
	for range 300 {
		wr := w.write(a, b)
		w.run(20 * time.Millisecond)
		w.at(w.now.Add(inFlightGrace/2), func() { wr.send(c) })
	}
	if w.sent[fetchKind] != 0 {
		t.Errorf("%d fetches for batches that were only late", w.sent[fetchKind])
	}
	batch := w.save(a, b)
	if !w.until(calmPullInterval+2*inFlightGrace, func() bool { return w.nodes[c].holds(batch) }) {
		t.Error("no pull brought a batch that was really missed")
	}
}

func TestIdleShardIsQuiet(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Minute)
	clear(w.sent)
	w.run(10 * idlePullInterval)
	if got := w.sent[pullKind]; got > 6*10 || len(w.sent) != 1 {
		t.Errorf("requests in ten intervals: %v", w.sent)
	}
}

func TestServiceGoesOnThroughAMove(t *testing.T) {
	w := newWorld(t, 1)
	var busy func()
	reads := 0
	busy = func() {
		w.write(w.shard.Members...)
		w.startRead(a, func(v Verdict) {
			reads++
			if v.Refusal != 0 {
				t.Errorf("a read in epoch %d was refused: %v", w.shard.Epoch, v.Refusal)
			}
		})
		w.at(w.now.Add(2*hop), busy)
	}
	busy()
	w.try(w.shard.Learn(d))
	w.shrink(c)
	w.change(shardmap.Shard.Add)
	w.change(shardmap.Shard.Release)
	w.expectRead(d, 0)
	w.expectRead(c, msg.ReasonNotMember)
	if reads < 10 {
		t.Errorf("only %d reads ran", reads)
	}
}

func TestPullsLeaveABacklogThatIsBeingAppended(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[c].free[Appends] = w.now.Add(3 * calmPullInterval)
	for range 2 * farBehind {
		w.write(a, b, c)
	}
	w.run(4 * calmPullInterval)
	if w.sent[fetchKind] != 0 {
		t.Errorf("%d fetches for batches that had arrived", w.sent[fetchKind])
	}
}
