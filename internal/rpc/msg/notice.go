package msg

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
)

func init() {
	register(
		func() Message { return new(Notice) },
		func() Message { return new(NoticeAnswers) },
	)
}

// Notice goes from a gateway to the controller, which passes it on to other gateways without reading its Body.
// Each gets it at most once on a connection. The reply is NoticeAnswers. Only a member whose Heartbeat or
// HeartbeatReply has Notices may be sent either.
type Notice struct {
	Audience Audience
	// Wait is how long the controller collects answers.
	Wait time.Duration
	Body []byte
}

// Audience says which gateways get a Notice.
type Audience uint8

const (
	// ToPresent is the gateways that are up.
	ToPresent Audience = iota
	// ToAll is those, and for a while any that connects later.
	ToAll
	// ToHeir is just one gateway, now or later. The sender is stopping, and gets no further notice.
	ToHeir
)

func (*Notice) Kind() Kind { return 150 }
func (m *Notice) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Audience)
	pb.Int(c, 2, &m.Wait)
	pb.Bytes(c, 3, &m.Body)
}

// NoticeAnswers has a gateway's answer to a Notice, if it has one, or all those that reached the controller in time.
type NoticeAnswers struct {
	Bodies []string
}

func (*NoticeAnswers) Kind() Kind         { return 151 }
func (m *NoticeAnswers) Walk(c *pb.Codec) { pb.Strings(c, 1, &m.Bodies) }
