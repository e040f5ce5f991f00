package segment

import (
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/segment/block"
)

// Cache keeps decoded blocks for all the segments of a process. It knows a
// block by the hash of its stored bytes, so a block stays cached when a merge
// copies it to another file. A nil Cache keeps nothing.
type Cache struct {
	mu           sync.Mutex
	blocks       map[xxh3.Uint128]*cached
	bytes, limit int64
	clock        uint64
}

type cached struct {
	*block.Block
	filter []byte

	used  uint64
	bytes int64
}

// NewCache returns a cache of about the given size. A block counts for more as
// searches load its pages.
func NewCache(bytes int64) *Cache { return &Cache{blocks: map[xxh3.Uint128]*cached{}, limit: bytes} }

func (c *Cache) get(hash xxh3.Uint128) *cached {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.blocks[hash]
	if entry != nil {
		c.clock++
		entry.used = c.clock
	}
	return entry
}

// put keeps b, which no search has yet seen, and returns it or the copy that
// another search put first.
func (c *Cache) put(hash xxh3.Uint128, b *block.Block, filter []byte) *block.Block {
	c.mu.Lock()
	defer c.mu.Unlock()
	if entry := c.blocks[hash]; entry != nil {
		return entry.Block
	}
	c.clock++
	entry := &cached{Block: b, filter: filter, used: c.clock}
	b.OnLoad = func(bytes int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.blocks[hash] == entry {
			c.charge(entry, bytes)
		}
	}
	c.blocks[hash] = entry
	c.charge(entry, b.Resident()+len(filter))
	return b
}

func (c *Cache) charge(entry *cached, bytes int) {
	entry.bytes += int64(bytes)
	for c.bytes += int64(bytes); c.bytes > c.limit && len(c.blocks) > 1; {
		c.evict()
	}
}

// evict drops the least recently used of a few blocks, taken at random. Strict
// LRU would miss every time on a repeated search that is a little too large.
func (c *Cache) evict() {
	var hash xxh3.Uint128
	var oldest *cached
	looks := 16
	for h, entry := range c.blocks {
		if oldest == nil || entry.used < oldest.used {
			hash, oldest = h, entry
		}
		if looks--; looks == 0 {
			break
		}
	}
	c.bytes -= oldest.bytes
	delete(c.blocks, hash)
}
