package scatter

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// A shard's searches go to its first replica, whose caches are warm. While that node's backlog stays longer than
// a fellow's, the fellow takes a share of them, which grows with the ratio of the two:
//
//	usual backlogs    the second replica's share    the third's
//	  1,   0,   0 ms     0                             0
//	 20,  10,  20       17%                            0
//	200, 180, 220        0                             0
//
// Searches move only towards the shorter backlog, so busy nodes never swap shards, and a group that is evenly
// overloaded moves nothing. All gateways hear the same backlogs, so they agree on the shares without talking.
// journal/searching/balance.md has the measurements.
const (
	// evenWithin is the difference in pressure that moves nothing. Each unit beyond it moves sharePerUnit of the searches.
	evenWithin, sharePerUnit = 0.25, 0.5
	// A backlog of shortBacklog is one unit of pressure, and each doubling adds about one more.
	shortBacklog = 10 * time.Millisecond
	// Pressure is an average over pressureWindow. By itself that would overshoot, so the last report has latestWeight.
	pressureWindow, latestWeight = time.Second, 0.25
)

// pressure is the logarithm of a node's usual backlog. Lost updates do no harm.
type pressure struct {
	// These hold the bits of float64s. level is the average, with the last report's extra weight.
	average, level atomic.Uint64
	sampled        atomic.Int64
}

func (p *pressure) observe(backlog time.Duration, now Time) {
	const mostWeight = 0.1 // of one report, after a gap
	age := p.age(now)
	if age == 0 {
		return // Searches pass on their replies out of order.
	}
	sample := math.Log2(1 + float64(backlog)/float64(shortBacklog))
	average := math.Float64frombits(p.average.Load())*(1-age) + sample*min(age, mostWeight)
	p.sampled.Store(int64(now))
	p.average.Store(math.Float64bits(average))
	p.level.Store(math.Float64bits(average + (sample-average)*latestWeight))
}

// age is the time since the last report, as a share of pressureWindow, from 0 to 1.
func (p *pressure) age(now Time) float64 {
	return float64(min(max(now-Time(p.sampled.Load()), 0), pressureWindow)) / float64(pressureWindow)
}

// at fades without reports, so a node that has lost all its searches gets some back.
func (p *pressure) at(now Time) float64 {
	return math.Float64frombits(p.level.Load()) * (1 - p.age(now))
}

func (p *pressure) usualBacklog(now Time) time.Duration { return backlogAt(p.at(now)) }

// averageBacklog gives the last report no extra weight, and does not fade.
func (p *pressure) averageBacklog() time.Duration {
	return backlogAt(math.Float64frombits(p.average.Load()))
}

func backlogAt(pressure float64) time.Duration {
	return time.Duration((math.Exp2(pressure) - 1) * float64(shortBacklog))
}

// nextPosition returns 0, 1/2, 1/4, 3/4 and so on. Even a few searches then divide in nearly the right shares.
func (f *Fleet) nextPosition() float64 {
	return float64(bits.Reverse32(f.searches.Add(1)-1)) / (1 << 32)
}

// ranks returns the index of the replica that this search prefers, and of the one to ask if that is down or passed over.
// The second replica's share is the lowest positions, and the third's the highest.
func (s *Scatter) ranks(sh *shard, replicas []*Node, now Time) (first, second int) {
	switch {
	case len(replicas) > 1 && movesTo(replicas[0], replicas[1], s.position, now):
		return 1, 0
	case len(replicas) > 2 && movesTo(replicas[0], replicas[2], 1-s.position, now):
		return 2, 0
	case len(replicas) < 3 || sh.inFlight() > 0: // Hedges keep to one replica.
		return 0, 1
	case s.position < 0.5+2*sharePerUnit*pressureAbove(replicas[2], replicas[1], now): // Neither is warmer, so any difference counts.
		return 0, 1
	}
	return 0, 2
}

// movesTo reports whether a position is in the share that a fellow takes from a shard's first replica.
func movesTo(first, fellow *Node, position float64, now Time) bool {
	share := sharePerUnit * (pressureAbove(first, fellow, now) - evenWithin)
	return position < min(share, 0.5) && fellow.answers(now) && !fellow.avoided(now)
}

func pressureAbove(n, other *Node, now Time) float64 {
	return n.backlog.pressure.at(now) - other.backlog.pressure.at(now)
}

// queueCost is what a node's last report adds to its cost. Most backlogs are gone before a moved search
// arrives, and all gateways would move at once. So only a sudden long one outweighs the shares.
func (n *Node) queueCost(now Time) time.Duration { return n.backlog.at(now) / 3 }

// mayBeQueued reports whether a round's wait is no more than is usual on the node that would get its hedge.
// In a busy group most rounds are later than the fleet's, and hedging them would make the group busier.
func (sh *shard) mayBeQueued(on *Node, now Time) bool {
	const margin, most = 3, 200 * time.Millisecond
	return now-sh.launched < min(margin*on.backlog.pressure.usualBacklog(now), most) && !sh.silent(silentAfter, now)
}
