package backup

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	// Each node that is asked sends its whole map, so a large cluster's are sampled.
	lineageNodesAsked = 9
	lineageTimeout    = 5 * time.Second
	// lineageGrace is how long the others are waited for, once one has answered.
	lineageGrace = 2 * time.Second
)

// mapWithLineage returns the current map, with the latest lineage that it or some nodes have. A gateway may have
// missed a restore, and serves before it has caught up. If no node answers, a backup still begins, and waits for its shards.
func (g Gateway) mapWithLineage(ctx context.Context) *shardmap.Map {
	m := g.Maps.Current()
	var nodes []wire.Target
	for _, i := range rand.Perm(len(m.Nodes)) {
		if n := m.Nodes[i]; n.State != shardmap.Removed && len(nodes) < lineageNodesAsked {
			nodes = append(nodes, wire.NodeTarget(m, n.ID))
		}
	}
	maps := g.mapsOf(ctx, nodes)
	m = g.Maps.Current() // It may have changed meanwhile.
	for _, theirs := range maps {
		m = m.WithLineageOf(theirs)
	}
	return m
}

// mapsOf returns the maps of the nodes that answer.
func (g Gateway) mapsOf(ctx context.Context, nodes []wire.Target) (maps []*shardmap.Map) {
	ctx, cancel := context.WithTimeout(ctx, lineageTimeout)
	defer cancel()
	pool := g.pool(wire.Control)
	defer pool.Close()
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, node := range nodes {
		wg.Go(func() {
			// It names no version, since an earlier release may have saved the current one without its lineage.
			reply, _ := pool.Link(node).Call(ctx, &msg.AskNode{}) // another may answer
			var whole shardmap.Delta
			if answer, ok := reply.(*msg.NodeAnswer); !ok || len(answer.Delta) == 0 || pb.Decode(answer.Delta, &whole) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			maps = append(maps, &whole.Changed)
			if len(maps) == 1 {
				time.AfterFunc(lineageGrace, cancel)
			}
		})
	}
	wg.Wait()
	return maps
}
