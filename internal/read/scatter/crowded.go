package scatter

import (
	"slices"
	"sync/atomic"
	"time"
)

// A search's cost is not known until it has run, so admission lets in some that the nodes turn out to have no time for.
// Their shards are not at fault, and the same search would be whole on quieter nodes. So it is refused, as it
// would have been had its cost been known. One that is too slow by itself, or meets a fault, is answered in part.

// leastCrowdedWait is the shortest wait that shows overload. Admission allows shorter ones on purpose.
const leastCrowdedWait = 500 * time.Millisecond

// Expire is Abandon, for a search whose time has run out.
func (s *Scatter) Expire(now Time) {
	for i := range s.shards {
		if sh := &s.shards[i]; sh.open && s.crowdedOut(sh, now) {
			s.noRoom = true
		}
	}
	s.Abandon(now)
}

// crowdedOut reports whether a round that has no time left has spent much of it behind other searches.
func (s *Scatter) crowdedOut(sh *shard, now Time) bool {
	timeout := s.config.Budget.Timeout
	if s.Worked() >= timeout/2 {
		return false
	}
	return slices.ContainsFunc(sh.attempts, func(a attempt) bool {
		b := &a.node.backlog
		return a.running && !b.excused(now) && b.crowding.total(now)-a.crowdedBefore >= max(timeout/4, leastCrowdedWait)
	})
}

// crowding adds up the time for which a node has reported a msg.Load's Crowd. A report counts until its queue would be worked off.
type crowding struct{ sum, until atomic.Int64 }

func (c *crowding) observe(queue time.Duration, now Time) {
	old, until := c.until.Load(), int64(now+queue)
	if until > old && c.until.CompareAndSwap(old, until) {
		c.sum.Add(until - max(old, int64(now)))
	}
}

func (c *crowding) total(now Time) time.Duration {
	return time.Duration(c.sum.Load() - max(c.until.Load()-int64(now), 0))
}
