package fanout

import (
	"context"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// EchoEvery is how often Echo turns to the next node.
const EchoEvery = 50 * time.Millisecond

// Echo asks a node a question that needs no worker. It returns that node once it has answered, or else 0.
// The node follows from the cluster's time, so that all gateways meet the same slow nodes. Each is
// asked one question at a time, so a paused one holds up only one echo.
func (c *Cluster) Echo(ctx context.Context) shardmap.NodeID {
	v := c.topology.Load()
	if v == nil {
		return 0
	}
	turn := uint64((Now() + time.Duration(c.clock.offset.Load())) / EchoEvery)
	for i := range uint64(len(v.nodes)) {
		r := routeTo(v.nodes[(turn+i)%uint64(len(v.nodes))])
		if !r.link.Up() || !r.echoing.CompareAndSwap(false, true) {
			continue
		}
		_, err := r.link.Call(ctx, &msg.Clock{})
		r.echoing.Store(false)
		if err != nil {
			return 0
		}
		return r.id
	}
	return 0
}

// SlowNodes lists the nodes that keep answering far later than the others. searching reports whether there have lately been searches to tell by.
func (c *Cluster) SlowNodes() (slow []shardmap.NodeID, searching bool) {
	v, now := c.topology.Load(), Now()
	if v == nil {
		return nil, false
	}
	for id, n := range v.byID {
		searching = searching || n.Compared(now)
		if n.Slow(now) {
			slow = append(slow, id)
		}
	}
	slices.Sort(slow)
	return slow, searching
}
