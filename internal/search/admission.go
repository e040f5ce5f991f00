package search

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/fanout"
	"github.com/shardlight/shardlight/internal/scatter"
	"github.com/shardlight/shardlight/internal/sleep"
)

const (
	// Seats limit the searches that load the cluster at once. Their number grows
	// while searches are quick, and shrinks when they crowd each other out.
	minSeats, firstSeats, maxSeats = 4, 32, 128
	// crowdedAfter is the running time, with every seat taken, that counts as crowding.
	crowdedAfter = 250 * time.Millisecond
	// seatTime is when a search that has little left to ask gives up its seat.
	seatTime = 100 * time.Millisecond
	// longSeatTime is when any search does, so that a few long ones cannot shut
	// out the rest. By then the nodes make it yield.
	longSeatTime = 2 * crowdedAfter
	// A seated search that takes this long to start shows that the gateway's own processors
	// are the limit. More than starvedSeats then only make every step of each late.
	starvedAfter, starvedSeats = 5 * time.Millisecond, 16
	// backlogAfter is the wait from which a caller's newest search goes first:
	// the older ones would be served with little of their time left.
	backlogAfter = 100 * time.Millisecond
	maxWaiting   = 4096
	maxBroad     = 128
	// A caller with this many requests unserved is a program that asks again at
	// once. Its refusals are held back, or they would take the time of its answers.
	pushyFrom = 256
)

// admission decides which searches run, and holds the pool of memory. Searches
// are admitted whole, since shedding shard by shard makes every result partial.
//
// Broad searches share three fifths of the pool, so narrow ones always find room.
type admission struct {
	total, broadTotal int64
	used, broadUsed   atomic.Int64
	broad             atomic.Int64 // tickets
	queued            atomic.Int64 // len(waiting)

	mu         sync.Mutex
	seats      float64
	seated     int
	shrunk     scatter.Time
	broadLeast int64
	callers    map[string]int // tickets held
	unserved   map[string]int // requests that wait, for a seat or for their refusal
	pace       pace
	waiting    []*ticket // oldest first
	single     []*ticket // the last few admitted, whose partners may yet come
}

func newAdmission(memoryBytes int) *admission {
	return &admission{total: int64(memoryBytes), broadTotal: int64(memoryBytes) / 5 * 3, seats: firstSeats, callers: map[string]int{}, unserved: map[string]int{}}
}

// enter waits for a ticket, which the caller must leave.
func (a *admission) enter(ctx context.Context, from origin, leastBytes int, broad bool, budget scatter.Budget) (*ticket, error) {
	t := &ticket{pool: a, origin: from, least: int64(leastBytes), broad: broad, arrival: budget.Arrival, ready: make(chan struct{})}
	a.mu.Lock()
	if len(a.waiting) == maxWaiting {
		a.mu.Unlock()
		return nil, ErrBusy
	}
	if a.followsPartner(t) && a.fits(t) {
		a.seat(t, fanout.Now())
	} else {
		a.waiting = append(a.waiting, t)
		a.dispatch()
	}
	if t.seated {
		a.mu.Unlock()
		return t, nil
	}
	a.unserved[t.caller]++
	a.mu.Unlock()
	defer a.served(t.caller)

	admitted, pushy := a.await(ctx, t, budget.Admit())
	if admitted {
		return t, nil
	}
	if pushy {
		sleep.For(ctx, min(budget.Arrival+3*(budget.Admit()-budget.Arrival), budget.Stop())-fanout.Now())
	}
	return nil, ErrBusy
}

func (a *admission) served(caller string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unserved[caller]--; a.unserved[caller] == 0 {
		delete(a.unserved, caller)
	}
}

// await ends with t seated, or out of the queue.
func (a *admission) await(ctx context.Context, t *ticket, until scatter.Time) (admitted, pushy bool) {
	timer := time.NewTimer(until - fanout.Now())
	defer timer.Stop()
	select {
	case <-t.ready:
	case <-timer.C:
	case <-ctx.Done():
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !t.seated {
		a.unqueue(slices.Index(a.waiting, t))
	}
	return t.seated, a.unserved[t.caller] >= pushyFrom
}

func (a *admission) unqueue(i int) {
	a.waiting = slices.Delete(a.waiting, i, i+1)
	a.queued.Store(int64(len(a.waiting)))
}

// dispatch admits as many waiting searches as there is room for.
func (a *admission) dispatch() {
	a.queued.Store(int64(len(a.waiting)))
	for len(a.waiting) > 0 && a.seated < int(a.seats) {
		now := fanout.Now()
		i := a.pick(now)
		if i < 0 {
			return
		}
		t := a.waiting[i]
		a.unqueue(i)
		a.seat(t, now)
		a.seatPartner(t, now)
	}
}

func (a *admission) seat(t *ticket, now scatter.Time) {
	a.seated++
	a.callers[t.caller]++
	if t.broad {
		a.broad.Add(1)
		a.broadLeast += t.least
	}
	t.charge(t.least)
	t.seated, t.admitted = true, now
	close(t.ready)
}

// pick returns the next search to admit, or -1. The caller with the fewest
// running goes first, and then a narrow search before a broad one.
func (a *admission) pick(now scatter.Time) (best int) {
	best, least := -1, 0
	backlog := now-a.waiting[0].arrival > backlogAfter
	caller, running := "", a.callers[""]
	for i, t := range a.waiting {
		if t.caller != caller { // a long queue is mostly one caller's
			caller, running = t.caller, a.callers[t.caller]
		}
		rank := 2 * running
		if t.broad {
			rank++
		}
		if (best < 0 || rank < least || rank == least && backlog) && a.fits(t) {
			best, least = i, rank
		}
	}
	return best
}

func (a *admission) fits(t *ticket) bool {
	if len(a.callers) == 0 {
		return true // however small the pool, one search runs
	}
	if a.used.Load()+t.least > a.total {
		return false
	}
	if !t.broad {
		return true
	}
	// Running broad searches shrink to make room, down to their least. The last
	// quarter is kept for callers who have nothing running.
	room, places := a.broadTotal, int64(maxBroad)
	if a.callers[t.caller] > 0 {
		room, places = room/4*3, places/4*3
	}
	return a.broadLeast+t.least <= room && a.broad.Load() < places
}

// started changes the number of seats after a seated search has had its turn.
func (a *admission) started(after time.Duration) {
	if after > starvedAfter {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.seats = max(a.seats-0.5, min(a.seats, starvedSeats))
	}
}

// adapt changes the number of seats after a search that held one to its end.
func (a *admission) adapt(ran time.Duration, now scatter.Time) {
	switch {
	case a.seated < int(a.seats): // the seats were not the limit
		if ran < crowdedAfter && a.seats < firstSeats {
			a.seats++
		}
	case ran < crowdedAfter:
		a.seats = min(a.seats+1/a.seats, maxSeats)
	case now-a.shrunk > crowdedAfter:
		a.seats, a.shrunk = max(a.seats*min(max(float64(crowdedAfter)/float64(ran), 0.5), 0.9), minSeats), now
	}
}
