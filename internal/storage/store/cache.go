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

// LimitCache holds the cache to so many bytes until the next call, though to no less than half of its size.
func (h *Shared) LimitCache(bytes int64) {
	if h.cache != nil {
		h.cache.Limit(bytes)
	}
}
