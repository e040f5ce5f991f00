package store

import "runtime/debug"

// CacheBytes returns a SharedConfig.CacheBytes that suits the process's memory limit. A node of 4 GB gets
// 384 MiB. Searches use about 256 for each busy shard, and a node serves one and a half while a zone is down.
func CacheBytes() int {
	const share, most = 8, 1 << 30
	return int(min(debug.SetMemoryLimit(-1)/share, most))
}

// CachedBytes returns how much the cache holds now.
func (h *Shared) CachedBytes() int {
	if h.cache == nil {
		return 0
	}
	return h.cache.Bytes()
}
