package page

import (
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
)

// Cache keeps the checked bytes that searches come back to, and small things that are worked out from them.
// A hit saves a system call, a copy and a checksum. Nothing depends on it: a miss is an ordinary read.
//
// Most items are admitted at their third miss, and only in place of items that have not been used since their
// first. So one pass over a day copies nothing into the cache, and passes that are repeated
// displace nothing that is used more often. An item never changes, so a reader may go on using one that is evicted.
//
// It is safe for concurrent use.
type Cache struct {
	// clock counts pieces of work.
	clock  atomic.Uint64
	shards [cacheShards]cacheShard
	// keepsFrames is set by NewDenseCache.
	keepsFrames bool
	// shortcuts has derived items that were found lately, so that the next use needs no lock and no map.
	shortcuts [1 << 15]atomic.Pointer[item]
}

const (
	cacheShards = 8
	// admitAfter is how many pieces of work must miss an item.
	admitAfter = 3
	// Admitting a chunk takes ten times as long as reading a page. So that no search pays for many, each
	// piece of work earns the cache so many bytes of admissions, and it saves up no more than maxCredit.
	creditPerWork, maxCredit = 24 << 10, 1 << 20
	// A shard remembers a miss for every bytesPerMiss of its room.
	bytesPerMiss = 4 << 10
	// itemOverhead is about the memory of an item's entries in a shard.
	itemOverhead = 160
	// victimChoices is how many items are compared to find one that has long been unused.
	victimChoices = 6
)

// When says how soon an item that is missed earns a place.
type When int

const (
	// Soon is for an item that takes little more to make than a miss does.
	Soon When = iota
	// Late is for one that may take ten times as long.
	Late
	// VeryLate is for one that takes as long as it saves in some tens of uses.
	VeryLate
	// AtOnce is for a small item that a miss has to make anyway, at great cost.
	AtOnce
	// Never is for a miss that should not count.
	Never
	// soonIfRoom is Soon until the cache is full, and then Late. It is for the chunk around
	// one of a line's or a vocabulary's scattered parts, which seldom comes back before it has been displaced.
	soonIfRoom
)

// misses returns how many pieces of work must miss an item. A search misses the like item in
// each of its segments. So the number varies, lest one search make all those of a costly kind.
func (w When) misses(hash uint64) int {
	switch w {
	case Late:
		return 6 + int(hash>>32%8)
	case VeryLate:
		return 24 + int(hash>>32%32)
	default:
		return admitAfter
	}
}

// key names some pages of a file, or, if pages is negative, something that is derived from the file.
type key struct {
	file         uint64
	first, pages int64
}

func (k key) hash() uint64 {
	const golden = 0x9e3779b97f4a7c15
	h := ((k.file*golden+uint64(k.first))*golden + uint64(k.pages)) * golden
	return (h ^ h>>32) * golden >> 16
}

type item struct {
	key key
	// used is what the cache's clock read when the item was last looked up.
	used atomic.Uint64
	// derived points to the thing, if the item is not pages.
	derived any
	data    []byte
	bytes   int
	// shortcut, if set, is the place among the cache's shortcuts that may have the item. It is under the shard's mu.
	shortcut *atomic.Pointer[item]
	// slot, if set, is the item's place in a file's index. It is under the shard's mu.
	slot *slot
}

// slot has all that a reader needs of a chunk, since a look at its item would wait for memory once more.
type slot struct {
	data atomic.Pointer[[chunkBytes]byte]
	used atomic.Uint64
}

// link moves the item from its slot to another. Either may be nil.
func (i *item) link(to *slot) {
	if i.slot != nil {
		i.slot.data.Store(nil)
	}
	i.slot = to
	if to != nil {
		to.data.Store((*[chunkBytes]byte)(i.data[:chunkBytes]))
	}
}

// lastUsed returns what the cache's clock read when the item was last used.
func (i *item) lastUsed() uint64 {
	if i.slot == nil {
		return i.used.Load()
	}
	return max(i.used.Load(), i.slot.used.Load())
}

// miss has when an item was first and last missed, and by how many pieces of work.
type miss struct {
	hash        uint64
	first, last uint64
	count       int
}

type cacheShard struct {
	mu sync.Mutex
	// room is the size, unless Limit has changed it.
	size, room, bytes int
	byKey             map[key]*item
	// items has them all again, and files has the file of each, which is quicker to go through.
	items []*item
	files []uint64
	// hand is where in items the search for a victim goes on.
	hand   int
	misses []miss
	// held counts the items by their hashes.
	held []uint16
	// credit is the bytes that the shard could admit when the clock stood at credited.
	credit   int
	credited uint64
}

// NewCache returns a cache of up to about so many bytes.
func NewCache(bytes int) *Cache {
	c := new(Cache)
	c.clock.Store(passingLag)
	for i := range c.shards {
		c.shards[i] = cacheShard{size: bytes / cacheShards, room: bytes / cacheShards, byKey: map[key]*item{}}
	}
	return c
}

// NewDenseCache returns one that keeps unpacked Frames too. It is for files that are often searched although they are dense.
func NewDenseCache(bytes int) *Cache {
	c := NewCache(bytes)
	c.keepsFrames = true
	return c
}

// Bytes returns the memory of what the cache holds.
func (c *Cache) Bytes() (bytes int) {
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		bytes += s.bytes
		s.mu.Unlock()
	}
	return bytes
}

// Size returns the room that the cache began with.
func (c *Cache) Size() int { return cacheShards * c.shards[0].size }

// Limit holds the cache to so many bytes until the next call, though to no less than a quarter of its size and no more than twice that size.
func (c *Cache) Limit(bytes int64) {
	for i := range c.shards {
		for !c.shards[i].shrink(bytes/cacheShards, c.clock.Load()) {
			runtime.Gosched()
		}
	}
}

// shrink sets the room, and reports whether the items now fit. It removes only a few, so that no search waits long.
func (s *cacheShard) shrink(room int64, now uint64) (fits bool) {
	const itemsAtOnce = 64
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room = int(min(max(room, int64(s.size/4)), 2*int64(s.size)))
	for i := 0; i < itemsAtOnce && s.bytes > s.room; i++ {
		s.remove(s.victim(now))
	}
	return s.bytes <= s.room
}

// Forget drops all the items of a file.
func (c *Cache) Forget(file uint64) {
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		for at := len(s.items) - 1; at >= 0; at-- {
			if s.files[at] == file {
				s.remove(at)
			}
		}
		s.mu.Unlock()
	}
}

// shortcutFor puts the things of one file and kind side by side, since a line needs one for each column.
func (c *Cache) shortcutFor(k key) *atomic.Pointer[item] {
	return &c.shortcuts[(key{k.file, 0, k.pages}.hash()+uint64(k.first))%uint64(len(c.shortcuts))]
}

// getDerived is get for a derived item.
func (c *Cache) getDerived(k key, bytes int, when When, now uint64) (found *item, admit bool) {
	found = c.shortcutFor(k).Load()
	if found == nil || found.key != k {
		return c.get(k, bytes, when, now, nil)
	}
	markUsed(&found.used, now)
	return found, false
}

// markUsed notes a use, and counts it for the next few pieces of work too. An atomic store waits
// for all earlier loads, so one at every use would keep the processor from overlapping them.
func markUsed(used *atomic.Uint64, now uint64) {
	const lasts = 64
	if used.Load() < now {
		used.Store(now + lasts)
	}
}

// get returns an item, and makes slot, which may be nil, point to it until it is evicted.
// If there is none, it reports whether the caller should put one of about this size.
func (c *Cache) get(k key, bytes int, when When, now uint64, slot *slot) (found *item, admit bool) {
	hash := k.hash()
	s := &c.shards[hash%cacheShards]
	s.mu.Lock()
	defer s.mu.Unlock()
	if *s.heldLike(hash) > 0 { // Most misses are spared the map, which waits for memory several times.
		found = s.byKey[k]
	}
	if found != nil {
		found.used.Store(max(now, found.used.Load()))
		found.link(slot)
		if found.derived != nil {
			found.shortcut = c.shortcutFor(k)
			found.shortcut.Store(found)
		}
		return found, false
	}
	return nil, when != Never && bytes <= s.room/4 && (when == AtOnce || s.noteMiss(hash, bytes, when, now))
}

// heldLike returns the count of the items whose hashes are like this one.
func (s *cacheShard) heldLike(hash uint64) *uint16 {
	if s.held == nil {
		s.held = make([]uint16, 1<<bits.Len(uint(s.size/bytesPerMiss)))
	}
	return &s.held[hash/cacheShards&uint64(len(s.held)-1)]
}

// missOf returns the place for an item's misses. Those that must be remembered for long have places of their own.
func (s *cacheShard) missOf(hash uint64, when When) *miss {
	places := 1 + s.size/bytesPerMiss
	if s.misses == nil {
		s.misses = make([]miss, places+1+places/8)
	}
	if when == VeryLate {
		return &s.misses[places+int(hash/cacheShards%uint64(1+places/8))]
	}
	return &s.misses[hash/cacheShards%uint64(places)]
}

// noteMiss reports whether this miss earns the item a place.
func (s *cacheShard) noteMiss(hash uint64, bytes int, when When, now uint64) bool {
	if when == soonIfRoom && s.isNearlyFull() {
		when = Late
	}
	m, needed := s.missOf(hash, when), when.misses(hash)
	if m.hash != hash {
		*m = miss{hash: hash, first: now}
	}
	if m.last != now {
		m.last = now
		m.count++
	}
	if now > s.credited {
		s.credit = min(s.credit+int(now-s.credited)*creditPerWork/cacheShards, maxCredit/cacheShards)
		s.credited = now
	}
	if m.count < needed || s.credit <= 0 {
		return false
	}
	// An item that has had to wait for more misses is judged by the time that admitAfter of them took.
	since := now - (now-min(m.first, now))*(admitAfter-1)/uint64(needed-1)
	*m = miss{}
	for s.bytes+bytes > s.room {
		victim := s.victim(now)
		if s.items[victim].standing(now) >= since {
			return false
		}
		s.remove(victim)
		if when == VeryLate { // It may displace hundreds, of which some will have been used. So the first speaks for all.
			break
		}
	}
	s.credit -= bytes
	return true
}

func (c *Cache) put(added *item, now uint64) {
	added.used.Store(now)
	s := &c.shards[added.key.hash()%cacheShards]
	added.bytes += itemOverhead
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byKey[added.key] != nil || added.bytes > s.room/2 {
		return
	}
	for s.bytes+added.bytes > s.room {
		s.remove(s.victim(now))
	}
	s.byKey[added.key] = added
	*s.heldLike(added.key.hash())++
	s.items, s.files = append(s.items, added), append(s.files, added.key.file)
	s.bytes += added.bytes
}

// victim returns the place of the lowest standing of the next few items. There must be one.
func (s *cacheShard) victim(now uint64) int {
	oldest := s.hand % len(s.items)
	for range victimChoices {
		s.hand = (s.hand + 1) % len(s.items)
		if s.items[s.hand].standing(now) < s.items[oldest].standing(now) {
			oldest = s.hand
		}
	}
	return oldest
}

func (s *cacheShard) remove(at int) {
	last := len(s.items) - 1
	s.items[at].link(nil)
	if shortcut := s.items[at].shortcut; shortcut != nil {
		shortcut.CompareAndSwap(s.items[at], nil)
	}
	s.bytes -= s.items[at].bytes
	delete(s.byKey, s.items[at].key)
	*s.heldLike(s.items[at].key.hash())--
	s.items[at], s.items[last] = s.items[last], nil
	s.files[at] = s.files[last]
	s.items, s.files = s.items[:last], s.files[:last]
}
