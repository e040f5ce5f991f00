package placement

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// SmallZones returns the zones whose lack of nodes keeps some shards from spanning three, since no
// node may have over twice the mean load. With fewer than three zones it returns none.
func SmallZones(nodes []shardmap.Node, shards int) (small []string) {
	l := newLayout(nodes, shards, func(n nodeID) bool { return nodes[n-1].State == shardmap.Active })
	room := map[string]int{}
	for _, n := range l.usable {
		room[nodes[n-1].Zone] += l.maxLoad
	}
	places := 0
	for zone, replicas := range room {
		places += min(replicas, shards)
		if replicas < shards {
			small = append(small, zone)
		}
	}
	if l.zones < shardmap.Copies || places >= shardmap.Copies*shards {
		return nil
	}
	slices.Sort(small)
	return small
}
