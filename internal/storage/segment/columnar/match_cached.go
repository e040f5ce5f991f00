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
	c.match(leaf, live)
}

func (c *cursor) cachedRows(leaf *table.Leaf, live rowset.Set) (_ rowset.Frozen, ok bool) {
	if leaf.Key == "" {
		return rowset.Frozen{}, false
	}
	const usualBytes, frozenBytes = 8 << 10, 96
	get := func(when page.When) (rowset.Frozen, bool) {
		return page.DerivedByName(&c.file, page.LeafRows, leaf.Key, usualBytes, when, func() (rowset.Frozen, int) {
			defer c.sets.Release(c.sets.Mark())
			all := c.sets.Full(c.lines)
			c.match(leaf, all)
			rows := rowset.Freeze(all)
			return rows, frozenBytes + rows.Bytes()
		})
	}
	if rows, ok := get(page.Never); ok {
		return rows, true
	}
	return get(leaf.WhenToCache(live, c.lines))
}
