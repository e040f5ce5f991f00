package packed

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestOneSorterSortsListsOfAnyLengthAndKeysStably(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	var s Sorter[uint64]
	for range 500 {
		mask := r.Uint64() >> r.IntN(64)
		for range r.IntN(4) {
			mask &= r.Uint64()
		}
		keys := make([]uint64, r.IntN(1<<r.IntN(15)))
		for i := range keys {
			keys[i] = r.Uint64() & mask
		}
		got, want := Sequence(len(keys)), Sequence(len(keys))
		s.Sort(got, keys)
		slices.SortStableFunc(want, func(a, b uint32) int { return cmp.Compare(keys[a], keys[b]) })
		for i := range want {
			if got[i] != want[i] || s.Key(i) != keys[want[i]] {
				t.Fatalf("%d keys within %x: item %d is %d with key %x, want %d", len(keys), mask, i, got[i], s.Key(i), want[i])
			}
		}
	}
}
