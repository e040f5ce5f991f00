package columnar

import (
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// New queries are mostly made of terms that others have used: a service's name, or a common word.
// So the cache keeps all the rows of a leaf that comes back, whatever query it is part of.
// Those depend on the file alone. Times, datasets, deletes and masks are applied to the result.

func (c *cursor) Match(leaf *table.Leaf, live rowset.Set) {
	if rows, ok := c.cachedRows(leaf, live); ok {
		rows.Narrow(live)
		c.file.Meter.Spend(len(live))
		return
	}
	allLive, before := leaf.Key != "" && live.NextAbsent(0, c.lines) == c.lines, c.file.Meter.Spent()
	c.match(leaf, live)
	if allLive {
		c.keepIfCostly(leaf, live, c.file.Meter.Spent()-before)
	}
}

// frozenBytes is the memory of a rowset.Frozen with no rows.
const frozenBytes = 96

// keepIfCostly caches all the rows of a leaf without waiting for it to come back, if they took much work for their size.
func (c *cursor) keepIfCostly(leaf *table.Leaf, rows rowset.Set, work int) {
	const leastWork = 1 << 14
	if work < leastWork {
		return
	}
	if bytes := min(4*rows.Count(), 8*len(rows)); bytes <= work {
		page.DerivedByName(&c.file, page.LeafRows, leaf.Key, bytes, page.AtOnce, func() (rowset.Frozen, int) { return frozen(rows) })
	}
}

func frozen(rows rowset.Set) (_ rowset.Frozen, bytes int) {
	f := rowset.Freeze(rows)
	return f, frozenBytes + f.Bytes()
}

func (c *cursor) cachedRows(leaf *table.Leaf, live rowset.Set) (_ rowset.Frozen, ok bool) {
	if leaf.Key == "" {
		return rowset.Frozen{}, false
	}
	const usualBytes = 8 << 10
	get := func(when page.When) (rowset.Frozen, bool) {
		return page.DerivedByName(&c.file, page.LeafRows, leaf.Key, usualBytes, when, func() (rowset.Frozen, int) {
			defer c.sets.Release(c.sets.Mark())
			all := c.sets.Full(c.lines)
			c.match(leaf, all)
			return frozen(all)
		})
	}
	if rows, ok := get(page.Never); ok {
		return rows, true
	}
	return get(leaf.WhenToCache(live, c.lines))
}
