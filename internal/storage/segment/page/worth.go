package page

// A full cache weighs what its items save. journal/ordinary-job.md has the measurements.

// A derived item saves far more for its bytes than a chunk does. So its use counts as so many pieces of work later, which is some thousands of searches.
const derivedLasts = 1 << 16

// whenToCache says how soon reads of so many pages earn their chunk a place.
// A line's scattered parts take a page each, and seldom come back before the chunk has been displaced.
func (c *Cache) whenToCache(k key, pages int) When {
	const fewPages = 2
	if pages <= fewPages && c.shards[k.hash()%cacheShards].isNearlyFull() {
		return Late
	}
	return Soon
}

func (s *cacheShard) isNearlyFull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes > s.room-s.room/16
}
