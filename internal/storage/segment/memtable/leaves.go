package memtable

import (
	"maps"
	"sync"

	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// leafCache has all the rows of the leaves that different queries share, such as a service's name.
// A segment keeps those in the cache of pages. Here they must grow with the table.
type leafCache struct {
	mu    sync.Mutex
	byKey map[string]cachedLeaf
}

// cachedLeaf is a leaf's matches among the table's first lines. While those are none, misses counts the searches for it.
type cachedLeaf struct {
	rows          rowset.Frozen
	lines, misses int
}

// maxCachedLeaves take up to 8 KB each. Past that many, the cache keeps only some of those that came back.
const maxCachedLeaves = 512

// get counts a miss if the leaf has no rows.
func (l *leafCache) get(key string) cachedLeaf {
	l.mu.Lock()
	defer l.mu.Unlock()
	found := l.byKey[key]
	if found.lines == 0 {
		found.misses++
		l.set(key, found)
	}
	return found
}

func (l *leafCache) put(key string, found cachedLeaf) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byKey[key].lines < found.lines {
		l.set(key, found)
	}
}

func (l *leafCache) set(key string, found cachedLeaf) {
	if l.byKey == nil {
		l.byKey = map[string]cachedLeaf{}
	}
	if len(l.byKey) >= maxCachedLeaves {
		maps.DeleteFunc(l.byKey, func(_ string, c cachedLeaf) bool { return c.lines == 0 })
		maps.DeleteFunc(l.byKey, func(string, cachedLeaf) bool { return len(l.byKey) > maxCachedLeaves*3/4 })
	}
	l.byKey[key] = found
}

func (c *cursor) Match(leaf *table.Leaf, live rowset.Set) {
	if leaf.Key == "" || c.textBytes < minFilteredBytes {
		c.match(leaf, live)
		return
	}
	const cacheAfter = 3
	found := c.leaves.get(leaf.Key)
	if found.lines == c.lines {
		found.rows.Narrow(live)
		return
	}
	if found.lines == 0 && (found.misses < cacheAfter || leaf.WhenToCache(live, c.lines) == page.Never) {
		c.match(leaf, live)
		return
	}
	defer c.sets.Release(c.sets.Mark())
	rows := c.sets.New(max(c.lines, found.lines)) // The cache may know of a later snapshot.
	if found.lines < c.lines {
		rows.AddRange(found.lines, c.lines)
		c.match(leaf, rows)
	}
	found.rows.AddTo(rows)
	if found.lines < c.lines {
		c.leaves.put(leaf.Key, cachedLeaf{rows: rowset.Freeze(rows), lines: c.lines})
	}
	live.And(rows)
}
