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
	if leaf.Key == "" {
		c.match(leaf, live)
		return
	}
	rows, ok := c.cachedRows(leaf, page.Never, nil)
	if !ok {
		rows, ok = c.cachedRows(leaf, leaf.WhenToCache(live, c.lines), func() rowset.Frozen {
			defer c.sets.Release(c.sets.Mark())
			all := c.sets.Full(c.lines)
			c.match(leaf, all)
			return rowset.Freeze(all)
		})
	}
	if !ok {
		c.matchAndKeep(leaf, live)
		return
	}
	rows.Narrow(live)
	c.file.Meter.Spend(len(live))
}

// matchAndKeep is match. If that happens to find all of a leaf's rows, and takes long, they are cached at once.
// What makes a leaf costly is that many lines have its words, and those are also the likeliest to be asked for again.
func (c *cursor) matchAndKeep(leaf *table.Leaf, live rowset.Set) {
	isAll, before := live.Count() == c.lines, c.file.Meter.Spent()
	c.match(leaf, live)
	work := c.file.Meter.Spent() - before
	if !isAll || work < costlyWork {
		return
	}
	if bytes := min(4*live.Count(), c.lines/8); work >= bytes {
		c.cachedRows(leaf, page.AtOnce, func() rowset.Frozen { return rowset.Freeze(live) })
	}
}

// costlyWork is an eighth of the work between two pauses. See journal/storage/two-shards-one-cache.md.
const costlyWork = 8 << 10

// cachedRows calls find if the cache lacks the leaf's rows, and wants them.
func (c *cursor) cachedRows(leaf *table.Leaf, when page.When, find func() rowset.Frozen) (_ rowset.Frozen, ok bool) {
	const usualBytes, frozenBytes = 8 << 10, 96
	return page.DerivedByName(&c.file, page.LeafRows, leaf.Key, usualBytes, when, func() (rowset.Frozen, int) {
		rows := find()
		return rows, frozenBytes + rows.Bytes()
	})
}
