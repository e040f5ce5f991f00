package placement

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// When a zone is gone, the others take half as many replicas again, and no node is left to shed them to. A young cluster
// has the room for that today, and would then fill all its disks at once. So such a copy must fit once the shards are
// fully grown. Two replicas on disks with room are worth more than three that take no writes. See journal/cluster/gentle-copies.md.

// grownSize returns what a replica of the shard will take when it has the lines of a whole retention, or in a month if that is sooner.
func (v View) grownSize(shard int) uint64 {
	if shard >= len(v.ShardGrowth) {
		return v.sizeOf(shard)
	}
	return v.sizeOf(shard) + v.ShardGrowth[shard]
}

// lasts reports whether the node may take a copy of the shard, as far as the future of its disk goes.
// A shard that has one copy in reach takes any room that there is.
func (r *round) lasts(n nodeID, shard int) bool {
	s, l := &r.Map.Shards[shard], r.intended()
	if shard >= len(r.ShardGrowth) || len(s.Members) != 2 || len(r.shards[shard].out) > 0 {
		return true
	}
	if !r.Outage() {
		if _, clashes := l.clashes(n, s.Members); clashes == 0 || l.allZones < shardmap.Copies {
			return true
		}
	}
	total, growth := r.grownSize(shard), r.ShardGrowth[shard]
	for _, held := range l.nodes[n].shards {
		total += r.grownSize(held)
	}
	return growth == 0 && !slices.ContainsFunc(l.nodes[n].shards, r.grows) || total <= r.Nodes[n].ReplicaRoomBytes
}

// lastsNowhere reports whether the last round found that. Seeking a target again would cost the square of the nodes, for each such shard.
func (r *round) lastsNowhere(shard int) bool {
	return shard < len(r.forecast) && r.forecast[shard].Obstacle == NoLastingTarget
}

// outgrownBy lists the nodes on which a copy of the shard would not last.
func (c *copier) outgrownBy(shard int) []nodeID {
	return slices.DeleteFunc(slices.Clone(c.intended().usable), func(n nodeID) bool { return c.lasts(n, shard) })
}

func (v View) grows(shard int) bool { return v.grownSize(shard) > v.sizeOf(shard) }
