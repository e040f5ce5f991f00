package backup

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	// An operator is waiting, so a census gives up early, and says that it did.
	censusNodeTimeout  = 2 * time.Second
	censusShardsAtOnce = 64
)

// LinesBefore counts a dataset's lines that arrived before a horizon. Unless all is set, the count is only a lower bound.
// cold estimates how many more are only in the archive.
func LinesBefore(ctx context.Context, security wire.Security, m *shardmap.Map, horizon line.Horizon) (lines, cold int64, all bool) {
	pool := wire.NewPool(wire.PoolConfig{Security: security, Lane: wire.Control})
	defer pool.Close()

	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(censusShardsAtOnce)
	all = true
	for _, shard := range m.Shards {
		group.Go(func() error {
			counted := countShard(ctx, pool, m, shard, horizon)
			mu.Lock()
			defer mu.Unlock()
			lines, cold, all = lines+counted.Lines, cold+counted.ColdLines, all && (counted.Done || counted.Estimated)
			return nil
		})
	}
	_ = group.Wait() // a shard that fails only clears all
	return lines, cold, all
}

func countShard(ctx context.Context, pool *wire.Pool, m *shardmap.Map, shard shardmap.Shard, horizon line.Horizon) *msg.Exported {
	for _, id := range shard.Members {
		callCtx, cancel := context.WithTimeout(ctx, censusNodeTimeout)
		reply, _ := pool.Link(wire.NodeTarget(m, id)).Call(callCtx, &msg.Export{Shard: shard.ID, CountBefore: horizon.Arrival, Dataset: horizon.Dataset}) // the next member may answer
		cancel()
		if counted, ok := reply.(*msg.Exported); ok {
			return counted
		}
	}
	return new(msg.Exported)
}
