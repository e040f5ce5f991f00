package node

import (
	"context"
	"runtime/debug"

	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/base/machine"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// boundMemory keeps the process under a third of its memory limit, or 1 GiB if that is more, until ctx ends.
func (n *Node) boundMemory(ctx context.Context) {
	// A merge can grow by the margin before a collection has measured it.
	const least, margin = 1 << 30, 96 << 20
	bound := memoryBound{bytes: max(least, debug.SetMemoryLimit(-1)/3) - margin}
	defer gosched.LimitGarbage(0)
	gosched.ReviewLimit(ctx, func(heap gosched.Memory) int64 {
		cached := n.stores.CachedBytes()
		heapBytes, cacheBytes := bound.review(heap, machine.ResidentBytes(), int64(cached))
		n.stores.SetCacheRoom(cacheBytes)
		budget := min(heapBytes, heap.LimitFor(heapBudget(cached, segment.BuildingBytes())))
		// From 95% of its limit the runtime gives back scattered pages. So where searches need huge
		// ones, collections keep the heap within the budget, and the limit lies further off. See journal/searching/huge-pages.md.
		gosched.LimitGarbage(budget - budget/20 - heap.InUseBytes)
		return min(heapBytes, budget+int64(cached/2))
	})
}

// memoryBound decides what gives way when a merge, a queue of tables and a full cache come together. Each has its own
// limit, but their sum may not fit. First the room for garbage falls to an eighth of what is in use. Then the stores must give some up.
type memoryBound struct {
	bytes int64
	// uncachedBytes were in use beside the cache, after the last of so many collections.
	uncachedBytes, collections int64
}

// review returns the most that the heap may take, and the most of that which the cache may.
func (b *memoryBound) review(heap gosched.Memory, residentBytes, cachedBytes int64) (heapBytes, cacheBytes int64) {
	if heap.Collections != b.collections { // What the cache has dropped since then still counts as in use.
		b.uncachedBytes, b.collections = heap.InUseBytes-cachedBytes, heap.Collections
	}
	const garbageShare = 8
	room := b.bytes - max(0, residentBytes-heap.HeldBytes)
	return max(room, heap.InUseBytes+heap.InUseBytes/garbageShare), room - room/(garbageShare+1) - b.uncachedBytes
}

// heapBudget returns what the collector holds the heap to, if it can, given the memory of the cache and that
// which seals and merges have outside the heap. It leaves them enough of a GiB, and the rest of a machine to the page cache.
//
// The cache comes on top of the budget while they do not need the room. Otherwise it would leave so little for garbage that a busy node collected every second.
func heapBudget(cachedBytes, buildingBytes int) int64 {
	const least, mostExtra, step = 512 << 20, 288 << 20, 32 << 20
	extra := max(0, min(cachedBytes+step, mostExtra)-buildingBytes)
	return least + int64(extra/step*step) // Each change stops the world.
}
