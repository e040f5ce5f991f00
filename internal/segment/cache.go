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
	used uint64
}

// NewCache returns a cache of about the given size. A block counts in full from
// the start, though its pages are loaded only as searches need them.
func NewCache(bytes int64) *Cache { return &Cache{blocks: map[xxh3.Uint128]*cached{}, limit: bytes} }

func (c *Cache) get(hash xxh3.Uint128) *block.Block {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.blocks[hash]
	if entry == nil {
		return nil
	}
	c.clock++
	entry.used = c.clock
	return entry.Block
}

// put keeps b, and returns it or the copy that another search put first.
func (c *Cache) put(hash xxh3.Uint128, b *block.Block) *block.Block {
	if c == nil {
		return b
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if entry := c.blocks[hash]; entry != nil {
		return entry.Block
	}
	for c.bytes += int64(b.Bytes); c.bytes > c.limit && len(c.blocks) > 0; {
		c.evict()
	}
	c.clock++
	c.blocks[hash] = &cached{b, c.clock}
	return b
}

// evict drops the least recently used of a few blocks, taken at random. Strict
// LRU would miss every time on a repeated search that is a little too large.
func (c *Cache) evict() {
	var hash xxh3.Uint128
	var oldest *cached
	looks := 3
	for h, entry := range c.blocks {
		if oldest == nil || entry.used < oldest.used {
			hash, oldest = h, entry
		}
		if looks--; looks == 0 {
			break
		}
	}
	c.bytes -= int64(oldest.Bytes)
	delete(c.blocks, hash)
}
