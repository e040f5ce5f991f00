package placement

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A node that control hears, and that its fellows do not, leaves its shards on two working
// replicas. It is dropped as a dead node is, but later, and only if another node can take its place.
// The copy cannot come first, since a learner pulls from every member.

// isolationMemory is how long such a node is shunned, unless it restarts or a fellow hears it. Once
// it holds nothing, only giving it a replica can show that it works again, and that takes a whole copy.
const isolationMemory = 24 * time.Hour

// observeReach notes the nodes that all of their fellows have missed for long. If many are missed,
// the fault is a cut, which is no more theirs than the other side's.
func (r *round) observeReach(holders int) {
	missed, reached := make([]bool, len(r.Nodes)), make([]bool, len(r.Nodes))
	for i := range r.Map.Shards {
		s := &r.Map.Shards[i]
		for _, n := range s.Members {
			// A report that is not proven, or is of another epoch, is for the shrink to deal with.
			said := s.Hearsay(n, r.Reports[i])
			working := len(s.Members) == shardmap.Copies && s.Proven(n, r.Reports[i])
			missed[n] = missed[n] || working && said == shardmap.Gone
			// In a new epoch, fellows have yet to miss anybody.
			settled := r.now-r.shards[i].epochSince >= r.policy.BalanceAfter
			reached[n] = reached[n] || settled && said == shardmap.Answering
		}
	}
	total := 0
	for n := range missed {
		missed[n] = missed[n] && !reached[n]
		total += count(missed[n])
	}
	for n := range r.Nodes {
		c := &r.conduct[n]
		switch {
		case !missed[n] || many(total, holders) || r.cutOff:
			c.reachedAt = r.now
		case r.now-c.reachedAt >= r.policy.ReplaceAfter:
			c.isolatedUntil = r.now + isolationMemory
		}
		if !r.Nodes[n].Up || reached[n] {
			c.isolatedUntil = 0
		}
	}
}

func (r *round) isolated(n nodeID) bool {
	return r.Planner != nil && int(n) < len(r.conduct) && r.now < r.conduct[n].isolatedUntil
}

// isolatedMember returns the member that a full shard should go on without, since no fellow reaches it, or 0.
func (r *round) isolatedMember(s shardmap.Shard) nodeID {
	for _, n := range s.Members {
		if r.isolated(n) && len(s.Members) == shardmap.Copies && s.Hearsay(n, r.Reports[s.ID]) == shardmap.Gone && r.hasSpare(without(s.Members, n)) {
			return n
		}
	}
	return 0
}
