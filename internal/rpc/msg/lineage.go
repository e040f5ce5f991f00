package msg

import "github.com/shardlight/shardlight/internal/model/pb"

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
}

func (*Lineage) Kind() Kind         { return 111 }
func (m *Lineage) Walk(c *pb.Codec) { pb.Uints(c, 1, &m.Incarnations) }
