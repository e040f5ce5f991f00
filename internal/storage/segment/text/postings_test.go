package text

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

func randomPostings(random *rand.Rand, count, gapBits, lengthBits int) (list []byte, end int) {
	runs := make([]run, count)
	for i := range runs {
		from := end + 1 + random.IntN(1<<random.IntN(gapBits))
		end = from + 1 + random.IntN(1<<random.IntN(lengthBits))
		runs[i] = run{uint32(from), uint32(end)}
	}
	return appendRuns(nil, runs), end
}

func TestVectorsDecodeTheSamePostings(t *testing.T) {
	if !hasVectors {
		t.Skip("the processor lacks the instructions")
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		list, end := randomPostings(random, 1+random.IntN(100), 1+random.IntN(23), 1+random.IntN(1+random.IntN(10)))
		if random.IntN(4) == 0 { // Neither may go past the list or the set, whatever the bytes.
			list[random.IntN(len(list))] = byte(random.Uint32())
			list, end = list[:1+random.IntN(len(list))], random.IntN(end)
		}
		list = slices.Grow(list, 4)
		got, want := rowset.New(end), rowset.New(end)
		gotAt, gotEnd := addRunsByVectors(got, list, 0, 0)
		wantAt, wantEnd := addRunsOneByOne(want, list, 0, 0)
		if gotAt != wantAt || gotEnd != wantEnd || !slices.Equal(got, want) {
			t.Fatalf("%x: stopped at byte %d and string %d, want %d and %d, and the same set", list, gotAt, gotEnd, wantAt, wantEnd)
		}
	}
}

func BenchmarkPostings(b *testing.B) {
	list, end := randomPostings(rand.New(rand.NewPCG(1, 2)), 10_000, 8, 1)
	set := rowset.New(end)
	for name, add := range map[string]func(rowset.Set, []byte, int, int) (int, int){"default": addShortRuns, "plain": addRunsOneByOne} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				add(set, list, 0, 0)
			}
		})
	}
}
