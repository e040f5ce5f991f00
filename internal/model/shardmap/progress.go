package shardmap

import (
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// Progress says how far a map has come, in each of the orders that its parts have.
type Progress struct {
	Version    uint64
	Settings   settings.Revision
	Deletions  int
	GrowthStep uint64
}

// Progress returns the map's.
func (m *Map) Progress() Progress {
	return Progress{m.Version, m.Settings.Latest(), m.DeleteCount(), m.GrowthStep()}
}

// Covers reports whether p is behind other in nothing.
func (p Progress) Covers(other Progress) bool {
	return p.Version >= other.Version && p.Settings.Compare(other.Settings) >= 0 && p.Deletions >= other.Deletions && p.GrowthStep >= other.GrowthStep
}

// Walk implements pb.Walker.
func (p *Progress) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &p.Version)
	pb.Uint(c, 2, &p.Settings.Era)
	pb.Int(c, 3, &p.Settings.At)
	pb.Uint(c, 4, &p.Deletions)
	pb.Uint(c, 5, &p.GrowthStep)
}

// IsQuorum reports whether some nodes can speak for the cluster. They can if they include two members of every
// shard, or else two of some shard and most of the nodes. Of a shard with one member, that one will do.
// Any two such sets share a node, even across repairs, since nodes that hold no replica count too.
func (m *Map) IsQuorum(includes func(NodeID) bool) bool {
	shards := 0
	for _, s := range m.Shards[:m.Searched()] {
		members := 0
		for _, n := range s.Members {
			if includes(n) {
				members++
			}
		}
		if members >= min(2, len(s.Members)) {
			shards++
		}
	}
	return shards > 0 && (shards == m.Searched() || 2*m.CountNodes(includes) > m.NodesInUse())
}
