package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/shardmap"
)

// leasedWorld has c hold a lease, and then lose touch with everyone.
func leasedWorld(t *testing.T) *world {
	w := newLeasedWorld(t, 1, LeasePolicy{Term: time.Second})
	w.expectRead(c, 0)
	w.run(time.Millisecond)
	w.nodes[c].cut = true
	return w
}

func TestLeaseAnswersAloneAndHoldsUpWrites(t *testing.T) {
	w := leasedWorld(t)
	if v, took := w.read(c); v.Refusal != 0 || took != 0 {
		t.Errorf("got %+v after %v", v, took)
	}
	wr := w.write(a, b)
	if w.run(time.Second); wr.saved {
		t.Fatal("saved without the holder")
	}
	wr.send(a, b)
	w.await("saved", func() bool { return wr.saved })
	if v, _ := w.read(c); v.Refusal == 0 {
		t.Error("the lease outlived its term")
	}
}

// These two tests record why leases are off: one machine's clock is enough.
func TestLeaseIsWrongWhenTheHoldersClockFreezes(t *testing.T) {
	w := leasedWorld(t)
	w.run(time.Second)
	w.save(a, b)
	w.nodes[c].skew = -time.Second
	w.expectWrongRead(c)
}

func TestLeaseIsWrongWhenTheGrantorsClockJumps(t *testing.T) {
	w := newLeasedWorld(t, 1, LeasePolicy{Term: time.Second})
	w.expectRead(c, 0)
	w.nodes[c].cut = true
	grantor := w.nodes[c].replica.peers[0].id
	w.nodes[grantor].skew = time.Second
	w.save(a, b)
	w.expectWrongRead(c)
}

func (w *world) expectWrongRead(id shardmap.NodeID) {
	w.t.Helper()
	wrong := false
	w.wrong = func() { wrong = true }
	if w.read(id); !wrong {
		w.t.Error("the answer was right")
	}
}
