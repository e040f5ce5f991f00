package serve

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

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
	// maxIdleNewBytes leaves the rest to searches that are under way. One over a day may need half.
	maxIdleNewBytes = maxNewBytes / 4
	// Only a search over hours makes a plan of over largePlanBytes.
	largePlanBytes = 4 << 20
	// For searchLasts, a plan is dropped only to save bytes. On a busy node, hundreds
	// of searches may begin between two parts of a costly one, which would then match all over again.
	searchLasts = time.Second
	// rememberedQueries is how many queries are known by their hashes, to tell when one comes back.
	rememberedQueries = 4096
)

// planCache keeps plans for the sake of what they have found.
type planCache struct {
	mu    sync.Mutex
	plans map[planKey]*cachedPlan
	// byFilter has the latest plan of each filter.
	byFilter        map[filterKey]*cachedPlan
	fresh, repeated planKind
	hashes          [rememberedQueries]uint64
}

// planKind lists the plans of one kind, the least recently used first.
type planKind struct {
	list.List
	bytes atomic.Int64
}

// planKey has the datasets, since what a plan has found is of those alone.
type planKey struct {
	plan     query.Encoded
	datasets line.DatasetList
}

type filterKey struct {
	filter   string
	datasets line.DatasetList
}

type cachedPlan struct {
	*segment.Plan
	key    planKey
	filter filterKey
	// search is the last one that used the plan, and used is when that began.
	search uint64
	used   time.Time
	kind   *planKind
	place  *list.Element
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
	q.Bytes() // That is worked out once, and may be too slow for the lock.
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
		p.kind.Remove(p.place)
		c.use(p, search, true)
	}
	return p.Plan
}

// keep notes that a search is still under way, so that its next part finds the plan.
func (c *planCache) keep(search uint64, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for place := c.fresh.Back(); place != nil; place = place.Prev() {
		if p := place.Value.(*cachedPlan); p.search == search {
			p.used = now
			c.fresh.MoveToBack(place)
			return
		}
	}
}

// add returns the plan, or one that another request has added meanwhile.
func (c *planCache) add(key planKey, search uint64, plan *segment.Plan) *segment.Plan {
	filter := filterKey{plan.FilterKey(), key.datasets}
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.plans[key]; p != nil {
		return p.Plan
	}
	if c.plans == nil {
		c.plans, c.byFilter = map[planKey]*cachedPlan{}, map[filterKey]*cachedPlan{}
	}
	hash := xxh3.HashString(string(key.plan))
	remembered := &c.hashes[hash%rememberedQueries]
	p := &cachedPlan{Plan: plan, key: key, filter: filter}
	if twin := c.byFilter[filter]; twin != nil && filter.filter != "" {
		plan.ShareMatches(twin.Plan)
	}
	c.plans[key], c.byFilter[filter] = p, p
	c.use(p, search, *remembered == hash)
	*remembered = hash
	return plan
}

// use makes a plan the latest of its kind, and drops the earliest of each kind that is past its bounds.
func (c *planCache) use(p *cachedPlan, search uint64, repeated bool) {
	p.search, p.used, p.kind = search, time.Now(), &c.fresh
	if repeated {
		p.kind = &c.repeated
	}
	p.place = p.kind.PushBack(p)
	p.ChargeTo(&p.kind.bytes)
	if repeated && p.Bytes() > largePlanBytes {
		c.dropLarge(largePlanBytes, maxRepeatedBytes/2)
	}
	c.trim(&c.fresh, maxNewPlans, maxIdleNewBytes, maxNewBytes, p.used)
	c.trim(&c.repeated, maxRepeatedPlans, maxRepeatedBytes, maxRepeatedBytes, p.used)
}

func (c *planCache) trim(kind *planKind, maxPlans int, maxIdleBytes, maxBytes int64, now time.Time) {
	for kind.Len() > 0 {
		p := kind.Front().Value.(*cachedPlan)
		bytes := kind.bytes.Load()
		if bytes <= maxIdleBytes && kind.Len() <= maxPlans || bytes <= maxBytes && now.Sub(p.used) < searchLasts {
			return
		}
		c.drop(p)
	}
}

// dropLarge makes room for the latest repeated plan at the cost of other large ones, so that it displaces few small ones.
func (c *planCache) dropLarge(largeBytes, maxBytes int64) {
	for place := c.repeated.Front(); place != c.repeated.Back() && c.repeated.bytes.Load() > maxBytes; {
		p := place.Value.(*cachedPlan)
		place = place.Next()
		if p.Bytes() > largeBytes {
			c.drop(p)
		}
	}
}

func (c *planCache) drop(p *cachedPlan) {
	p.kind.Remove(p.place)
	p.ChargeTo(nil)
	delete(c.plans, p.key)
	if c.byFilter[p.filter] == p {
		delete(c.byFilter, p.filter)
	}
}

// PolledPlans keeps the plans of tails between polls, within the same bounds as those of searches, which they so cannot displace.
// The zero value is empty.
type PolledPlans struct {
	cache planCache
	uses  atomic.Uint64
}

// Get returns the prepared plan that has these bytes.
func (p *PolledPlans) Get(encoded query.Encoded, datasets *segment.Datasets) (*segment.Plan, error) {
	return p.cache.get(encoded, datasets, p.uses.Add(1))
}
