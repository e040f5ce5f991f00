package placement

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const (
	// A node that has failed so often within failureMemory is unreliable. Two
	// restarts in a row are still ordinary operations.
	unreliableAfter = 3
	failureMemory   = 5 * time.Minute
	// slowPatience replaces ShrinkAfter for a slow member that no other node could
	// replace. Its proof is a dozen fsyncs in a row, and dropping it starts that again.
	slowPatience = time.Minute
)

// conduct is what the planner remembers of one node.
type conduct struct {
	up       bool
	failures []time.Duration // the latest, oldest first
	blamed   bool            // the latest of them is its present silence
	heardAt  time.Duration   // when it was last up
	quickAt  time.Duration   // when it was last not slow
	// changedAt is when one of its shards was last changing its members.
	changedAt time.Duration
}

// observeNodes keeps each node's conduct. While many are silent, or a whole zone, that is the
// fault of none of them. Otherwise a zone that was cut off three times would be replaced as a whole.
func (r *round) observeNodes(manySilent bool) {
	for len(r.conduct) < len(r.Nodes) {
		r.conduct = append(r.conduct, conduct{quickAt: r.now})
	}
	for n, condition := range r.Nodes {
		c := &r.conduct[n]
		if c.up && !condition.Up {
			r.noteFailure(nodeID(n))
			c.blamed = true
		}
		if c.blamed && !condition.Up && (manySilent || r.silentWithZone(nodeID(n))) {
			c.failures, c.blamed = c.failures[:len(c.failures)-1], false
		}
		c.up = condition.Up
		if c.up {
			c.heardAt = r.now
		}
		if !condition.Slow {
			c.quickAt = r.now
		}
	}
}

// silentWithZone reports whether no node of n's zone is up, and another of them was until lately.
func (r *round) silentWithZone(n nodeID) (together bool) {
	zone := r.Map.Node(n).Zone
	for _, other := range r.Map.Nodes {
		if other.ID == n || other.Zone != zone || other.State == shardmap.Removed {
			continue
		}
		if r.Nodes[other.ID].Up {
			return false
		}
		together = together || r.now-r.conduct[other.ID].heardAt < r.policy.ReplaceAfter
	}
	return together
}

// noteFailure counts a node's going silent, or its being dropped while it is up.
// What happens to several of its shards together counts once.
func (r *round) noteFailure(n nodeID) {
	c := &r.conduct[n]
	if len(c.failures) > 0 && r.now-c.failures[len(c.failures)-1] < time.Second {
		return
	}
	c.failures = append(c.failures[max(0, len(c.failures)+1-unreliableAfter):], r.now)
}

// avoided reports whether the node is slow or unreliable. Such a node is waited for,
// and gets a replica, only if it has no substitute: see hasSubstitute.
func (r *round) avoided(n nodeID) bool {
	if r.Nodes[n].Slow {
		return true
	}
	if r.Planner == nil || int(n) >= len(r.conduct) {
		return false // nothing is remembered of it
	}
	failures := r.conduct[n].failures
	return len(failures) == unreliableAfter && r.now-failures[0] < failureMemory
}

// slowForLong reports whether the node's replicas should move to quicker nodes.
func (r *round) slowForLong(n nodeID) bool {
	return r.Map.Node(n).Quarantine == shardmap.SlowSearches || r.Nodes[n].Slow && r.now-r.conduct[n].quickAt >= r.policy.ReplaceAfter
}

// unwanted reports whether a member should be the first to make way for a learner.
func (r *round) unwanted(n nodeID) bool { return r.draining(n) || r.Nodes[n].Unfit || r.Nodes[n].Slow }

// spares lists the nodes that are not avoided and could have from's place in the shard. from need not be a member yet.
func (r *round) spares(s shardmap.Shard, from nodeID) (spares []nodeID) {
	set := without(s.Members, from)
	for _, n := range r.Map.Nodes {
		if r.View.usable(n.ID) && r.fits(n.ID, r.need(n.ID, int(s.ID))) && !r.avoided(n.ID) && !slices.Contains(set, n.ID) && !r.sharesMachine(n.ID, set) {
			spares = append(spares, n.ID)
		}
	}
	return spares
}

// hasSubstitute reports whether a spare could have from's place, and the shard span as many zones.
// A poor replica in a third zone is worth more than a good one that fails with another: see journal/bugs/fixed/bug-zone-outages-move-replicas.md.
func (r *round) hasSubstitute(s shardmap.Shard, from nodeID) bool {
	addsZone := func(n nodeID) bool {
		return !slices.ContainsFunc(s.Members, func(member nodeID) bool { return member != from && r.Map.Node(member).Zone == r.Map.Node(n).Zone })
	}
	return slices.ContainsFunc(r.spares(s, from), func(n nodeID) bool { return addsZone(n) || !addsZone(from) })
}

// passedOver reports whether another node should join the shard in n's place.
func (r *round) passedOver(n nodeID, s shardmap.Shard) bool {
	return r.avoided(n) && r.hasSubstitute(s, n)
}

// patience is how long one member may be out while the others are well.
func (r *round) patience(s shardmap.Shard, out nodeID) time.Duration {
	report, reported := r.Reports[s.ID][out]
	if r.Nodes[out].Slow && reported && !report.Failing && !r.hasSubstitute(s, out) {
		return slowPatience
	}
	return r.policy.ShrinkAfter
}

// mayDisplace reports whether a retired node that has returned may take the place
// of a learner, whose copy is then thrown away. It must still have its files. It gets
// one chance until the shard is healthy, so a crash loop cannot hold up repair.
func (r *round) mayDisplace(s shardmap.Shard, n nodeID) bool {
	report, reported := r.Reports[s.ID][n]
	return reported && !report.Lost && !r.shards[s.ID].displaced
}
