package segment

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/memo"
	"github.com/shardlight/shardlight/internal/segment/tally"
)

// Cache keeps decoded blocks for all the segments of a process. It knows a
// block by the hash of its stored bytes, so a block stays cached when a merge
// copies it to another file. A nil Cache keeps nothing.
type Cache struct {
	mu           sync.Mutex
	blocks       map[xxh3.Uint128]*cached
	bytes, limit int64
	clock        uint64
	readied      int64 // the bytes of all the blocks given to ready
	// counts outlast their blocks, so that a count over days is quick to repeat.
	counts memo.Memo
	// step is that of the last histogram, or 0 before the first.
	step atomic.Int64
}

type cached struct {
	*block.Block
	filter []byte

	used, uses uint64
	bytes      int64
	// keepUntil is the value of Cache.readied up to which the block counts as new.
	keepUntil int64
}

// NewCache returns a cache of about the given size. A block counts for more as
// searches load its pages.
func NewCache(bytes int64) *Cache {
	return &Cache{blocks: map[xxh3.Uint128]*cached{}, limit: bytes - bytes/32, counts: memo.Memo{Limit: int(bytes / 32)}}
}

func (c *Cache) get(hash xxh3.Uint128) *cached {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.blocks[hash]
	if entry != nil {
		c.clock++
		entry.used, entry.uses = c.clock, entry.uses+1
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
	b.OnGrow(func(bytes int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.blocks[hash] == entry {
			c.charge(entry, bytes)
		}
	})
	c.blocks[hash] = entry
	c.charge(entry, b.Resident()+len(filter))
	return b
}

// usualStep divides the default range of a search into 60.
const usualStep = int64(30 * time.Second)

// ready marks a cached block as one of the newest, and does now what the first
// search would have to: a hedge may be the first to meet 60 such blocks.
func (c *Cache) ready(hash xxh3.Uint128, b *block.Block) {
	c.mu.Lock()
	if entry := c.blocks[hash]; entry != nil && entry.keepUntil == 0 {
		entry.keepUntil, c.readied = c.readied+c.limit*2/3, c.readied+entry.bytes
	}
	c.mu.Unlock()
	b.Sketches()
	tally.Prepare(b, cmp.Or(c.step.Load(), usualStep))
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
		if oldest == nil || c.age(entry) > c.age(oldest) {
			hash, oldest = h, entry
		}
		if looks--; looks == 0 {
			break
		}
	}
	c.bytes -= oldest.bytes
	delete(c.blocks, hash)
}

// age is the time since a block's last use, in look-ups, with two allowances.
// Blocks that are searched again and again come first. Next are those sealed
// last, up to two thirds of the cache, so that a replica is ready for a hedge
// even after an export has passed through.
func (c *Cache) age(entry *cached) uint64 {
	const often = 16
	age := c.clock - entry.used
	if entry.uses >= often {
		age /= often
	}
	if entry.keepUntil > c.readied {
		return min(age, uint64(len(c.blocks)/3))
	}
	return age
}
