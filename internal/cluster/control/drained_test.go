package control

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

func TestNodesThatWereDrainedMayFallSilentTogether(t *testing.T) {
	for name, c := range map[string]struct {
		empty        shardmap.NodeState // of the four nodes with no replica, which are silent
		holdersUp    int                // of three, which are all draining
		mostlySilent bool
	}{
		"drained":            {shardmap.Draining, 3, false},
		"and a holder":       {shardmap.Draining, 2, false},
		"and two holders":    {shardmap.Draining, 1, true},
		"spare, not drained": {shardmap.Active, 3, true},
	} {
		m, r := formedMap(t, 3), newRoster()
		for i := range m.Nodes {
			m.Nodes[i].State = shardmap.Draining
		}
		for id := 4; id <= 7; id++ {
			m.Nodes = append(m.Nodes, shardmap.Node{ID: shardmap.NodeID(id), Name: fmt.Sprint("empty", id), State: c.empty})
		}
		r.adopt(m)
		for _, beat := range heartbeats(m, "")[:c.holdersUp] {
			r.record(new(wire.Conn), beat)
		}
		r.advance(tickInterval)
		if r.mostlySilent != c.mostlySilent {
			t.Errorf("%s: mostly silent is %t", name, r.mostlySilent)
		}
	}
}
