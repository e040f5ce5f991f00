package search

import (
	"cmp"
	"context"
	"runtime/debug"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/read/admit"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// admission drives an admit.Controller with real goroutines and time.
type admission struct {
	mu         sync.Mutex
	controller *admit.Controller[chan bool]
	timer      *time.Timer
	timerDue   admit.Time // 0 while the timer is stopped
	// overdrawing counts the permits that may reserve more than the pool has.
	overdrawing int
	// followsShards says that the pool has the default size for the shards, which was last set for sizedFor of them.
	followsShards bool
	sizedFor      int
	// processLimit is the memory limit at the start. A running gateway lowers the runtime's to its own budget.
	processLimit int64
}

func newAdmission(memoryBytes int, backlog, lightBacklog func(admit.Time) msg.Backlog) *admission {
	a := &admission{controller: admit.New[chan bool](cmp.Or(memoryBytes, DefaultMemoryBytes), backlog, lightBacklog), followsShards: memoryBytes == 0}
	a.processLimit = debug.SetMemoryLimit(-1)
	a.timer = time.AfterFunc(time.Hour, func() { a.apply(a.controller.Tick) })
	a.timer.Stop()
	return a
}

// memoryFor returns the default size of the pool. A search's least memory grows with the shards, so past
// usualShards the pool does too, up to a quarter of the process's limit.
func memoryFor(shards int, limit int64) int {
	const usualShards = 600
	return int(max(min(DefaultMemoryBytes/usualShards*int64(shards), limit/4), DefaultMemoryBytes))
}

// apply gives the controller one event, and carries out its decisions.
func (a *admission) apply(event func(now admit.Time)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := fanout.Now()
	event(now)
	for _, d := range a.controller.Decisions() {
		d.Search.Owner <- d.Start
	}
	due := a.controller.NextTick()
	if due == a.timerDue {
		return
	}
	a.timerDue = due
	if due == 0 {
		a.timer.Stop()
	} else {
		a.timer.Reset(due - now)
	}
}

func (a *admission) stats() admit.Stats {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.controller.Stats()
}

// permit is an admitted search's hold on the window and on memory. It is the
// merge.Memory of that search, and is for its goroutine alone.
type permit struct {
	*admit.Lease
	overdraws bool
	admission *admission
	search    admit.Search[chan bool]
	open      int // the shard requests that were last reported
	// worked is the cost so far, and reported what the Controller was last told of it.
	worked, reported time.Duration
	released         bool // the search has left the window
	heavy            bool // the Controller has been told that the payer is heavy
}

// enter waits for a permit, which the caller must leave.
func (a *admission) enter(ctx context.Context, request admit.Request) (*permit, error) {
	t := &permit{admission: a, open: request.Shards}
	t.search.Request, t.search.Owner = request, make(chan bool, 1)
	t.Lease = &t.search.Memory
	a.apply(func(now admit.Time) {
		if a.followsShards && request.Shards > a.sizedFor {
			a.sizedFor = request.Shards
			a.controller.SetMemory(memoryFor(request.Shards, a.processLimit))
		}
		a.controller.Arrive(now, &t.search)
	})
	if !t.awaitStart(ctx) {
		t.leave()
		return nil, ErrBusy
	}
	return t, nil
}

func (t *permit) awaitStart(ctx context.Context) bool {
	a, s := t.admission, &t.search
	due := s.Arrival + s.Patience
	for len(s.Owner) == 0 {
		timer := time.NewTimer(due - fanout.Now())
		select {
		case start := <-s.Owner:
			timer.Stop()
			return start
		case <-ctx.Done():
			timer.Stop()
			return false
		case <-timer.C:
			a.apply(func(now admit.Time) { due = a.controller.Overdue(now, s) })
		}
	}
	return <-s.Owner
}

// work notes the search's cost so far. The Controller hears of it each time that it doubles, and at the end.
func (t *permit) work(f *fanout.Fanout) {
	if f.Heavy() && !t.heavy && !t.released {
		t.heavy = true
		t.admission.apply(func(now admit.Time) { t.admission.controller.Heavy(now, &t.search) })
	}
	cost := f.Worked()
	t.worked = cost
	if cost > 2*max(t.reported, t.search.Expected) && !t.released {
		t.reported = cost
		t.admission.apply(func(admit.Time) { t.admission.controller.Worked(&t.search, cost) })
	}
}

// progress reports how many shard requests await a reply.
func (t *permit) progress(open int) {
	if open != t.open && !t.released {
		t.open = open
		t.admission.apply(func(now admit.Time) { t.admission.controller.Progress(now, &t.search, open) })
	}
}

// mayBlock comes before a write that the client could hold up.
func (t *permit) mayBlock(large bool) {
	if !t.released && (large || t.search.Flow.Bulk) {
		t.released = true
		t.admission.apply(func(now admit.Time) {
			t.admission.controller.Worked(&t.search, t.worked)
			t.admission.controller.Blocked(now, &t.search)
		})
	}
}

func (t *permit) detach() {
	if !t.released {
		t.released = true
		t.admission.apply(func(now admit.Time) { t.admission.controller.Detach(now, &t.search) })
	}
}

func (t *permit) finish(complete bool) {
	if !t.released {
		t.released = true
		t.admission.apply(func(now admit.Time) {
			t.admission.controller.Worked(&t.search, t.worked)
			t.admission.controller.Finish(now, &t.search, complete)
		})
	}
}

func (t *permit) turnedDown() {
	t.admission.apply(func(now admit.Time) { t.admission.controller.TurnedDown(now, &t.search) })
}

func (t *permit) leave() {
	t.admission.apply(func(now admit.Time) {
		if t.overdraws {
			t.admission.overdrawing--
		}
		t.admission.controller.Leave(now, &t.search)
	})
}

// Load returns the state of admission.
func (s *Service) Load() admit.Stats { return s.admission.stats() }
