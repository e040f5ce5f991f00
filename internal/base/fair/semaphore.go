package fair

import (
	"context"
	"sync"
)

// maxWaiters bounds the requests that wait at a Semaphore. Each has only its
// headers in memory. 4,000 hosts with two requests open fit twice.
const maxWaiters = 16384

// Semaphore shares a fixed number of units, such as bytes, in a Queue's order.
// Past its first request no caller gets over three quarters, since slow uploads
// could otherwise hold all of it for minutes.
type Semaphore struct {
	capacity int

	mu    sync.Mutex
	used  int
	held  map[string]int // by caller
	queue Queue[*claim]
}

type claim struct {
	Entry[*claim]
	granted chan struct{}
}

// NewSemaphore returns a semaphore of so many units. The burst is its Queue's.
func NewSemaphore(capacity, burst int) *Semaphore {
	return &Semaphore{capacity: capacity, held: map[string]int{}, queue: Queue[*claim]{Burst: int64(burst)}}
}

// Acquire waits for so many units. A request for more than there are runs alone.
// It reports false if ctx ends first, or if too many are waiting.
func (s *Semaphore) Acquire(ctx context.Context, flow Flow, units int) (release func(), ok bool) {
	c := &claim{granted: make(chan struct{})}
	c.Entry = Entry[*claim]{Value: c, Flow: flow, Cost: int64(min(units, s.capacity))}
	granted, queued := s.join(c)
	if !granted && !queued {
		return nil, false
	}
	release = sync.OnceFunc(func() { s.leave(c) })
	if granted { // even if ctx has ended, as it has after a long upload
		return release, true
	}
	select {
	case <-c.granted:
		return release, true
	case <-ctx.Done():
		release()
		return nil, false
	}
}

// Load returns the units that are held, and the number of requests that wait.
func (s *Semaphore) Load() (used, waiters int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used, s.queue.Len()
}

func (s *Semaphore) join(c *claim) (granted, queued bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queue.Len() == 0 && s.withinShare(c) && s.fits(c) {
		s.grant(c)
		return true, false
	}
	if s.queue.Len() >= maxWaiters {
		return false, false
	}
	s.queue.Push(&c.Entry)
	s.dispatch()
	return !c.Queued(), c.Queued()
}

// leave gives back what c holds, or ends its wait.
func (s *Semaphore) leave(c *claim) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.Queued() {
		s.queue.Remove(&c.Entry)
	} else {
		s.hold(c.Flow.Caller, -int(c.Cost))
	}
	s.dispatch()
}

// dispatch grants claims until the next one does not fit. Nobody overtakes that
// one, or small requests could keep a large one out for ever.
func (s *Semaphore) dispatch() {
	for {
		next := s.queue.Peek(s.withinShare)
		if next == nil || !s.fits(next.Value) {
			return
		}
		s.queue.Serve(next)
		s.grant(next.Value)
	}
}

func (s *Semaphore) fits(c *claim) bool { return s.used+int(c.Cost) <= s.capacity }

func (s *Semaphore) withinShare(c *claim) bool {
	held := s.held[c.Flow.Caller]
	return held == 0 || held+int(c.Cost) <= s.capacity/4*3
}

func (s *Semaphore) grant(c *claim) {
	s.hold(c.Flow.Caller, int(c.Cost))
	close(c.granted)
}

func (s *Semaphore) hold(caller string, units int) {
	s.used += units
	s.held[caller] += units
	if s.held[caller] == 0 {
		delete(s.held, caller)
	}
}
