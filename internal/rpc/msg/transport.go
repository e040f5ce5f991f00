package msg

import "github.com/shardlight/shardlight/internal/model/pb"

func init() {
	register(
		func() Message { return new(Ping) },
		func() Message { return new(Pong) },
		func() Message { return new(Error) },
	)
}

// Ping asks a quiet connection's other end for a Pong.
type Ping struct{}

func (*Ping) Kind() Kind     { return 1 }
func (*Ping) Walk(*pb.Codec) {}

// Pong answers a Ping.
type Pong struct{}

func (*Pong) Kind() Kind     { return 2 }
func (*Pong) Walk(*pb.Codec) {}

// Error is the reply to a call that failed.
type Error struct {
	Text string
}

func (*Error) Kind() Kind         { return 3 }
func (m *Error) Walk(c *pb.Codec) { pb.String(c, 1, &m.Text) }
func (m *Error) Error() string    { return m.Text }
