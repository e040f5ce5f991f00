package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// journal/searching/sick-machines.md has the reasons for these.
const (
	// At most one node in this many is in each kind of quarantine, so a wrong diagnosis costs few copies.
	nodesPerQuarantine = 20
	// slowQuarantineLasts is when a slow node is tried again, unless it restarts sooner. Without replicas it cannot show that it is well.
	slowQuarantineLasts = time.Hour
)

// Quarantiner decides which nodes are quarantined. It changes no shard: the Planner does that, by its usual rules.
type Quarantiner struct {
	policy  Policy
	pending map[nodeID]pendingChange
}

// pendingChange is a change of quarantine that the evidence has called for, without a break.
type pendingChange struct {
	to    shardmap.Quarantine
	since time.Duration
}

// NewQuarantiner returns one that has seen nothing yet.
func NewQuarantiner(policy Policy) *Quarantiner {
	return &Quarantiner{policy: policy, pending: map[nodeID]pendingChange{}}
}

// Plan returns the nodes whose quarantine should change now. The time is as for Planner.Plan.
func (q *Quarantiner) Plan(v View, now time.Duration) map[shardmap.NodeID]shardmap.Quarantine {
	e, changes := examine(v), map[nodeID]shardmap.Quarantine{}
	for _, n := range v.Map.Nodes {
		to, run := e.calledFor(n), v.Nodes[n.ID].Run
		if to == n.Quarantine {
			delete(q.pending, n.ID)
			continue
		}
		change, ok := q.pending[n.ID]
		if !ok || change.to != to {
			change = pendingChange{to, now}
			q.pending[n.ID] = change
		}
		restarted := n.Quarantine == shardmap.SlowSearches && run != 0 && run != n.SlowRun
		due := restarted || now-change.since >= q.wait(n.Quarantine, to)
		if due && (to == shardmap.NoQuarantine || e.quarantined[to] < e.limit) {
			changes[n.ID] = to
			e.quarantined[to]++
		}
	}
	return changes
}

func (q *Quarantiner) wait(from, to shardmap.Quarantine) time.Duration {
	switch {
	case to == shardmap.Isolated:
		return max(q.policy.ShrinkAfter, q.policy.ReplaceAfter/3)
	case to == shardmap.SlowSearches:
		return q.policy.ReplaceAfter
	case from == shardmap.Isolated:
		return q.policy.ShrinkAfter
	}
	return slowQuarantineLasts
}

// evidence is what one View says of the nodes that are up.
type evidence struct {
	View
	// isolated nodes are missed by the other members of a shard, which hear each other, and are heard by no fellow in any shard.
	isolated           []nodeID
	late, nodes, limit int
	strained           bool
	quarantined        map[shardmap.Quarantine]int
}

func examine(v View) evidence {
	e := evidence{View: v, nodes: v.Map.NodesInUse(), quarantined: map[shardmap.Quarantine]int{}}
	e.limit, e.strained = max(1, e.nodes/nodesPerQuarantine), v.strained()
	missed, heard := make([]bool, len(v.Nodes)), make([]bool, len(v.Nodes))
	for i := range v.Map.Shards {
		s := &v.Map.Shards[i]
		var gone nodeID
		answering := 0
		for _, n := range s.Members {
			switch s.PeerLiveness(n, v.Reports[i]) {
			case shardmap.Answering:
				heard[n] = true
				answering++
			case shardmap.Gone:
				gone = n
			case shardmap.Unknown:
			}
		}
		missed[gone] = missed[gone] || answering == shardmap.Copies-1 && hearEachOther(s, gone, v.Reports[i])
		missed[s.Learner] = missed[s.Learner] || answering == len(s.Members) && v.cutFrom(s.Learner, s.Members)
	}
	for _, n := range v.Map.Nodes {
		if n.State != shardmap.Removed && v.Nodes[n.ID].Up {
			e.quarantined[n.Quarantine]++
			e.late += count(v.Nodes[n.ID].Late)
			if missed[n.ID] && !heard[n.ID] {
				e.isolated = append(e.isolated, n.ID)
			}
		}
	}
	return e
}

// strained reports whether many nodes are down, or many are busy. Lateness then says little of a machine,
// and the cluster can spare neither the work that a slow node still does, nor the copies that would empty it.
func (v View) strained() bool {
	return many(v.holdersDown()) || many(v.holders(func(n nodeID) bool { return v.Nodes[n].Busy }))
}

// cutFrom reports whether a node cannot connect to any of some others, or they to it.
func (v View) cutFrom(n nodeID, others []nodeID) bool {
	return !slices.ContainsFunc(others, func(other nodeID) bool {
		return !slices.Contains(v.Nodes[n].Unreachable, other) && !slices.Contains(v.Nodes[other].Unreachable, n)
	})
}

// hearEachOther reports whether the members other than one do, whatever that one says.
func hearEachOther(s *shardmap.Shard, except nodeID, reports shardmap.Reports) bool {
	reports = maps.Clone(reports)
	delete(reports, except)
	return !slices.ContainsFunc(without(s.Members, except), func(n nodeID) bool { return s.PeerLiveness(n, reports) != shardmap.Answering })
}

// calledFor returns the quarantine that a node should be moving towards. If many nodes have one symptom, none of them is to blame.
func (e *evidence) calledFor(n shardmap.Node) shardmap.Quarantine {
	switch {
	case n.State == shardmap.Removed, n.Quarantine == shardmap.Isolated && !e.reconnected(n.ID):
		return n.Quarantine
	case slices.Contains(e.isolated, n.ID) && !many(len(e.isolated), e.nodes):
		return shardmap.Isolated
	case n.Quarantine == shardmap.NoQuarantine && e.Nodes[n.ID].Late && !e.strained && e.late <= e.limit && e.toBlame(n.ID) && e.zoneCanSpare(n):
		return shardmap.SlowSearches
	}
	return shardmap.NoQuarantine
}

// reconnected reports whether a node and every other that works have connected to each other.
func (e *evidence) reconnected(id nodeID) bool {
	return e.Nodes[id].Up && !slices.ContainsFunc(e.Map.Nodes, func(n shardmap.Node) bool {
		works := e.Nodes[n.ID].Up && n.Quarantine != shardmap.Isolated && !slices.Contains(e.isolated, n.ID)
		return works && (!slices.Contains(e.Nodes[n.ID].Reaches, id) || !slices.Contains(e.Nodes[id].Reaches, n.ID))
	})
}

// toBlame reports whether a node is late by its own fault. A costly shard makes its fellows late too, and a lost fellow doubles its work.
func (e *evidence) toBlame(id nodeID) bool {
	for i := range e.Map.Shards {
		s := &e.Map.Shards[i]
		if s.IsMember(id) && (!s.Healthy(e.Reports[i]) || slices.ContainsFunc(s.Members, func(n nodeID) bool { return n != id && e.Nodes[n].Late })) {
			return false
		}
	}
	return true
}

// zoneCanSpare reports whether each of a node's replicas could move, and its shard still span as many zones.
func (e *evidence) zoneCanSpare(n shardmap.Node) bool {
	for i := range e.Map.Shards {
		s := &e.Map.Shards[i]
		canTake := func(spare shardmap.Node) bool {
			clashes := slices.ContainsFunc(s.Members, func(id nodeID) bool {
				member := e.Map.Node(id)
				return member.Machine == spare.Machine || member.Zone == spare.Zone && spare.Zone != n.Zone
			})
			return !clashes && spare.Quarantine == shardmap.NoQuarantine && e.usable(spare.ID) && e.fits(spare.ID, e.need(spare.ID, i))
		}
		if s.IsMember(n.ID) && !slices.ContainsFunc(e.Map.Nodes, canTake) {
			return false
		}
	}
	return true
}

// underQuarantine returns the view with isolated nodes down, and slow ones Slow.
func (v View) underQuarantine() View {
	for _, n := range v.Map.Nodes {
		if n.Quarantine == shardmap.NoQuarantine || !v.Nodes[n.ID].Up {
			continue
		}
		v.Nodes = slices.Clone(v.Nodes)
		if n.Quarantine == shardmap.SlowSearches {
			v.Nodes[n.ID].Slow = true
			continue
		}
		v.Nodes[n.ID], v.Reports = Condition{}, slices.Clone(v.Reports)
		for i, reports := range v.Reports {
			if _, reported := reports[n.ID]; reported {
				v.Reports[i] = maps.Clone(reports)
				delete(v.Reports[i], n.ID)
			}
		}
	}
	return v
}
