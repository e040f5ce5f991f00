package node

// heapBudget returns what the collector holds the heap to, if it can.
//
// A node that only takes writes gets half a GiB, which leaves as much for a merge's lists outside the heap. One that is
// searched also gets its cache, and as much again for garbage, since each collection has to go through all that is cached.
func heapBudget(cachedBytes int) int64 { return 512<<20 + 2*int64(cachedBytes) }
