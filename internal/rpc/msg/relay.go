package msg

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func init() {
	register(
		func() Message { return new(Relayed) },
		func() Message { return new(RelayLost) },
	)
}

// Opaque is a message of any kind, left encoded. A relay passes these on, so it
// needs to know nothing of what searches ask.
type Opaque struct {
	Of   Kind
	Body []byte
	// Buffer is not sent. In a message that was received, it is the memory that
	// Body lies in, which the one user of Body may give to scratch.Free.
	Buffer []byte
}

func (m *Opaque) Kind() Kind       { return m.Of }
func (m *Opaque) Walk(c *pb.Codec) { c.Raw(&m.Body) }

// Open decodes the message, which takes over the Buffer.
func (m *Opaque) Open() (Message, error) {
	opened, err := Decode(m.Of, m.Body)
	GiveBuffer(opened, m.Buffer)
	return opened, err
}

// Relayed travels between a gateway and a relay. It carries a Request or a
// Cancel to a node of the relay's sector, or a Reply from it.
type Relayed struct {
	Node shardmap.NodeID
	// Message is an *Opaque in a Relayed that was received.
	Message Message
	// Times comes with a Reply.
	Times RelayTimes
	// Unanswered marks a request that gets no reply.
	Unanswered bool
	// Leeway is that of the request's Ask. The relay may hold its replies back for half as long.
	Leeway time.Duration
}

func (*Relayed) Kind() Kind { return 48 }
func (m *Relayed) Walk(c *pb.Codec) {
	var kind Kind
	if !c.Decoding() {
		kind = m.Message.Kind()
	}
	pb.Uint(c, 1, &m.Node)
	pb.Uint(c, 2, &kind)
	if c.Decoding() {
		m.Message = &Opaque{Of: kind}
	}
	pb.Struct(c, 3, m.Message)
	pb.Uint(c, 4, &m.Times.In)
	pb.Uint(c, 5, &m.Times.RoundTrip)
	pb.Uint(c, 6, &m.Times.Held)
	pb.Bool(c, 7, &m.Unanswered)
	pb.Uint(c, 10, &m.Leeway)
}

// GiveBuffer tells a received message what memory it lies in, if it can reuse that.
func GiveBuffer(m Message, buffer []byte) {
	if relayed, ok := m.(*Relayed); ok {
		m = relayed.Message
	}
	switch m := m.(type) {
	case *Opaque:
		m.Buffer = buffer
	case *Lines:
		m.Buffer = buffer
	case *SeveralReplies:
		m.giveBuffer(buffer)
	}
}

// RelayLost tells a gateway that the relay has no connection to a node. What
// the relay was given for that node, and has not answered, it never will.
type RelayLost struct{ Node shardmap.NodeID }

func (*RelayLost) Kind() Kind         { return 49 }
func (m *RelayLost) Walk(c *pb.Codec) { pb.Uint(c, 1, &m.Node) }
