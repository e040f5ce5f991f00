package member

import "testing"

func TestACrowdAddsHeadroomOnlyToASmallHeap(t *testing.T) {
	const ballastBytes = 128 << 20
	for usedMiB, want := range map[int64]int{0: 200, 40: 125, 64: 100, 100: 50, 128: 50, 256: 50, 4000: 50} {
		if got := crowdedPercent(usedMiB<<20, ballastBytes); got != want {
			t.Errorf("with %d MiB in use the heap may grow by %d%%, want %d%%", usedMiB, got, want)
		}
	}
}
