package msg

import (
	"github.com/shardlight/shardlight/internal/pb"
	"github.com/shardlight/shardlight/internal/shardmap"
)

func init() {
	register(
		func() Message { return new(Relayed) },
		func() Message { return new(RelayLost) },
	)
}

// Relayed travels between a gateway and a relay. It carries a Request or a
// Cancel to another node on the relay's machine, or a Reply from it.
type Relayed struct {
	Node    shardmap.NodeID
	Message Message
}

const kindRelayed = 48

func (*Relayed) Kind() Kind { return kindRelayed }
func (m *Relayed) Walk(c *pb.Codec) {
	var kind Kind
	if !c.Decoding() {
		kind = m.Message.Kind()
	}
	pb.Uint(c, 1, &m.Node)
	pb.Uint(c, 2, &kind)
	if c.Decoding() {
		if constructors[kind] == nil || kind == kindRelayed {
			c.Fail()
			return
		}
		m.Message = constructors[kind]()
	}
	pb.Struct(c, 3, m.Message)
}

// LinesIn returns the Lines that m is or carries, or nil.
func LinesIn(m Message) *Lines {
	if relayed, ok := m.(*Relayed); ok {
		m = relayed.Message
	}
	lines, _ := m.(*Lines)
	return lines
}

// RelayLost tells a gateway that the relay has no connection to a node. What
// the relay was given for that node, and has not answered, it never will.
type RelayLost struct{ Node shardmap.NodeID }

func (*RelayLost) Kind() Kind         { return 49 }
func (m *RelayLost) Walk(c *pb.Codec) { pb.Uint(c, 1, &m.Node) }
