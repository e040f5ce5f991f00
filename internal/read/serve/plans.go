package serve

import (
	"cmp"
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
// Others are asked again and again, as in an outage. Those have room of their own, which the rest cannot take.
// See journal/storage/node-roofline.md.
const (
	maxNewBytes = 64 << 20
	// New plans stay after their searches, to be narrowed or asked again, within a share of the room and of maxNewBytes.
	// The rest of the latter is for searches that are under way. One over a day may need half.
	idleNewShare, maxIdleNewBytes = 4, maxNewBytes * 3 / 8
	// Only a search that is broad or covers hours makes a plan of over largePlanBytes.
	// The repeated ones among those displace only each other, since one takes the room of a hundred others.
	largePlanBytes, maxLargeBytes = 1536 << 10, 48 << 20
	// For searchLasts, a plan is dropped only to save bytes. On a busy node, hundreds
	// of searches may begin between two parts of a costly one, which would then match all over again.
	searchLasts = time.Second
	// A plan that nobody has asked for in repeatsWithin gives its memory back.
	repeatsWithin = 15 * time.Minute
	// One query is known by its hash for each bytesPerHash of the room, to tell when it comes back.
	bytesPerHash = 1 << 10
	// defaultPlanBytes is the room of a planCache that has been given none.
	defaultPlanBytes = 32 << 20
)

// planCache keeps plans for the sake of what they have found.
type planCache struct {
	// room bounds the bytes of the repeated plans that are not large.
	room int64

	mu    sync.Mutex
	plans map[planKey]*cachedPlan
	// byFilter has the latest plan of each filter.
	byFilter               map[filterKey]*cachedPlan
	fresh, repeated, large planKind
	hashes                 []uint32
	// bySearch has the latest new plan of each search.
	bySearch map[uint64]*cachedPlan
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
	// swept is when the plan last forgot the tables that its searches no longer meet.
	swept time.Time
	kind  *planKind
	place *list.Element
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
	plan := segment.NewPlan(q).Within(datasets)
	plan.StartFromBroader(func(filter string) *segment.Plan { return c.withFilter(filterKey{filter, key.datasets}) })
	return c.add(key, search, plan), nil
}

func (c *planCache) withFilter(filter filterKey) *segment.Plan {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.byFilter[filter]; p != nil {
		return p.Plan
	}
	return nil
}

func (c *planCache) find(key planKey, search uint64) *segment.Plan {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.plans[key]
	if p == nil {
		return nil
	}
	if p.search != search {
		c.unlist(p)
		c.use(p, search, true)
	}
	return p.Plan
}

// keep notes that a search is still under way, so that its next part finds the plan.
func (c *planCache) keep(search uint64, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.bySearch[search]; p != nil {
		p.used = now
		c.fresh.MoveToBack(p.place)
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
		c.bySearch = map[uint64]*cachedPlan{}
		c.room = cmp.Or(c.room, defaultPlanBytes)
		c.hashes = make([]uint32, c.room/bytesPerHash)
	}
	hash := xxh3.HashString(string(key.plan))
	remembered, mark := &c.hashes[hash%uint64(len(c.hashes))], uint32(hash>>32)
	p := &cachedPlan{Plan: plan, key: key, filter: filter}
	if twin := c.byFilter[filter]; twin != nil && filter.filter != "" {
		plan.ShareMatches(twin.Plan)
	}
	c.plans[key], c.byFilter[filter] = p, p
	c.use(p, search, *remembered == mark)
	*remembered = mark
	return plan
}

// use makes a plan the latest of its kind, and drops the earliest of each kind that is past its bounds.
func (c *planCache) use(p *cachedPlan, search uint64, repeated bool) {
	// A memory table lasts about so long, and each seal and merge leaves a plan with the matches of a table that is gone.
	const sweepEvery = 30 * time.Second
	p.search, p.used = search, time.Now()
	if p.used.Sub(p.swept) >= sweepEvery {
		p.swept = p.used
		p.ForgetUnused()
	}
	switch {
	case !repeated:
		p.kind, c.bySearch[search] = &c.fresh, p
	case p.Bytes() > largePlanBytes:
		p.kind = &c.large
	default:
		p.kind = &c.repeated
	}
	p.place = p.kind.PushBack(p)
	p.ChargeTo(&p.kind.bytes)
	c.trim(&c.fresh, maxNewBytes, p.used.Add(-repeatsWithin))
	for c.fresh.bytes.Load() > min(c.room/idleNewShare, maxIdleNewBytes) {
		if !c.dropEarliest(&c.fresh, p.used.Add(-searchLasts)) {
			break
		}
	}
	c.trim(&c.repeated, c.room, p.used.Add(-repeatsWithin))
	c.trim(&c.large, maxLargeBytes, p.used.Add(-repeatsWithin))
}

// trim drops the earliest plans of a kind until the rest fit, and have all been used since a time.
func (c *planCache) trim(kind *planKind, maxBytes int64, since time.Time) {
	for kind.Len() > 0 && kind.bytes.Load() > maxBytes {
		c.drop(kind.Front().Value.(*cachedPlan))
	}
	for c.dropEarliest(kind, since) {
	}
}

// dropEarliest drops the first plan of a kind, unless that has been used since a time. It reports whether it has.
func (c *planCache) dropEarliest(kind *planKind, since time.Time) bool {
	if kind.Len() == 0 || kind.Front().Value.(*cachedPlan).used.After(since) {
		return false
	}
	c.drop(kind.Front().Value.(*cachedPlan))
	return true
}

func (c *planCache) unlist(p *cachedPlan) {
	p.kind.Remove(p.place)
	if c.bySearch[p.search] == p {
		delete(c.bySearch, p.search)
	}
}

func (c *planCache) drop(p *cachedPlan) {
	c.unlist(p)
	p.ChargeTo(nil)
	delete(c.plans, p.key)
	if c.byFilter[p.filter] == p {
		delete(c.byFilter, p.filter)
	}
}

// PolledPlans keeps the plans of tails between polls, apart from those of searches, which they so cannot displace.
// The zero value is empty.
type PolledPlans struct {
	cache planCache
	uses  atomic.Uint64
}

// Get returns the prepared plan that has these bytes.
func (p *PolledPlans) Get(encoded query.Encoded, datasets *segment.Datasets) (*segment.Plan, error) {
	return p.cache.get(encoded, datasets, p.uses.Add(1))
}
