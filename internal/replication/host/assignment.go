package host

import (
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Assignment is a shard map as it concerns one node. It never changes.
type Assignment struct {
	*shardmap.Map
	Self shardmap.NodeID
	// ClusterSum is the checksum of the cluster's ID, which every request between peers carries.
	ClusterSum uint32
	// Deleted is the first of the map's deletes, with no gap: see shardmap.Map.ApplicableDeletions.
	Deleted deletion.Set
}

// Entry returns a shard's entry in the map, or an empty one if there is no such shard.
func (a *Assignment) Entry(id line.ShardID) shardmap.Shard {
	if int(id) < len(a.Shards) {
		return a.Shards[id]
	}
	return shardmap.Shard{ID: id}
}
