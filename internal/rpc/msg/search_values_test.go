package msg

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPackedCountsAddUpToWhatWasPacked(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		counts := make([]uint32, PackedPlaces(rng.IntN(400)))
		want, oneIn, widest := make([]uint64, len(counts)), 1+rng.IntN(1<<rng.IntN(9)), rng.IntN(32)
		for i := range counts {
			if rng.IntN(oneIn) == 0 {
				counts[i] = rng.Uint32N(1 << widest)
			}
			want[i] = 2 * uint64(counts[i])
		}
		packed, sums := PackCounts(nil, counts), make([]uint64, len(counts))
		most, err := packed.Check(len(counts))
		packed.AddTo(sums)
		packed.addPlainly(sums)
		if err != nil || !slices.Equal(sums, want) || most < uint64(slices.Max(append(counts, 0))) {
			t.Fatalf("%v twice gave %v, at most %d, and %v", counts, sums, most, err)
		}
	}
}

func FuzzPackedCounts(f *testing.F) {
	f.Add([]byte(PackCounts(nil, []uint32{7: 1 << 20, 95: 3})))
	f.Add([]byte{0xff, 1})
	f.Add(slices.Repeat([]byte{0xe0}, 3))
	f.Fuzz(func(t *testing.T, data []byte) {
		sums := make([]uint64, 128)
		if most, err := PackedCounts(data).Check(len(sums)); err == nil {
			if PackedCounts(data).AddTo(sums); slices.Max(sums) > most {
				t.Errorf("%v are said to be at most %d", sums, most)
			}
		}
	})
}

// BenchmarkPackedCounts packs, checks and sums one shard's count of 4,000 busy hosts.
func BenchmarkPackedCounts(b *testing.B) {
	counts, sums := make([]uint32, 4000), make([]uint64, 4000)
	for i := range counts {
		counts[i] = uint32(rand.ExpFloat64() * 900)
	}
	packed := PackCounts(nil, counts)
	b.Run("pack", func(b *testing.B) {
		for b.Loop() {
			packed = PackCounts(packed[:0], counts)
		}
	})
	b.Run("sum", func(b *testing.B) {
		for b.Loop() {
			_, _ = packed.Check(len(sums))
			packed.AddTo(sums)
		}
	})
}
