package placement

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Every pair gets an arbiter, so that each member can answer while the other is away. The arbiter stores nothing, so
// a new one costs only three epochs. But it can vouch only once it has polled both members, so a term changes only while both are well.

// duties is whose arbiter each node is, with the round's changes so far.
type duties struct {
	terms  []int // by node ID
	ofPair map[[2]nodeID]nodeID
	shards [][]int // by node ID: those of which it is a member
}

func pairOf(members []nodeID) [2]nodeID {
	return [2]nodeID{min(members[0], members[1]), max(members[0], members[1])}
}

func (d *duties) note(a shardmap.Arbitration) {
	if a.Stands() {
		d.terms[a.Arbiter]++
		d.ofPair[pairOf(a.Pair[:])] = a.Arbiter
	}
}

func (r *round) presentDuties() *duties {
	if r.duties == nil {
		r.duties = &duties{terms: make([]int, len(r.Nodes)), ofPair: map[[2]nodeID]nodeID{}, shards: make([][]int, len(r.Nodes))}
		for i := range r.Map.Shards {
			r.duties.note(r.Map.Shards[i].Arbitration)
			for _, n := range r.Map.Shards[i].Members {
				r.duties.shards[n] = append(r.duties.shards[n], i)
			}
		}
	}
	return r.duties
}

// arbiterFor returns the best arbiter for two of a shard's members, or 0.
func (r *round) arbiterFor(s *shardmap.Shard, pair []nodeID) (best nodeID) {
	if r.Map.ClusterVersion < shardmap.VersionArbiters || r.makesWayForFence() {
		return 0
	}
	d, failed := r.presentDuties(), r.shards[s.ID].failedArbiter
	if n := d.ofPair[pairOf(pair)]; n != 0 && n != failed && r.mayArbitrate(n, s, pair) {
		return n // It has the connections already, and one node's absence then touches few pairs.
	}
	var least [4]int
	for i := range r.Map.Nodes {
		n := &r.Map.Nodes[i]
		sharesZone := n.Zone == r.Map.Node(pair[0]).Zone || n.Zone == r.Map.Node(pair[1]).Zone
		cost := [4]int{count(n.ID == failed), count(r.avoided(n.ID)), count(sharesZone), d.terms[n.ID]}
		if (best == 0 || slices.Compare(cost[:], least[:]) < 0) && r.mayArbitrate(n.ID, s, pair) {
			best, least = n.ID, cost
		}
	}
	return best
}

// mayArbitrate reports whether a node can be a pair's arbiter. A member that restarts confirms nothing while the arbiter is away.
// So the arbiter must be a member of some shard that has neither of the pair: its absence then never stops the last shard that could take the writes.
func (r *round) mayArbitrate(n nodeID, s *shardmap.Shard, pair []nodeID) bool {
	apart := func(shard int) bool {
		other := &r.Map.Shards[shard]
		return shard < r.Map.Written() && !other.IsMember(pair[0]) && !other.IsMember(pair[1])
	}
	return r.View.usable(n) && !s.Holds(n) && !r.sharesMachine(n, pair) && slices.ContainsFunc(r.presentDuties().shards[n], apart)
}

// shrink drops a member that has failed, and gives the other two an arbiter.
func (r *round) shrink(s shardmap.Shard, drop nodeID) (shardmap.Shard, bool) {
	next, ok := s.Shrink(drop, 0, r.Reports[s.ID])
	if ok {
		next, _ = s.Shrink(drop, r.arbiterFor(&s, next.Members), r.Reports[s.ID])
		r.presentDuties().note(next.Arbitration)
	}
	return next, ok
}

// tendArbiter appoints or dismisses the arbiter of a settled pair.
func (r *round) tendArbiter(s shardmap.Shard) (shardmap.Shard, bool) {
	w, a := &r.shards[s.ID], s.Arbitration
	switch {
	case len(s.Members) != 2 || len(w.out) > 0 || r.cutOff || a.Dismissed || s.LearnerReady(r.Reports[s.ID]):
		return s, false
	case !a.Exists():
		next, ok := s.Appoint(r.arbiterFor(&s, s.Members))
		r.presentDuties().note(next.Arbitration)
		return next, ok
	case r.arbiterFailed(&s):
		w.failedArbiter = a.Arbiter
	case !r.draining(a.Arbiter) && !r.sharesMachine(a.Arbiter, s.Members) && !r.makesWayForFence():
		return s, false
	}
	return s.Dismiss()
}

// observeClearance times how long a member that is proven has been unable to register with the arbiter.
func (r *round) observeClearance(s *shardmap.Shard) {
	reports := r.Reports[s.ID]
	waits := func(n nodeID) bool { return s.Proven(n, reports) && reports[n].Synced && !reports[n].Cleared }
	if !s.Arbitration.Stands() || !slices.ContainsFunc(s.Members, waits) {
		r.shards[s.ID].cleared = r.now
	}
}

// arbiterFailed reports whether control or a member has been unable to reach the arbiter for longer than a restart takes.
func (r *round) arbiterFailed(s *shardmap.Shard) bool {
	n := s.Arbitration.Arbiter
	down := s.Arbitration.Stands() && !r.Nodes[n].Up && r.now-r.failures[n].since >= r.policy.ShrinkAfter
	return down || r.now-r.shards[s.ID].cleared >= r.policy.ShrinkAfter
}

// makesWayForFence reports whether a growth waits only for the terms to end. A member that answers alone could miss its fence.
func (r *round) makesWayForFence() bool {
	if r.fenceDue == nil {
		g := r.Map.LastGrowth()
		heard := func(s shardmap.Shard) bool { return allHeard(s, r.Reports[s.ID]) }
		r.fenceDue = new(!g.Open() && !g.Forming() && len(r.Map.Unheard())+len(r.Map.Unchecked()) == 0 && all(r.Map.Shards[:g.Before], heard))
	}
	return *r.fenceDue
}

// awayFromPair returns the member that is down while the other works, or 0. It is 0 too unless the pair's term stands.
func (r *round) awayFromPair(s *shardmap.Shard) nodeID {
	if out := r.shards[s.ID].out; s.Arbitration.Stands() && len(out) == 1 && !r.Nodes[out[0]].Up {
		return out[0]
	}
	return 0
}

// aloneInShrink reports whether one member is all that is in reach of a shrink. That stays open for the return
// of either other node, which may take long. So the member is copied meanwhile, as it would be after the commit.
func (r *round) aloneInShrink(s *shardmap.Shard) bool {
	return s.Leaving != 0 && !r.Nodes[s.Leaving].Up && r.awayFromPair(s) != 0
}
