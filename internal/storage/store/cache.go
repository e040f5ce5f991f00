package store

import "runtime/debug"

// CacheBytes returns a SharedConfig.CacheBytes that suits the process's memory limit. A node of 4 GB gets
// 256 MiB, which holds what searches use of the last half hour of three busy replicas.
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

// SetCacheRoom says how much memory the rest of the process leaves for the cache, until the next call.
// As that runs short, fewer tables may wait to be sealed. Then the cache shrinks, to as little as a quarter.
func (h *Shared) SetCacheRoom(bytes int64) {
	const inFlightBytes = 96 << 20 // About four tables may arrive before senders stop.
	h.shortOfMemory.Store(bytes < int64(h.CachedBytes())+inFlightBytes)
	if h.cache != nil {
		h.cache.Limit(bytes)
	}
}
