// Package turn keeps work that can wait out of the Go scheduler's queues.
//
// The scheduler has no priorities. With 100 requests ready to be decoded, a
// search that is due to answer waits behind them all, at each of its steps. So
// such work waits here first, and is let through a little at a time, in rounds.
//
// A round begins when the runtime next polls the network. It does that when a
// processor has nothing else to run, and otherwise every 10 ms. So an idle
// process holds nothing up, a busy one has about a round's work runnable, and
// nobody needs to know how many cores it really has. journal/overload.md has
// the measurements.
package turn

import (
	"context"
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// roundPerCore is the work that a round lets through, for each processor.
const roundPerCore = 500 * time.Microsecond

// slowWait is how often the runtime polls the network when no processor is ever idle.
const slowWait = 10 * time.Millisecond

// giveWay divides the rounds of a Queue while the one ahead of it is busy.
const giveWay = 16

// Queue paces one kind of work. Busy Queues share the processors about equally.
// A nil Queue lets everything through.
type Queue struct {
	in, out *os.File
	raw     syscall.RawConn // of in
	owed    chan struct{}   // holds one if rounds are due
	pumping sync.WaitGroup
	ahead   *Queue
	gate    sync.Mutex // held for a round, or a pause

	mu       sync.Mutex
	rota     rota
	closed   bool
	lastSlow time.Time
}

// Start returns a Queue, which the caller must Close. It gives most of its share
// to ahead, which may be nil, while work waits there.
func Start(ahead *Queue) (*Queue, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	q := &Queue{in: in, out: out, ahead: ahead, owed: make(chan struct{}, 1), rota: newRota(roundPerCore * time.Duration(runtime.GOMAXPROCS(0)))}
	if q.raw, err = in.SyscallConn(); err != nil {
		return nil, errors.Join(err, in.Close(), out.Close())
	}
	q.pumping.Go(q.pump)
	return q, nil
}

// Close lets everything through from now on.
func (q *Queue) Close() {
	q.mu.Lock()
	q.closed = true
	close(q.owed)
	q.mu.Unlock()
	q.pumping.Wait()
	q.in.Close()
	q.out.Close()
}

// Wait returns nil when work of about that processor time may start, or else the
// context's error. Callers take turns. Of one caller's work, that which belongs
// to the earliest arrival goes first, so a request is finished before the next is begun.
func (q *Queue) Wait(ctx context.Context, caller string, arrival time.Time, cost time.Duration) error {
	w := q.join(caller, arrival, cost)
	if w == nil {
		return nil
	}
	start := time.Now()
	select {
	case <-w.granted:
		if now := time.Now(); now.Sub(start) > slowWait {
			q.mu.Lock()
			defer q.mu.Unlock()
			q.lastSlow = now
		}
		return nil
	case <-ctx.Done():
		q.mu.Lock()
		defer q.mu.Unlock()
		w.gone = true
		return ctx.Err()
	}
}

func (q *Queue) join(caller string, arrival time.Time, cost time.Duration) *waiter {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return nil
	}
	w := q.rota.join(caller, arrival, cost)
	if q.rota.spent() {
		select {
		case q.owed <- struct{}{}:
		default:
		}
	}
	return w
}

func (q *Queue) pump() {
	for range q.owed {
		for more := true; more; {
			q.awaitPoll()
			q.gate.Lock()
			worth := q.roundWorth()
			q.mu.Lock()
			q.rota.round(worth)
			more = q.rota.spent()
			q.mu.Unlock()
			q.gate.Unlock()
		}
	}
}

// Pause holds the rounds back until Resume.
func (q *Queue) Pause() { q.gate.Lock() }

// Resume ends a Pause.
func (q *Queue) Resume() { q.gate.Unlock() }

// LastSlow returns when work last got its turn after a wait that an idle process would not have had.
func (q *Queue) LastSlow() time.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.lastSlow
}

func (q *Queue) roundWorth() time.Duration {
	if q.ahead.busy() {
		return q.rota.perRound / giveWay
	}
	return q.rota.perRound
}

func (q *Queue) busy() bool {
	if q == nil {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.rota.spent()
}

// awaitPoll makes the pipe readable, and then waits to be told so. An error
// only ends the wait early.
func (q *Queue) awaitPoll() {
	var token [1]byte
	written := false
	_ = q.raw.Read(func(uintptr) (done bool) {
		if done = written; !done {
			_, err := q.out.Write(token[:])
			written, done = err == nil, err != nil
		}
		return done
	})
	if written {
		_, _ = q.in.Read(token[:])
	}
}
