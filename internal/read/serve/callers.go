package serve

import (
	"math"
	"sync/atomic"
	"time"
)

// A node hears every search of its shards, by whichever gateway, so it is the one place that knows what each caller costs.
// A caller is heavy while it has lately had over half as much work as the typical caller, where each caller counts by
// its work. Work that is still waiting counts too, so a flood shows at once. The others are light, and go first. journal/searching/fair-callers.md has the measurements.
//
//	the callers' shares of the work    the typical share    heavy
//	100%                               100%                 that one
//	90%, 10%                           82%                  the first
//	60%, 40%                           52%                  both
//	50 of 2%, and one of 0.5%          2%                   the 50

const (
	// Work is forgotten over about workRemembered, and the callers are judged again every judgeEvery.
	workRemembered, judgeEvery = 500 * time.Millisecond, 4 * time.Millisecond
	// Waiting work counts waitingCounts times.
	waitingCounts = 2
	// A caller with under leastHeavyWork is light among any others. Otherwise a search or two would put an engineer behind all the rest.
	leastHeavyWork = 64 * time.Millisecond
	// A caller is dropped once it has been away for forgetAfter. Past maxCallers, newcomers share one account.
	forgetAfter, maxCallers = 4 * workRemembered, 4096
)

// caller is the account of one msg.Ask's Caller.
type caller struct {
	// newNanos is the work since the caller was last judged.
	newNanos atomic.Int64
	heavy    atomic.Bool
	// The workers' mutex guards these. workNanos fades with time.
	workNanos float64
	// waiting is the work that is likely left of its searches, but for the costliest, since one
	// search is no flood. The queue adds them up just before the caller is judged.
	waiting, costliest time.Duration
	seen               time.Time
	id                 uint32
}

// isHeavy is false of nil, which is the caller of a request that names none.
func (c *caller) isHeavy() bool { return c != nil && c.heavy.Load() }

func (c *caller) addWaiting(work time.Duration) {
	c.waiting, c.costliest = c.waiting+min(work, c.costliest), max(work, c.costliest)
}

func (c *caller) demand() float64 { return c.workNanos + waitingCounts*float64(c.waiting) }

// callers divides a node's callers into heavy and light ones. It reads no clock.
type callers struct {
	byID   map[uint32]*caller
	all    []*caller
	judged time.Time
}

// get returns an account, and keeps it for a while. It returns nil for 0.
func (cs *callers) get(id uint32, now time.Time) *caller {
	if id == 0 {
		return nil
	}
	if len(cs.all) >= maxCallers && cs.byID[id] == nil {
		id = 0
	}
	c := cs.byID[id]
	if c == nil {
		if cs.byID == nil {
			cs.byID = map[uint32]*caller{}
		}
		c = &caller{id: id}
		cs.byID[id], cs.all = c, append(cs.all, c)
	}
	c.seen = now
	return c
}

func (cs *callers) due(now time.Time) bool {
	return len(cs.all) > 0 && now.Sub(cs.judged) >= judgeEvery
}

// judge brings every caller's verdict up to date, and takes away their waiting work.
func (cs *callers) judge(now time.Time) {
	kept := math.Exp(-float64(now.Sub(cs.judged)) / float64(workRemembered))
	cs.judged = now
	var sum, squares float64
	present := cs.all[:0]
	for _, c := range cs.all {
		work := c.newNanos.Swap(0)
		if work > 0 || c.costliest > 0 {
			c.seen = now
		} else if now.Sub(c.seen) > forgetAfter {
			delete(cs.byID, c.id)
			continue
		}
		c.workNanos = c.workNanos*kept + float64(work)
		demand := c.demand()
		sum, squares = sum+demand, squares+demand*demand
		present = append(present, c)
	}
	clear(cs.all[len(present):])
	cs.all = present
	limit := max(squares/max(sum, 1)/2, float64(leastHeavyWork))
	for _, c := range cs.all {
		c.heavy.Store(c.demand() > limit)
		c.waiting, c.costliest = 0, 0
	}
}
