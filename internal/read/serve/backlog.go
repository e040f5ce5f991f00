package serve

import (
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// waiting is the work that a new search would find ahead of it. It may be read without the workers' mutex.
type waiting struct {
	workNanos [msg.Tiers]atomic.Int64
	// waitedNanos is the longest wait for a first turn.
	waitedNanos atomic.Int64
}

// backlog is the work that is waiting, or the longest wait for a first turn if that is more. The wait shows what else slows the node.
func (w *waiting) backlog() (backlog msg.Backlog) {
	for tier := range msg.Tiers {
		backlog[tier] = time.Duration(max(w.workNanos[tier].Load(), w.waitedNanos.Load()))
	}
	return backlog
}

// waitingSum adds up a waiting.
type waitingSum struct {
	work, costliest msg.Backlog
	waited          time.Duration
}

// add takes a task's work, and that of its search on all shards so far.
func (s *waitingSum) add(tier msg.Tier, work, ofSearch time.Duration) {
	s.work[tier], s.costliest[tier] = s.work[tier]+work, max(s.costliest[tier], ofSearch)
}

func (w *waiting) set(s *waitingSum, permits time.Duration) {
	for tier := range msg.Tiers {
		w.workNanos[tier].Store(int64((s.work[tier] - s.costliest[tier]) / permits))
	}
	w.waitedNanos.Store(int64(s.waited))
}

// aheadOf returns what a new search waits for, by how it was admitted.
func (q *queue) aheadOf(light bool) *waiting {
	if light {
		return &q.light
	}
	return &q.all
}

// load returns what a reply tells of the queue, for a search that has worked for so long. Its caller may be nil.
func (q *queue) load(ask *msg.Ask, of *caller, worked time.Duration) msg.Load {
	load := msg.Load{Worked: worked, Slow: q.pace.slow.Load(), Backlog: q.all.backlog(), Crowd: time.Duration(q.crowdNanos.Load())}
	if ask.Caller != 0 {
		load.Light, load.Heavy = q.light.backlog(), of.isHeavy()
	}
	return load
}

// A node has no time to spare from a backlog of spareBacklog.
const spareBacklog = 4 * time.Millisecond

// hasSpareTime is as in msg.Load.
func (s *Server) hasSpareTime() bool {
	return s.config.Spare != nil && s.config.Spare() && s.workers.queue.all.backlog()[0] < spareBacklog
}

// full reports whether a new search would wait for so much work that it might not end in time. Gateways keep
// the backlog well below that. But each goes by reports that are a little old, so several may take the same room.
func (q *queue) full(ask *msg.Ask) bool {
	const leastLimit = 400 * time.Millisecond
	tier, limit := msg.TierOf(ask.Expected), max(ask.Budget/4, leastLimit)
	if tier > 0 { // Cheap searches that have yet to come will go first too.
		limit = limit * 2 / 3
	} else {
		limit = limit * 3 / 4
	}
	// A long wait with little work behind it was only a pause of the process.
	waiting := q.aheadOf(ask.Light)
	ahead, waited := waiting.workNanos[tier].Load(), waiting.waitedNanos.Load()
	return ask.Refusable && time.Duration(max(ahead, min(waited, 3*ahead))) > limit
}

// estimateBacklog brings the backlog up to date. Costs have a long tail, so what is left of a search is taken
// to be all that was expected, or as much again as it has had. The costliest is left out with all its shards, since one search is no queue.
func (q *queue) estimateBacklog(now time.Time) {
	var all, light waitingSum
	if q.bySearch == nil {
		q.bySearch = map[sessionID]msg.Backlog{}
	}
	defer clear(q.bySearch)
	for i := range q.tasks {
		if !q.tasks[i].promised() {
			continue
		}
		s := q.tasks[i].session
		q.pace.judge(s, false)
		if s.longOnNode() { // Its other shards need no first turn to show that.
			s.bulk.Store(true)
			s.opening = s.opening && s.worked() > 0
		}
		heavy := s.heavy()
		if s.opening {
			waited := now.Sub(s.queued)
			all.waited = max(all.waited, waited)
			if !heavy {
				light.waited = max(light.waited, waited)
			}
		}
		worked, admitted := s.worked(), s.tier()
		own := q.bySearch[s.searchID()]
		left := max(q.pace.scale(s.expected), worked)
		for tier := range msg.Tiers {
			if tier < admitted && s.bulk.Load() { // It goes after these from the start.
				continue
			}
			ahead := max(min(left, msg.TierCosts[tier]-worked), 0)
			own[tier] += ahead
			all.add(tier, ahead, own[tier])
			if !heavy {
				light.add(tier, ahead, own[tier])
			}
		}
		if s.request != nil {
			q.bySearch[s.searchID()] = own
		}
	}
	permits := time.Duration(max(q.permits, 1))
	q.all.set(&all, permits)
	q.light.set(&light, permits)
	q.crowdNanos.Store(int64(q.crowd(all.work[msg.Tiers-1], permits)))
}

// crowd is as in msg.Load, given all the work in bySearch. One or two searches are no crowd, however many shards they wait on.
func (q *queue) crowd(sum, permits time.Duration) time.Duration {
	least := msg.TierCosts[0] * permits
	if sum < least {
		return 0
	}
	var first, second time.Duration
	for _, own := range q.bySearch {
		work := own[msg.Tiers-1]
		first, second = max(first, work), max(second, min(first, work))
	}
	if rest := sum - first - second; rest >= least {
		return rest / permits
	}
	return 0
}

// searchID is the ID of a session that has a request, without its shard.
func (s *session) searchID() sessionID {
	if s.request == nil {
		return sessionID{}
	}
	return sessionID{conn: s.request.id.conn, search: s.request.id.search}
}

// tier is the one that the search was admitted to, until it has cost four times what that allows for, or is long.
func (s *session) tier() msg.Tier {
	tier := msg.TierOf(s.expected)
	if tier < msg.Tiers-1 && s.worked() > 4*msg.TierCosts[tier] || tier == 0 && s.longOnNode() {
		tier++
	}
	return tier
}

// promised reports whether admission has to leave time for the task. Streams and the very costliest searches take what is left.
func (t *task) promised() bool {
	s := t.session
	return t.help == nil && s.expected > 0 && !s.unwanted.Load() && s.worked() < msg.TierCosts[msg.Tiers-1]
}

// pace is how this node's work compares with what gateways expect of the mean node, over the last few dozen searches.
type pace struct {
	ratios, samples float64
	// overShare is the share of the last searches that took several times what was expected.
	overShare float64
	// slow is as in msg.Load, and may be read without the workers' mutex.
	slow atomic.Bool
}

// observe takes a search that has just been answered.
func (p *pace) observe(s *session) {
	const kept, maxRatio = 1 - 1.0/64, 16
	if s.expected == 0 {
		return
	}
	ratio := float64(s.worked()) / float64(s.expected)
	p.ratios, p.samples = p.ratios*kept+min(ratio, maxRatio), p.samples*kept+1
	p.judge(s, true)
}

// judge counts each search once: as soon as it has taken several times what was expected, or else when it ends.
// To wait for every end would be slow, and on an overloaded node only the cheapest searches reach theirs.
func (p *pace) judge(s *session, ended bool) {
	const overRatio, weight, slowFrom = 3, 0.1, 0.6
	over := s.worked() > overRatio*s.expected
	if s.judged || !over && !ended {
		return
	}
	s.judged = true
	p.overShare *= 1 - weight
	if over {
		p.overShare += weight
	}
	p.slow.Store(p.overShare > slowFrom)
}

func (p *pace) scale(expected time.Duration) time.Duration {
	return time.Duration(float64(expected) * (p.ratios + 1) / (p.samples + 1))
}
