package gosched

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/fair"
)

const (
	// roundPerCore is the work that a round lets through, for each processor.
	roundPerCore = 500 * time.Microsecond
	// maxCost is the longest that the runtime lets a goroutine hold up others.
	maxCost = 10 * time.Millisecond
	// burstCost is the work that a quiet flow may put ahead of a backlog.
	burstCost = 10 * time.Millisecond
	// giveWay divides the rounds of a Pacer while the one ahead of it is busy.
	giveWay = 16
)

// Pacer starts one kind of work a little at a time, in rounds. That gives it a low priority.
//
// A round begins when the runtime next polls the network. It does that when a
// processor has nothing else to run, and otherwise every 10 ms. So an idle
// process holds nothing up, a busy one has about a round's work runnable, and
// nobody needs to know how many cores it really has.
//
// Busy Pacers share the processors about equally. A nil Pacer lets everything through.
type Pacer struct {
	bell     *bell
	owed     chan struct{} // holds a value if rounds are due
	pumping  sync.WaitGroup
	ahead    *Pacer
	perRound time.Duration

	mu sync.Mutex
	// Work starts while there is credit, and may overdraw it. So work waits only while it is spent.
	credit time.Duration
	// Each waiter is a request that its server has already bounded. Its channel is closed to start it.
	waiting fair.Queue[chan struct{}]
	closed  bool
}

func newPacer(perRound time.Duration, ahead *Pacer) *Pacer {
	p := &Pacer{ahead: ahead, owed: make(chan struct{}, 1), perRound: perRound, credit: perRound}
	p.waiting.Burst = int64(burstCost)
	return p
}

// StartPacer returns a Pacer, which the caller must Close. It gives most of its share
// to ahead, which may be nil, while work waits there.
func StartPacer(ahead *Pacer) (_ *Pacer, err error) {
	p := newPacer(roundPerCore*time.Duration(runtime.GOMAXPROCS(0)), ahead)
	p.bell, err = newBell()
	if err != nil {
		return nil, err
	}
	p.pumping.Go(p.pump)
	return p, nil
}

// Close lets everything through from now on.
func (p *Pacer) Close() {
	p.mu.Lock()
	p.closed = true
	close(p.owed)
	p.mu.Unlock()
	p.pumping.Wait()
	p.bell.close()
}

// Wait returns nil when work of about that processor time may start, or else the
// context's error. Flows share by that time. Of one flow's work, that which belongs
// to the earliest arrival goes first, so a request is finished before the next is begun.
func (p *Pacer) Wait(ctx context.Context, flow fair.Flow, arrival time.Time, cost time.Duration) error {
	w := p.join(flow, arrival, cost)
	if w == nil {
		return nil
	}
	select {
	case <-w.Value:
		return nil
	case <-ctx.Done():
		p.leave(w)
		return ctx.Err()
	}
}

type waiter = fair.Entry[chan struct{}]

// join returns nil if the work may start at once.
func (p *Pacer) join(flow fair.Flow, arrival time.Time, cost time.Duration) (w *waiter) {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil
	}
	if p.credit > 0 {
		p.credit -= min(cost, maxCost)
	} else {
		w = &waiter{Value: make(chan struct{}), Flow: flow, Cost: int64(cost), Rank: arrival.UnixNano()}
		p.waiting.Push(w)
	}
	if p.credit <= 0 {
		select {
		case p.owed <- struct{}{}:
		default:
		}
	}
	return w
}

func (p *Pacer) leave(w *waiter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting.Remove(w)
}

func (p *Pacer) pump() {
	for range p.owed {
		for more := true; more; {
			p.bell.awaitPoll()
			more = p.round(p.roundWorth())
		}
	}
}

// round adds to the credit, starts what that allows, and reports whether another round is due.
func (p *Pacer) round(worth time.Duration) (more bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.credit = min(p.credit+worth, p.perRound)
	for p.credit > 0 && p.waiting.Len() > 0 {
		w := p.waiting.Peek(nil)
		p.waiting.Serve(w)
		p.credit -= min(time.Duration(w.Cost), maxCost)
		close(w.Value)
	}
	return p.credit <= 0
}

func (p *Pacer) roundWorth() time.Duration {
	if p.ahead.busy() {
		return p.perRound / giveWay
	}
	return p.perRound
}

func (p *Pacer) busy() bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.credit <= 0
}
