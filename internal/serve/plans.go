package serve

import (
	"sync"

	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment"
)

// maxPlans is small, because a query is reused within moments or not at all:
// by the node's other shards, by later rounds, and by the count beside a search.
const maxPlans = 64

type planCache struct {
	mu    sync.Mutex
	plans map[string]*segment.Plan
}

func (c *planCache) get(source string) (*segment.Plan, error) {
	c.mu.Lock()
	plan := c.plans[source]
	c.mu.Unlock()
	if plan != nil {
		return plan, nil
	}
	q, err := query.Parse(source)
	if err != nil {
		return nil, err
	}
	plan = segment.NewPlan(q)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.plans == nil {
		c.plans = map[string]*segment.Plan{}
	} else if len(c.plans) == maxPlans {
		clear(c.plans)
	}
	c.plans[source] = plan
	return plan, nil
}
