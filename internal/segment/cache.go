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
	mu               sync.Mutex
	blocks, excerpts shelf
	bytes, limit     int64
	excerptBytes     int64 // of bytes
	clock            uint64
	readied          int64 // the bytes of all the blocks given to ready
	// counts outlast their blocks, so that a count over days is quick to repeat.
	counts memo.Memo
	// step is that of the last histogram, or 0 before the first.
	step atomic.Int64
}

type shelf map[xxh3.Uint128]*cached

type cached struct {
	*block.Block
	filter []byte // nil for an excerpt

	used, uses uint64
	bytes      int64
	// keepUntil is the value of Cache.readied up to which the block counts as new.
	keepUntil int64
}

// NewCache returns a cache of about the given size. A block counts for more as
// searches load its pages.
func NewCache(bytes int64) *Cache {
	return &Cache{blocks: shelf{}, excerpts: shelf{}, limit: bytes - bytes/32, counts: memo.Memo{Limit: int(bytes / 32)}}
}

func (c *Cache) get(hash xxh3.Uint128) *cached {
	if c == nil {
		return nil
	}
	return c.getFrom(c.blocks, hash)
}

func (c *Cache) excerpt(key xxh3.Uint128) *block.Block {
	if c != nil {
		if entry := c.getFrom(c.excerpts, key); entry != nil {
			return entry.Block
		}
	}
	return nil
}

func (c *Cache) getFrom(s shelf, hash xxh3.Uint128) *cached {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := s[hash]
	if entry != nil {
		c.clock++
		entry.used, entry.uses = c.clock, entry.uses+1
	}
	return entry
}

// put keeps b, which no search has yet seen, and returns it or the copy that
// another search put first.
func (c *Cache) put(hash xxh3.Uint128, b *block.Block, filter []byte) *block.Block {
	return c.putOn(c.blocks, hash, b, filter)
}

func (c *Cache) putExcerpt(key xxh3.Uint128, b *block.Block) *block.Block {
	return c.putOn(c.excerpts, key, b, nil)
}

func (c *Cache) putOn(s shelf, hash xxh3.Uint128, b *block.Block, filter []byte) *block.Block {
	c.mu.Lock()
	defer c.mu.Unlock()
	if entry := s[hash]; entry != nil {
		return entry.Block
	}
	c.clock++
	entry := &cached{Block: b, filter: filter, used: c.clock}
	b.OnGrow(func(bytes int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if s[hash] == entry {
			c.charge(entry, bytes)
		}
	})
	s[hash] = entry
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
	for c.count(entry, int64(bytes)); c.bytes > c.limit && len(c.blocks)+len(c.excerpts) > 1; {
		c.evict()
	}
}

func (c *Cache) count(entry *cached, bytes int64) {
	if c.bytes += bytes; entry.filter == nil {
		c.excerptBytes += bytes
	}
}

// evict drops a block or an excerpt. Either takes about as long to get back, so
// excerpts go first only if they are stale for their size, or crowd the blocks.
func (c *Cache) evict() {
	from := c.blocks
	hash, entry := c.stalest(from)
	if key, excerpt := c.stalest(c.excerpts); excerpt != nil && (entry == nil || c.excerptBytes > c.limit/2 || c.waste(excerpt) > c.waste(entry)) {
		from, hash, entry = c.excerpts, key, excerpt
	}
	c.count(entry, -entry.bytes)
	delete(from, hash)
}

// waste is an entry's bytes times the look-ups since its last use. A block that has just
// been read counts as a little stale, as there is always one while the cache is short.
func (c *Cache) waste(entry *cached) float64 {
	return float64(entry.bytes) * float64(c.clock-entry.used+uint64(len(c.excerpts)))
}

// stalest returns the least recently used of a few entries, taken at random. Strict
// LRU would miss every time on a repeated search that is a little too large.
// Equal ages go by last use, so that map order decides only which are looked at.
func (c *Cache) stalest(s shelf) (hash xxh3.Uint128, oldest *cached) {
	looks := 16
	for h, entry := range s {
		if oldest == nil || cmp.Or(cmp.Compare(c.age(entry), c.age(oldest)), cmp.Compare(oldest.used, entry.used)) > 0 {
			hash, oldest = h, entry
		}
		if looks--; looks == 0 {
			break
		}
	}
	return hash, oldest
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
