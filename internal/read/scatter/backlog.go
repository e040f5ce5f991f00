package scatter

import (
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Each reply says how much work is waiting on its node. The searches of all gateways wait
// in one queue, so a gateway learns of the others' load as well as its own.

// journal/fleet-overload.md has the measurements behind these.
const (
	// congestedFrom is the backlog from which a node has more work than it can do.
	congestedFrom = 80 * time.Millisecond
	// A node counts as busy for busyFor after it has reported a backlog of busyFrom.
	busyFrom, busyFor = 5 * time.Millisecond, 400 * time.Millisecond
)

// backlog is what a node has reported lately.
type backlog struct{ gone, busyUntil atomic.Int64 }

func (b *backlog) observe(d time.Duration, now Time) {
	b.gone.Store(int64(now + d))
	if d >= busyFrom {
		b.busyUntil.Store(int64(now + busyFor))
	}
}

// at returns the last report, less the time since, as if no more work had come.
func (b *backlog) at(now Time) time.Duration { return max(Time(b.gone.Load())-now, 0) }

func (b *backlog) busy(now Time) bool { return now < Time(b.busyUntil.Load()) }

// Backlog notes the backlog in a reply of any kind. Call it before the reply's own method.
func (s *Scatter) Backlog(id line.ShardID, serial uint32, d time.Duration, now Time) {
	sh, a := s.running(id, serial)
	if a == nil {
		return
	}
	a.node.backlog.observe(d, now)
	if d >= congestedFrom && !sh.congested {
		sh.congested = true
		s.congested++
	}
}

// Congested reports whether the search has met long queues on more nodes than a
// fault would explain. That takes more than one group of replicas, or most of a small cluster.
func (s *Scatter) Congested() bool {
	const group = 3
	return s.congested > min(max(group, len(s.shards)/100), len(s.shards)/2)
}

// wouldQueueAgain reports whether another attempt would only repeat the round's work, behind another
// queue. A costly search waits longest just when nodes are busy, and racing it then makes them busier.
func (sh *shard) wouldQueueAgain(on *Node, now Time) bool {
	return sh.working && on.backlog.busy(now) && !sh.silent(silentAfter, now)
}
