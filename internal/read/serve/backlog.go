package serve

import (
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// backlog is the work that is waiting, and the longest wait for a first turn, which shows what else slows the node.
func (q *queue) backlog() (backlog msg.Backlog) {
	for tier := range msg.Tiers {
		backlog[tier] = time.Duration(q.aheadNanos[tier].Load() + q.waitedNanos.Load())
	}
	return backlog
}

// full reports whether a new search would wait for so much work that it might not end in time. Gateways keep
// the backlog well below that. But each goes by reports that are a little old, so several may take the same room.
func (q *queue) full(ask *msg.Ask) bool {
	const leastLimit = 400 * time.Millisecond
	tier, limit := msg.TierOf(ask.Expected), max(ask.Budget/4, leastLimit)
	if tier > 0 { // Cheap searches that have yet to come will go first too.
		limit = limit * 2 / 3
	}
	return ask.Refusable && time.Duration(q.aheadNanos[tier].Load()) > limit
}

// estimateBacklog brings the backlog up to date, and returns it. Costs have a long tail, so what is left of a search is taken
// to be all that was expected, or as much again as it has had. The costliest is left out with all its shards, since one search is no queue.
func (q *queue) estimateBacklog(now time.Time) msg.Backlog {
	// overrun is the work of searches that cost more than their tier allows for.
	var sum, most, overrun msg.Backlog
	var waited time.Duration
	if q.bySearch == nil {
		q.bySearch = map[sessionID]msg.Backlog{}
	}
	defer clear(q.bySearch)
	for i := range q.tasks {
		if !q.tasks[i].promised() {
			continue
		}
		s := q.tasks[i].session
		if s.opening {
			waited = max(waited, now.Sub(s.queued))
		}
		worked, admitted := s.worked(), msg.TierOf(s.expected)
		own := q.bySearch[s.searchID()]
		left := max(q.pace.scale(s.expected), worked)
		for tier := range msg.Tiers {
			if tier < admitted && s.bulk.Load() { // It goes after these from the start.
				continue
			}
			cost := msg.TierCosts[tier]
			ahead := max(min(left, cost-worked), 0)
			own[tier] += ahead
			sum[tier], most[tier] = sum[tier]+ahead, max(most[tier], own[tier])
			if tier >= admitted {
				overrun[tier] += min(left, 2*cost) - ahead
			}
		}
		if s.request != nil {
			q.bySearch[s.searchID()] = own
		}
	}
	permits := time.Duration(max(q.permits, 1))
	for tier := range msg.Tiers {
		ahead := (sum[tier] - most[tier]) / permits
		if ahead >= standingFrom { // Only then do overruns take turns from the others.
			ahead += overrun[tier] / permits
		}
		q.aheadNanos[tier].Store(int64(ahead))
	}
	q.waitedNanos.Store(int64(waited))
	return q.backlog()
}

// searchID is the ID of a session that has a request, without its shard.
func (s *session) searchID() sessionID {
	if s.request == nil {
		return sessionID{}
	}
	return sessionID{conn: s.request.id.conn, search: s.request.id.search}
}

// promised reports whether admission has to leave time for the task. Streams and the very costliest searches take what is left.
func (t *task) promised() bool {
	s := t.session
	return t.help == nil && !s.broad && !s.unwanted.Load() && s.worked() < msg.TierCosts[msg.Tiers-1]
}

// pace is how this node's work compares with what gateways expect of the mean node, over the last few dozen searches.
type pace struct{ ratios, samples float64 }

// observe takes a search that has just been answered.
func (p *pace) observe(s *session) {
	const kept, maxRatio = 1 - 1.0/32, 16
	if s.expected > 0 {
		p.ratios = p.ratios*kept + min(float64(s.worked())/float64(s.expected), maxRatio)
		p.samples = p.samples*kept + 1
	}
}

func (p *pace) scale(expected time.Duration) time.Duration {
	return time.Duration(float64(expected) * (p.ratios + 1) / (p.samples + 1))
}
