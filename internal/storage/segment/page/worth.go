package page

// A full cache weighs what its items save. journal/searching/ordinary-job.md has the measurements.

// standing is when an item was last used, for the choice of a victim.
// A derived item saves far more for its bytes than a chunk does, so it ages more slowly.
func (i *item) standing(now uint64) uint64 {
	const slower = 8
	used := min(i.lastUsed(), now)
	if i.derived == nil {
		return used
	}
	return now - (now-used)/slower
}

// whenToCache says how soon a read of the pages from first to last earns their chunk a place.
func (w *Window) whenToCache(first, last int64) When {
	const fewPages = chunkPages / 2
	if last-first < fewPages && !w.Scanning {
		return soonIfRoom
	}
	return Soon
}

func (s *cacheShard) isNearlyFull() bool { return s.bytes > s.room-s.room/16 }
