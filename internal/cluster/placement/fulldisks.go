package placement

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// readOnly reports whether all three members are proven, but two or more of their
// disks take no writes. Dropping one would mend nothing, so a copy comes first, and
// then a full member makes way for it.
func (r *round) readOnly(s shardmap.Shard) bool {
	w := &r.shards[s.ID]
	return s.Settled() && len(s.Members) == shardmap.Copies && len(w.out) >= 2 &&
		r.now-w.outSince >= r.policy.ShrinkAfter && r.allProven(s)
}

// deadBesideFull returns the member that is silent, or too full to store the epoch, of a shard whose other
// members are one that is well and one whose disk takes no writes, or 0. The two can still be
// copied from, so the shard takes writes again once a spare node has joined them.
func (r *round) deadBesideFull(s shardmap.Shard) nodeID {
	out := r.shards[s.ID].out
	unproven := slices.DeleteFunc(slices.Clone(out), func(n nodeID) bool { return s.Proven(n, r.Reports[s.ID]) })
	if len(out) != 2 || len(unproven) != 1 {
		return 0
	}
	report := r.Reports[s.ID][unproven[0]]
	stuck := report.Failing && report.Epoch < s.Epoch
	if r.Nodes[unproven[0]].Up && !stuck || len(r.spares(s, unproven[0])) == 0 {
		return 0
	}
	return unproven[0]
}

func (r *round) allProven(s shardmap.Shard) bool {
	return !slices.ContainsFunc(s.Members, func(n nodeID) bool { return !s.Proven(n, r.Reports[s.ID]) })
}

// relieve starts a copy of each shard that is read-only.
func (c *copier) relieve() {
	for i, s := range c.Map.Shards {
		if !c.readOnly(s) || !c.free(i, repairsPerNode) {
			continue
		}
		from := c.shards[i].out[0]
		to := c.target(i, from, repairsPerNode)
		if to != 0 && to != from {
			c.start(i, from, to)
		}
	}
}
