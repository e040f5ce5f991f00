package node

import "testing"

func TestTheCacheRaisesTheHeapBudgetUnlessAMergeNeedsTheRoom(t *testing.T) {
	for _, c := range []struct{ cachedMiB, buildingMiB, wantMiB int }{
		{0, 20, 512}, {255, 0, 768}, {1024, 0, 800}, {255, 100, 672}, {1024, 500, 512},
	} {
		if got := heapBudget(c.cachedMiB<<20, c.buildingMiB<<20) >> 20; got != int64(c.wantMiB) {
			t.Errorf("%+v: got %d MiB", c, got)
		}
	}
}
