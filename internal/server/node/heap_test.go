package node

import (
	"testing"

	"github.com/shardlight/shardlight/internal/base/gosched"
)

func TestTheCacheRaisesTheHeapBudgetUnlessAMergeNeedsTheRoom(t *testing.T) {
	for _, c := range []struct{ cachedMiB, buildingMiB, wantMiB int }{
		{0, 20, 512}, {255, 0, 768}, {1024, 0, 800}, {255, 100, 672}, {1024, 500, 512},
	} {
		if got := heapBudget(c.cachedMiB<<20, c.buildingMiB<<20) >> 20; got != int64(c.wantMiB) {
			t.Errorf("%+v: got %d MiB", c, got)
		}
	}
}

func TestGarbageAndThenTheCacheGiveWayToAMerge(t *testing.T) {
	const mib = 1 << 20
	bound := memoryBound{bytes: 960 * mib}
	for _, c := range []struct {
		what                                string
		collections, inUse, outside, cached int64
		wantHeap, wantCache                 int64
	}{
		{"calm", 1, 400, 60, 256, 900, 656},
		{"a merge leaves less for garbage", 2, 640, 240, 256, 720, 256},
		{"tables queue beside it", 3, 704, 240, 256, 792, 192},
		{"what the cache has dropped is not yet collected", 3, 704, 240, 192, 792, 192},
		{"now it is", 4, 640, 240, 192, 720, 192},
		{"the merge has ended", 5, 450, 60, 192, 900, 542},
	} {
		memory := gosched.Memory{HeldBytes: 700 * mib, InUseBytes: c.inUse * mib, Collections: c.collections}
		heap, cache := bound.review(memory, memory.HeldBytes+c.outside*mib, c.cached*mib)
		if heap/mib != c.wantHeap || cache/mib != c.wantCache {
			t.Errorf("%+v: got a heap of %d MiB and a cache of %d", c, heap/mib, cache/mib)
		}
	}
}
