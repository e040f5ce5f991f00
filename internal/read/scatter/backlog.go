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

// A node counts as busy for busyFor after it has reported a backlog of busyFrom. journal/fleet-overload.md has the measurements.
const busyFrom, busyFor = 5 * time.Millisecond, 400 * time.Millisecond

// backlog is what a node has reported lately.
type backlog struct {
	// gone is when each element of the last report will have been worked off.
	gone      [msg.Tiers]atomic.Int64
	busyUntil atomic.Int64
	// refusing is set from a refusal until the next answer. Such a node is idle, and of no use.
	refusing atomic.Bool
}

func (b *backlog) observe(report msg.Backlog, now Time) {
	for i, d := range report {
		b.gone[i].Store(int64(now + d))
	}
	if report[0] >= busyFrom || report[msg.Tiers-1] >= msg.TierCosts[0] {
		b.busyUntil.Store(int64(now + busyFor))
	}
}

// add counts a costly request that has just been sent, until the next report. Otherwise all of a node's shards would move at once.
func (b *backlog) add(expected time.Duration, now Time) {
	for tier := msg.TierOf(expected); 0 < tier && tier < msg.Tiers; tier++ {
		b.gone[tier].Store(int64(now + b.left(tier, now) + min(expected, msg.TierCosts[1])))
	}
}

// left returns an element of the last report, less the time since, as if no more work had come.
func (b *backlog) left(tier msg.Tier, now Time) time.Duration {
	return max(Time(b.gone[tier].Load())-now, 0)
}

// at returns the backlog that a cheap search would meet.
func (b *backlog) at(now Time) time.Duration { return b.left(0, now) }

func (b *backlog) busy(now Time) bool { return now < Time(b.busyUntil.Load()) }

// SlowestBacklog returns the longest of the shards' backlogs, given their replicas. A shard's is that of its least busy
// replica that answers. So one slow node limits nothing, and a lost zone counts at once. Nor does a shard that nobody answers for limit the others.
func SlowestBacklog(shards [][]*Node, now Time) (slowest msg.Backlog) {
	for _, replicas := range shards {
		var least msg.Backlog
		found := false
		for _, n := range replicas {
			if !n.up.Load() || n.backlog.refusing.Load() || n.Silent(now) {
				continue
			}
			for i := range msg.Tiers {
				if left := n.backlog.left(i, now); !found || left < least[i] {
					least[i] = left
				}
			}
			found = true
		}
		for i := range slowest {
			slowest[i] = max(slowest[i], least[i])
		}
	}
	return slowest
}

// Expect says how long the search is likely to hold a worker, on each shard.
func (s *Scatter) Expect(cost time.Duration) { s.expected = cost }

// Expected returns what Expect was given.
func (s *Scatter) Expected() time.Duration { return s.expected }

// costlyWait adds to a node's Cost the work that only a costly search waits for.
// It counts for a quarter, since such a search loses more by leaving the replica whose caches are warm.
func (s *Scatter) costlyWait(node *Node, now Time) time.Duration {
	return (node.backlog.left(msg.TierOf(s.expected), now) - node.backlog.at(now)) / 4
}

// refusable reports whether a node may turn down a request that is sent now. Later, a search has cost too much to be refused.
func (s *Scatter) refusable(sh *shard, now Time) bool {
	return s.expected > 0 && sh.rounds == 1 && now-s.began < s.config.Budget.Timeout/8
}

// Full is Refused, by a node that has no time for a refusable request. The shard moves only to a replica that is clearly less busy.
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
	tier, other := msg.TierOf(s.expected), s.choose(sh, false, now)
	if other == nil || other.Silent(now) || other.backlog.left(tier, now) > a.node.backlog.left(tier, now)*3/4 {
		s.noRoom = true
		sh.retryAt = now + retry.Max // in case the driver goes on
		return
	}
	s.launch(sh, other, now)
}

// NoRoom reports whether some shard has no replica with the time for the search, which should then be refused whole.
func (s *Scatter) NoRoom() bool { return s.noRoom }

// Load notes the load in a reply of any kind. Call it before the reply's own method.
func (s *Scatter) Load(id line.ShardID, serial uint32, load msg.Load, now Time) {
	sh, a := s.running(id, serial)
	if a == nil {
		return
	}
	a.node.backlog.observe(load.Backlog, now)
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
