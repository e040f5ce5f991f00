package backup

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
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
			counted, _ := countShard(ctx, pool, m, shard, horizon)
			mu.Lock()
			defer mu.Unlock()
			lines, cold, all = lines+counted.Lines, cold+counted.ColdLines, all && (counted.Done || counted.Estimated)
			return nil
		})
	}
	_ = group.Wait() // a shard that fails only clears all
	return lines, cold, all
}

// HoldsLines reports whether any of some datasets has a line, hot or cold. It fails if a shard that cannot say might decide that.
func HoldsLines(ctx context.Context, security wire.Security, m *shardmap.Map, datasets []string) (bool, error) {
	pool := wire.NewPool(wire.PoolConfig{Security: security, Lane: wire.Control})
	defer pool.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()

	var holds atomic.Bool
	var group errgroup.Group
	group.SetLimit(censusShardsAtOnce)
	for _, name := range datasets {
		for _, shard := range m.Shards[:m.Written()] {
			group.Go(func() error {
				counted, answered := countShard(ctx, pool, m, shard, line.Horizon{Dataset: line.DatasetNamed(name), Arrival: math.MaxInt64})
				if !answered {
					return fmt.Errorf("shard %d cannot say whether it holds lines; see `shardlight status`, and try again", shard.ID)
				}
				if counted.Lines > 0 || !counted.Done {
					holds.Store(true)
					stop()
				}
				return nil
			})
		}
	}
	if err := group.Wait(); !holds.Load() {
		return false, err
	}
	return true, nil
}

func countShard(ctx context.Context, pool *wire.Pool, m *shardmap.Map, shard shardmap.Shard, horizon line.Horizon) (_ *msg.Exported, answered bool) {
	for _, id := range shard.Members {
		callCtx, cancel := context.WithTimeout(ctx, censusNodeTimeout)
		reply, _ := pool.Link(wire.NodeTarget(m, id)).Call(callCtx, &msg.Export{Shard: shard.ID, CountBefore: horizon.Arrival, Dataset: horizon.Dataset}) // the next member may answer
		cancel()
		if counted, ok := reply.(*msg.Exported); ok {
			return counted, true
		}
	}
	return new(msg.Exported), false
}
