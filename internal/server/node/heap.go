package node

// heapBudget returns what the collector holds the heap to, if it can, given the memory of the cache and that
// which seals and merges have outside the heap. It leaves them enough of a GiB, and the rest of a machine to the page cache.
//
// The cache comes on top of the budget while they do not need the room. Otherwise it would leave so little for garbage that a busy node collected every second.
func heapBudget(cachedBytes, buildingBytes int) int64 {
	const least, mostExtra, step = 512 << 20, 288 << 20, 32 << 20
	extra := max(0, min(cachedBytes+step, mostExtra)-buildingBytes)
	return least + int64(extra/step*step) // Each change stops the world.
}
