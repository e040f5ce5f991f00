package control

import (
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

func TestADeleteOutwaitsAGatewayThatMayThinkItselfInformed(t *testing.T) {
	r, conn := newRoster(), new(wire.Conn)
	expect := func(when string, waits bool) {
		t.Helper()
		if err := r.awaitedGateway(func(beat *msg.Heartbeat) bool { return beat.Deletions >= 1 }); (err != nil) != waits {
			t.Errorf("%s: %v", when, err)
		}
	}
	expect("just after an election", true)
	r.advance(leadTime + leaseEnd + tickInterval)
	expect("with no gateway", false)
	r.record(conn, &msg.Heartbeat{Gateway: true, Name: "g"})
	r.disconnect(conn)
	expect("just after a connection broke", true)
	r.advance(quietAfter + tickInterval)
	expect("once that gateway has been silent", false)
	r.record(conn, &msg.Heartbeat{Gateway: true, Name: "g", Deletions: 1})
	expect("once it has the delete", false)
}
