package placement

import (
	"slices"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/shardmap"
)

// Scattered is the rival to Initial. It keeps the rules on machines, zones and
// load, and gives each node as many peers as it can.
func Scattered(nodes []shardmap.Node, shards int) ([]shardmap.Shard, error) {
	l := newLayout(nodes, shards, func(nodeID) bool { return true })
	placed := make([]shardmap.Shard, shards)
	for shard := range shards {
		for range shardmap.Copies {
			set := l.sets[shard]
			l.add(shard, l.best(set, func(n nodeID) ties { return ties{-l.strangers(n, set)} }))
		}
		placed[shard] = shardmap.NewShard(line.ShardID(shard), slices.Sorted(slices.Values(l.sets[shard])))
	}
	return placed, nil
}
