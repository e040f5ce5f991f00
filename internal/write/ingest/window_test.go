package ingest

import (
	"errors"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// perWindow batches of a flood fill a window.
const perWindow = 8

// flood is batches for one shard, on nodes 1 to 3.
type flood struct {
	*testing.T
	router         *Router
	now            time.Duration
	owed           [4][]uint64 // by node
	sent           [4]int
	saved, refused int
}

func newFlood(t *testing.T, batches int) *flood {
	f := &flood{T: t}
	f.router = NewRouter(f, &shardmap.Map{Shards: []shardmap.Shard{{Members: []shardmap.NodeID{1, 2, 3}}}})
	for range batches {
		f.router.Start(0, 20*time.Second, &line.Batch{Lines: 1, Payload: make([]byte, windowBytes/perWindow)}, func(err error) {
			if err == nil {
				f.saved++
			} else if errors.Is(err, ErrBusy) {
				f.refused++
			}
		})
	}
	return f
}

func (*flood) Alive(shardmap.NodeID) bool { return true }

func (f *flood) Send(node shardmap.NodeID, id uint64, _ *msg.Write) bool {
	f.owed[node], f.sent[node] = append(f.owed[node], id), f.sent[node]+1
	return true
}

// confirm answers up to n of the writes that a node has now.
func (f *flood) confirm(node shardmap.NodeID, n int) {
	for range min(n, len(f.owed[node])) {
		id := f.owed[node][0]
		f.owed[node] = f.owed[node][1:]
		f.router.Reply(f.now, node, id, &msg.Confirm{Slot: uint32(node - 1), Known: make([]msg.Incarnation, 3)})
	}
}

// run lets nodes 1 and 2 confirm all that they get, and calls third at each tick.
func (f *flood) run(d time.Duration, third func()) {
	for end := f.now + d; f.now < end; {
		f.now += TickEvery
		f.router.Tick(f.now)
		third()
		f.confirm(1, 1000)
		f.confirm(2, 1000)
	}
}

func (f *flood) expectSaved(want int) {
	f.Helper()
	if f.saved != want || f.sent != [4]int{0, want, want, want} {
		f.Fatalf("at %v, %d are saved and the nodes were sent %v; want %d", f.now, f.saved, f.sent[1:], want)
	}
}

func (f *flood) notice() { f.router.Reply(f.now, 3, 0, &msg.Throttled{}) }

// overload lets every node confirm only so many writes a tick.
func (f *flood) overload(d time.Duration, perTick [4]int, each func()) {
	for end := f.now + d; f.now < end; {
		f.now += TickEvery
		f.router.Tick(f.now)
		each()
		for node, n := range perTick {
			f.confirm(shardmap.NodeID(node), n)
		}
	}
}

// holdBack has two nodes hold their replies on purpose, and say so.
func (f *flood) holdBack(d time.Duration) {
	f.overload(d, [4]int{1: 1000}, func() {
		f.router.Reply(f.now, 2, 0, &msg.Throttled{})
		f.notice()
	})
}

// The third node is left behind only until the others prove to be overloaded too, so
// by the end it has been sent no more than it could take.
func TestAFloodGoesAtThePaceOfTheSlowestReplica(t *testing.T) {
	f := newFlood(t, 2000)
	f.overload(200*TickEvery, [4]int{0, 2, 2, 1}, func() {})
	f.confirm(1, 1000)
	f.confirm(2, 1000)
	f.expectSaved(perWindow + 200)
}

func TestASilentReplicaIsNotWaitedForLong(t *testing.T) {
	f := newFlood(t, 40)
	f.run(stuckAfter-TickEvery, func() {})
	f.expectSaved(perWindow)
	f.run(10*TickEvery, func() {})
	f.expectSaved(40)
}

func TestAReplicaThatBarelyRepliesIsLeftBehind(t *testing.T) {
	f := newFlood(t, 100)
	for f.now < trailingAfter+stuckAfter {
		f.confirm(3, 1)
		f.run(stuckAfter-2*TickEvery, func() {})
	}
	f.expectSaved(100)
}

func TestReplicasThatHoldTheirRepliesAreWaitedFor(t *testing.T) {
	f := newFlood(t, 40)
	f.holdBack(2 * trailingAfter)
	if f.sent[1] > 2*perWindow {
		t.Fatalf("the nodes were sent %v", f.sent[1:])
	}
	f.run(trailingAfter+10*TickEvery, func() {})
	f.expectSaved(40)
}

func TestABrokenConnectionEmptiesItsWindow(t *testing.T) {
	f := newFlood(t, 40)
	f.run(TickEvery, f.notice)
	f.router.Disconnected(3)
	f.run(TickEvery, f.notice)
	f.expectSaved(2 * perWindow)
}

func TestABatchThatHasLittleTimeLeftIsRefusedUnsent(t *testing.T) {
	f := newFlood(t, 40)
	f.holdBack(20*time.Second - replyTime)
	f.run(time.Second, func() { f.confirm(3, 1000) })
	f.expectSaved(perWindow)
	if f.refused != 40-perWindow || f.router.InFlight() != 0 {
		t.Errorf("%d were refused, and %d are in flight", f.refused, f.router.InFlight())
	}
}

func TestABoundedAmountOfSmallBatchesPassAFullWindow(t *testing.T) {
	const payloadBytes = 1024 - copyOverhead
	f := newFlood(t, 10*perWindow)
	before := f.sent[1]
	for range 2 * reserveBytes / 1024 {
		f.router.Start(0, 20*time.Second, &line.Batch{Lines: 1, Payload: make([]byte, payloadBytes)}, func(error) {})
	}
	if got := f.sent[1] - before; got != reserveBytes/1024 {
		t.Errorf("%d small batches were sent, want %d", got, reserveBytes/1024)
	}
}
