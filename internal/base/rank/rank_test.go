package rank

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestSortedAgreesWithASort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := rapid.SliceOf(rapid.IntRange(0, 20)).Draw(t, "s")
		want, got := slices.Sorted(slices.Values(s)), make([]int, len(s))
		for i, v := range Sorted(s, func(a, b *int) int { return *a - *b }) {
			got[i] = *v
		}
		if !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func BenchmarkFirstThousand(b *testing.B) {
	values := rand.New(rand.NewPCG(1, 2)).Perm(100_000)
	s := make([]int, len(values))
	for b.Loop() {
		copy(s, values)
		for i := range Sorted(s, func(a, b *int) int { return *a - *b }) {
			if i == 1000 {
				break
			}
		}
	}
}

func TestLeastAgreesWithASort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, n := rapid.SliceOf(rapid.IntRange(0, 20)).Draw(t, "s"), rapid.IntRange(0, 12).Draw(t, "n")
		want := slices.Sorted(slices.Values(s))[:min(n, len(s))]
		got := Least(s, n, func(a, b int) int { return a - b })
		slices.Sort(got)
		if !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
