package placement

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Every wait before a dropped node is replaced runs from one time: when the node failed, on the map's
// RepairClock. Nothing that happens to other nodes or to the shard moves that time. Control stores it in
// the map, so the next planner goes on from it. journal/cluster/wait-from-the-failure.md has the reasons.
//
// A node has failed once it has been out of service for ShrinkAfter. It is back once no shard lacks it,
// or once it has been in service for ReplaceAfter. So a node that crashes at each start cannot put off its replacement.

// failure is what the planner knows of one node's time out of service.
type failure struct {
	// at is when the node failed, on the repair clock, or 0.
	at time.Duration
	// stored is the FailedAt that the map last had.
	stored time.Duration
	// out says that the node is silent, or has been dropped and is unfit to be taken back.
	out bool
	// since is when out last changed, or else when the planner first saw the node.
	since time.Duration
}

// clock returns the time on the repair clock.
func (r *round) clock() time.Duration { return r.now + r.ClockAhead }

// FailedAt returns what the map should store as the node's FailedAt.
func (p *Planner) FailedAt(n shardmap.NodeID) time.Duration { return p.failures[n].at }

func (r *round) observeFailures() {
	for len(r.failures) < len(r.Nodes) {
		r.failures = append(r.failures, failure{since: r.now})
	}
	lacked := make([]bool, len(r.Nodes))
	for i := range r.Map.Shards {
		for _, n := range dropped(&r.Map.Shards[i]) {
			lacked[n] = true
		}
	}
	for _, n := range r.Map.Nodes {
		f, condition := &r.failures[n.ID], r.Nodes[n.ID]
		if n.FailedAt != f.stored {
			f.at, f.stored = n.FailedAt, n.FailedAt
		}
		f.at = min(f.at, r.clock()) // A map that was pieced together may have a time from another history.
		if out := !condition.Up || condition.Unfit && lacked[n.ID]; out != f.out {
			f.out, f.since = out, r.now
		}
		switch lasted := r.now - f.since; {
		case n.State == shardmap.Removed, !f.out && (!lacked[n.ID] || lasted >= r.policy.ReplaceAfter):
			f.at = 0
		case f.out && f.at == 0 && lasted >= r.policy.ShrinkAfter:
			f.at = r.clock()
		}
	}
}

// dropped lists the former members of a shard that is short of members.
func dropped(s *shardmap.Shard) []nodeID {
	switch {
	case len(s.Members) == shardmap.Copies:
		return nil
	case s.Leaving == 0:
		return s.Retired
	}
	return append(slices.Clone(s.Retired), s.Leaving)
}

// graceLeft returns how much of a grace period the node has left, which is 0 once that is over.
func (r *round) graceLeft(n nodeID, grace time.Duration) time.Duration {
	f := r.failures[n]
	// The node may have returned while no controller listened, so this planner must miss it too.
	unconfirmed := r.policy.ShrinkAfter
	if f.out {
		unconfirmed -= r.now - f.since
	}
	switch {
	case f.at != 0:
		return max(0, unconfirmed, f.at+grace-r.clock())
	case f.out:
		return unconfirmed + grace
	}
	return 0
}

// waitLeft returns how long a shard still waits for the nodes that it lacks, if each has that grace period.
func (r *round) waitLeft(s *shardmap.Shard, lacks []nodeID, grace time.Duration) (left time.Duration) {
	// A shard that has one copy in reach waits for a restart of the other, whatever else is down.
	if away := r.awayFromPair(s); away != 0 {
		return r.graceLeft(away, r.policy.ReplaceAfter)
	}
	// A shard that takes no writes waits for nobody. Nor does one with a member to drain, which can leave only a shard of three.
	if !s.Writable(r.Reports[s.ID]) || slices.ContainsFunc(s.Members, r.draining) {
		return 0
	}
	for _, n := range lacks {
		if !r.draining(n) && (r.Outage() || !r.passedOver(n, *s)) {
			left = max(left, r.graceLeft(n, grace))
		}
	}
	return left
}

// grace returns how long a node that has failed has to return.
func (p *Planner) grace() time.Duration {
	if p.Outage() {
		return max(p.policy.ReplaceAfter, p.policy.OutageReplaceAfter)
	}
	return p.policy.ReplaceAfter
}
