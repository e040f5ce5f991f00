package store

import "runtime/debug"

// CacheBytes returns a SharedConfig.CacheBytes that suits the process's memory limit. A node of 4 GB gets
// 256 MiB, which holds most of what searches use of the last half hour of a busy replica.
func CacheBytes() int {
	const share, most = 12, 1 << 30
	return int(min(debug.SetMemoryLimit(-1)/share, most))
}

// CachedBytes returns how much the cache holds now.
func (h *Shared) CachedBytes() int {
	if h.cache == nil {
		return 0
	}
	return h.cache.Bytes()
}

// SetCacheRoom says how much memory the rest of the process leaves for the cache, until the next call. With plenty,
// the cache may double. As that runs short, it goes back to its size, and fewer tables may wait to be sealed. Then it shrinks, to as little as a quarter.
func (h *Shared) SetCacheRoom(bytes int64) {
	if h.cache != nil {
		h.cache.Limit(cacheLimit(bytes, int64(h.cache.Size())))
	}
	h.shortOfMemory.Store(bytes < int64(h.CachedBytes())+inFlightBytes)
}

// inFlightBytes is about four tables, which may arrive before senders stop.
const inFlightBytes = 96 << 20

// cacheLimit lets a cache pass its size only so far that it neither slows senders nor leaves
// the collector short. That matters most to a node which has taken over a lost zone's searches. See journal/searching/spare-cache.md.
func cacheLimit(roomBytes, sizeBytes int64) int64 {
	const untouchedBytes = inFlightBytes + 64<<20
	return max(min(roomBytes, sizeBytes), roomBytes-untouchedBytes)
}
