package scatter

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Each reply says how much work is waiting on its node. The searches of all gateways wait
// in one queue, so a gateway learns of the others' load as well as its own.

// A node counts as busy for busyFor after it has reported a backlog of busyFrom. journal/storage/fleet-overload.md has the measurements.
const busyFrom, busyFor = 5 * time.Millisecond, 400 * time.Millisecond

// It matters that a caller is heavy only on a node with a backlog of heavyFrom.
const heavyFrom = 20 * time.Millisecond

// No report counts for more than maxBacklog. Its work may be cancelled, and no newer report comes while all are refused.
const maxBacklog = time.Second

// backlog is what a node has reported lately.
type backlog struct {
	// gone is when each element of the last report will have been worked off. light is the same for msg.Load's Light.
	gone, light [msg.Tiers]atomic.Int64
	// sentGone is the same for the requests that have been sent since.
	sentGone                           atomic.Int64
	busyUntil, slowUntil, excusedUntil atomic.Int64
	// votes are as in judgePace.
	votes atomic.Int32
	// refusing is set from a refusal until the next answer. Such a node is idle, and of no use.
	refusing atomic.Bool
	// spare is as in the last msg.Load.
	spare    atomic.Bool
	pressure pressure
	crowding crowding
}

func (b *backlog) observeLight(report msg.Backlog, now Time) {
	for i, d := range report {
		b.light[i].Store(int64(now + min(d, maxBacklog)))
	}
}

// lightLeft is left, for the search of a light caller.
func (b *backlog) lightLeft(tier msg.Tier, now Time) time.Duration {
	return max(Time(b.light[tier].Load())-now, 0)
}

func (b *backlog) observe(report msg.Backlog, now Time) {
	for i, d := range report {
		b.gone[i].Store(int64(now + min(d, maxBacklog)))
	}
	b.sentGone.Store(0)
	b.pressure.observe(min(report[0], maxBacklog), now)
	if report[0] >= busyFrom || report[msg.Tiers-1] >= msg.TierCosts[0] {
		b.busyUntil.Store(int64(now + busyFor))
	}
}

// add counts a request that has just been sent, until the next report. Otherwise all of a group's shards would move to
// one replica at once. A cheap request to a node that is not busy is left out, so that it moves nothing off a warm replica.
func (b *backlog) add(expected time.Duration, now Time) {
	if msg.TierOf(expected) == 0 && !b.busy(now) {
		return
	}
	b.sentGone.Store(int64(now + min(b.sent(now)+expected, maxBacklog)))
}

func (b *backlog) sent(now Time) time.Duration { return max(Time(b.sentGone.Load())-now, 0) }

// left returns an element of the last report, less the time since, as if no more work had come.
func (b *backlog) left(tier msg.Tier, now Time) time.Duration {
	return max(Time(b.gone[tier].Load())-now, 0)
}

// at returns the backlog that a cheap search would meet.
func (b *backlog) at(now Time) time.Duration { return b.left(0, now) }

func (b *backlog) busy(now Time) bool { return now < Time(b.busyUntil.Load()) }

func (b *backlog) excused(now Time) bool { return now < Time(b.excusedUntil.Load()) }

// Expect says how long the search is likely to hold a worker, on each shard.
func (s *Scatter) Expect(cost time.Duration) { s.expected = cost }

// Expected returns what Expect was given.
func (s *Scatter) Expected() time.Duration { return s.expected }

// Charge says who is charged for the search, and how it was admitted. Both are as in msg.Ask.
func (s *Scatter) Charge(caller uint32, light bool) { s.caller, s.light = caller, light && caller != 0 }

// Charged returns what Charge was given.
func (s *Scatter) Charged() (caller uint32, light bool) { return s.caller, s.light }

// Heavy reports whether a node with a queue has said that the search's caller is heavy. One is
// enough, since the caller's work is in no Light backlog there, and the slowest group may be the only one with a queue.
func (s *Scatter) Heavy() bool { return s.heavy }

// passesQueue reports whether the search's requests go ahead of all but a little of a node's backlog.
func (s *Scatter) passesQueue(on *Node, now Time) bool {
	return s.light && !s.heavy && on.backlog.lightLeft(0, now) < busyFrom
}

// extraWait adds to a node's Cost the requests on their way to it, and the work that only a costly search waits for.
// A costly search counts a quarter of that, since it loses more by leaving the replica whose caches are warm.
func (s *Scatter) extraWait(node *Node, now Time) time.Duration {
	b, tier := &node.backlog, msg.TierOf(s.expected)
	if tier == 0 {
		return b.sent(now)
	}
	return (b.sent(now) + b.left(tier, now) - b.at(now)) / 4
}

// refusable reports whether a node may turn down a request that is sent now. Later, a search has cost too much to be refused.
// A node that SlowestBacklog has excused may not.
func (s *Scatter) refusable(sh *shard, node *Node, now Time) bool {
	if node.backlog.excused(now) || sh.insists {
		return false
	}
	return s.expected > 0 && sh.rounds == 1 && now-s.began < s.config.Budget.Timeout/8
}

// Full is Refused, by a node that has no time for a refusable request.
func (s *Scatter) Full(id line.ShardID, serial uint32, reason string, now Time) {
	sh, a := s.running(id, serial)
	if a == nil {
		return
	}
	s.finish(sh, a, Failed, reason, now)
	sh.trouble = a.node.Name + ": " + reason
	if sh.inFlight() > 0 {
		return
	}
	switch other := s.choose(sh, false, now); {
	case other != nil && !other.Silent(now):
		s.launch(sh, other, now)
	case s.mayInsist(sh, now):
		sh.insists = true
		s.insisting++
		s.startOver(sh)
		s.failOver(sh, now)
	default:
		s.noRoom = true
		sh.retryAt = now + retry.Max // in case the driver goes on
	}
}

// mayInsist reports whether a cheap search should wait in the queue of a shard that has turned it down. It should if that
// queue is a passing one, and one of few: to refuse the search then would waste all the other shards' work.
func (s *Scatter) mayInsist(sh *shard, now Time) bool {
	const passingBelow = 120 * time.Millisecond
	return msg.TierOf(s.expected) == 0 && s.insisting < maxFaulty(len(s.shards)) && usualShardBacklog(s.config.Replicas(sh.id), now) < passingBelow
}

// NoRoom reports whether some shard has no replica with the time for the search, which should then be refused whole.
func (s *Scatter) NoRoom() bool { return s.noRoom }

// Load notes the load in a reply of any kind. Call it before the reply's own method.
func (s *Scatter) Load(id line.ShardID, serial uint32, load msg.Load, now Time) {
	sh, a := s.running(id, serial)
	if a == nil {
		return
	}
	if s.caller == 0 {
		load.Light = load.Backlog
	}
	a.node.backlog.observe(load.Backlog, now)
	a.node.backlog.observeLight(load.Light, now)
	a.node.backlog.spare.Store(load.Spare)
	s.spareTime.observe(&load)
	s.heavy = s.heavy || load.Heavy && load.Backlog[0] >= heavyFrom
	if load.Crowd > 0 {
		a.node.backlog.crowding.observe(min(load.Crowd, maxBacklog), now)
	}
	if load.Slow {
		a.node.backlog.slowUntil.Store(int64(now + slowPaceFor))
	}
	if load.Warming {
		a.node.coldUntil.Store(int64(now + avoidForWarming))
	}
	if load.Worked > sh.worked {
		s.worked += load.Worked - sh.worked
		sh.worked = load.Worked
	}
}

// Worked returns how long the search has held the nodes' workers so far, for the mean shard.
func (s *Scatter) Worked() time.Duration { return s.worked / time.Duration(max(len(s.shards), 1)) }

// wouldQueueAgain reports whether another attempt would only repeat the round's work, behind another
// queue. A costly search waits longest just when nodes are busy, and racing it then makes them busier.
func (sh *shard) wouldQueueAgain(on *Node, now Time) bool {
	return sh.working && on.backlog.busy(now) && !sh.silent(silentAfter, now)
}

// otherReplicaSpeaks reports whether one of a shard's replicas has been heard within a time. If the awaited
// ones have not, they are gone, as when a zone is cut off. Overload would have slowed them all alike.
func (s *Scatter) otherReplicaSpeaks(sh *shard, within time.Duration, now Time) bool {
	return slices.ContainsFunc(s.config.Replicas(sh.id), func(n *Node) bool { return now-Time(n.heardAt.Load()) < within/2 })
}
