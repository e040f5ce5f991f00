package serve

import (
	"cmp"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// Most queries are used for a moment: by the parts and rounds of one search, on each of the node's shards.
// Others are asked again and again, as in an outage. Those have places of their own, which the rest cannot take.
const (
	maxNewPlans, maxNewBytes           = 32, 64 << 20
	maxRepeatedPlans, maxRepeatedBytes = 192, 64 << 20
	// The bounds are enforced at every trimEvery-th search, since that takes a pass over all the plans.
	trimEvery = 8
	// rememberedQueries is how many queries are known by their hashes, to tell when one comes back.
	rememberedQueries = 4096
)

// planCache keeps plans for the sake of what they have found.
type planCache struct {
	mu    sync.Mutex
	plans map[planKey]*cachedPlan
	// clock counts searches.
	clock  uint64
	hashes [rememberedQueries]uint64
}

// planKey has the datasets, since what a plan has found is of those alone.
type planKey struct {
	plan     query.Encoded
	datasets line.DatasetList
}

type cachedPlan struct {
	*segment.Plan
	// search is the last one that used the plan, and used is when that began.
	search, used uint64
	repeated     bool
}

// get returns the prepared plan that has these bytes, for the search with this ID.
func (c *planCache) get(encoded query.Encoded, datasets *segment.Datasets, search uint64) (*segment.Plan, error) {
	key := planKey{encoded, datasets.List()}
	known := c.find(key, search)
	if known != nil {
		return known, nil
	}
	q, err := encoded.Decode()
	if err != nil {
		return nil, err
	}
	return c.add(key, search, segment.NewPlan(q).Within(datasets)), nil
}

func (c *planCache) find(key planKey, search uint64) *segment.Plan {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.plans[key]
	if p == nil {
		return nil
	}
	if p.search != search {
		c.clock++
		p.search, p.used, p.repeated = search, c.clock, true
		c.trim()
	}
	return p.Plan
}

// add returns the plan, or one that another request has added meanwhile.
func (c *planCache) add(key planKey, search uint64, plan *segment.Plan) *segment.Plan {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.plans[key]; p != nil {
		return p.Plan
	}
	if c.plans == nil {
		c.plans = map[planKey]*cachedPlan{}
	}
	hash := xxh3.HashString(string(key.plan))
	remembered := &c.hashes[hash%rememberedQueries]
	c.clock++
	c.plans[key] = &cachedPlan{Plan: plan, search: search, used: c.clock, repeated: *remembered == hash}
	*remembered = hash
	c.trim()
	return plan
}

// trim drops the least recently used plans of each kind that is past its bounds.
func (c *planCache) trim() {
	if c.clock%trimEvery != 0 {
		return
	}
	type aged struct {
		key planKey
		*cachedPlan
	}
	all := make([]aged, 0, len(c.plans))
	for key, p := range c.plans {
		all = append(all, aged{key, p})
	}
	slices.SortFunc(all, func(a, b aged) int { return cmp.Compare(b.used, a.used) })
	type room struct{ plans, bytes int64 }
	fresh, repeated := room{maxNewPlans, maxNewBytes}, room{maxRepeatedPlans, maxRepeatedBytes}
	for _, p := range all {
		left := &fresh
		if p.repeated {
			left = &repeated
		}
		left.plans--
		left.bytes -= p.Bytes()
		if left.plans < 0 || left.bytes < 0 {
			delete(c.plans, p.key)
		}
	}
}
