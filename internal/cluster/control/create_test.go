package control

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestNoClusterIsCreatedBeforeAnOlderOnesMembersCanHaveReported(t *testing.T) {
	w := &settingsWorld{t: t}
	w.elect(nil)
	w.c.member.config.Nodes = 3
	for _, node := range formedMap(t, 3).Nodes {
		n := new(keeper)
		w.connect(n)
		n.conn.Deliver(1, &msg.Heartbeat{Name: node.Name, Address: node.Address, Zone: node.Zone, Machine: node.Machine, Supports: w.c.supports})
	}
	for _, want := range []bool{false, true} {
		w.run(time.Second)
		if created := w.c.current != nil; created != want {
			t.Errorf("after %v, created is %v", w.c.roster.now, created)
		}
	}
}
