package drive

import (
	"context"
	"sync"
)

// shardCount knows how many shards a summary may name. The cluster may grow during a run,
// and a gateway may then use the old number for a while. It is safe for concurrent use.
type shardCount struct {
	first int
	// ask returns the most shards that any gateway now knows of.
	ask func() int

	mu     sync.Mutex
	latest int
}

func (s *HTTPStore) newShardCount(ctx context.Context, first int) *shardCount {
	ask := func() (most int) {
		for gateway := range s.URLs {
			cluster, _ := s.describe(ctx, gateway) // A gateway that fails knows of none.
			most = max(most, len(cluster.Shards))
		}
		return most
	}
	return &shardCount{first: first, ask: ask}
}

func (c *shardCount) allows(named int) bool {
	if named <= c.first {
		return named == c.first
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if named > c.latest {
		c.latest = max(c.latest, c.ask())
	}
	return named <= c.latest
}
