package search

import (
	"context"
	"math/rand/v2"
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
	maxWaiting                 = 4096
	maxBroad                   = 128
)

// admission decides which searches run, and holds the pool of memory. Searches
// are admitted whole, since shedding shard by shard makes every result partial.
//
// Broad searches share three fifths of the pool, so narrow ones always find room.
type admission struct {
	total, broadTotal int64
	used, broadUsed   atomic.Int64
	broad             atomic.Int64 // tickets
	queued            atomic.Int64 // searches that wait for a seat

	mu         sync.Mutex
	seats      float64
	seated     int
	shrunk     scatter.Time
	broadLeast int64
	tickets    int
	callers    callers
	pace       pace
	single     []*ticket // the last few admitted, whose partners may yet come
}

func newAdmission(memoryBytes int) *admission {
	return &admission{total: int64(memoryBytes), broadTotal: int64(memoryBytes) / 5 * 3, seats: firstSeats, callers: callers{byName: map[string]*caller{}}}
}

// enter waits for a ticket, which the caller must leave.
func (a *admission) enter(ctx context.Context, from origin, leastBytes int, broad bool, budget scatter.Budget) (*ticket, error) {
	t := &ticket{pool: a, origin: from, least: int64(leastBytes), broad: broad, arrival: budget.Arrival, ready: make(chan struct{})}
	a.mu.Lock()
	t.from = a.callers.get(from.caller)
	if queued := a.queued.Load(); queued >= maxWaiting || queued >= maxWaiting/4*3 && t.from.pushy() {
		a.callers.tidy(t.from)
		a.mu.Unlock()
		return nil, ErrBusy
	}
	if a.followsPartner(t) && a.fits(t) {
		a.seat(t, fanout.Now())
	} else {
		a.callers.queue(t)
		a.queued.Add(1)
		a.dispatch()
	}
	if t.seated {
		a.mu.Unlock()
		return t, nil
	}
	t.from.unserved++
	pushy := t.from.pushy()
	a.mu.Unlock()
	defer a.served(t.from)

	patience := budget.Admit() - budget.Arrival
	if !pushy {
		t.await(ctx, budget.Admit())
		a.mu.Lock()
		pushy = t.from.pushy()
		a.mu.Unlock()
	}
	if pushy {
		t.await(ctx, budget.Admit()+patience)
	}
	if a.settle(t) {
		return t, nil
	}
	if pushy { // for a time that varies, or a crowd that came together would keep coming together
		sleep.For(ctx, min(budget.Admit()+2*patience-rand.N(patience/2+1), budget.Stop())-fanout.Now())
	}
	return nil, ErrBusy
}

func (a *admission) served(c *caller) {
	a.mu.Lock()
	defer a.mu.Unlock()
	c.unserved--
	a.callers.tidy(c)
}

// await waits for a seat, until the given time.
func (t *ticket) await(ctx context.Context, until scatter.Time) {
	timer := time.NewTimer(until - fanout.Now())
	defer timer.Stop()
	select {
	case <-t.ready:
	case <-timer.C:
	case <-ctx.Done():
	}
}

// settle ends with t seated, or out of the queue.
func (a *admission) settle(t *ticket) (admitted bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !t.seated {
		a.unqueue(t)
	}
	return t.seated
}

func (a *admission) unqueue(t *ticket) {
	a.callers.unqueue(t)
	a.queued.Add(-1)
}

// dispatch admits as many waiting searches as there is room for.
func (a *admission) dispatch() {
	for a.queued.Load() > 0 && a.seated < int(a.seats) {
		now := fanout.Now()
		t := a.callers.pick(now, a.fits)
		if t == nil {
			return
		}
		a.unqueue(t)
		a.seat(t, now)
		a.seatPartner(t, now)
	}
}

func (a *admission) seat(t *ticket, now scatter.Time) {
	a.seated++
	a.tickets++
	t.from.tickets++
	if t.broad {
		a.broad.Add(1)
		a.broadLeast += t.least
	}
	t.charge(t.least)
	t.seated, t.admitted = true, now
	close(t.ready)
}

func (a *admission) fits(t *ticket) bool {
	if a.tickets == 0 {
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
	if t.from.tickets > 0 {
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
