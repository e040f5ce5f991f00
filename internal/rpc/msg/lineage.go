package msg

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func init() {
	register(
		func() Message { return new(AskLineage) },
		func() Message { return new(Lineage) },
	)
}

// AskLineage asks a node for its Lineage, on the control lane.
type AskLineage struct{}

func (*AskLineage) Kind() Kind     { return 110 }
func (*AskLineage) Walk(*pb.Codec) {}

// Lineage is every incarnation that a node's replicas remember, their own and their peers'.
type Lineage struct {
	Incarnations []uint64
	// Whole are the shards of which it has a replica that is not lost. Releases before 0.3.3 leave ListsWhole unset.
	Whole      []line.ShardID
	ListsWhole bool
	// Labelled are those of the Whole whose folders had a label when the node first answered.
	Labelled []line.ShardID
}

func (*Lineage) Kind() Kind { return 111 }

func (m *Lineage) Walk(c *pb.Codec) {
	pb.Uints(c, 1, &m.Incarnations)
	pb.Uints(c, 2, &m.Whole)
	pb.Bool(c, 3, &m.ListsWhole)
	pb.Uints(c, 4, &m.Labelled)
}

// IsWhole reports whether the node has a replica of the shard that should remember its peers.
func (m *Lineage) IsWhole(shard line.ShardID) bool {
	return slices.Contains(m.Whole, shard) || !m.ListsWhole && len(m.Incarnations) > 0
}
