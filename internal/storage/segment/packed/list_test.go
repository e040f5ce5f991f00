package packed

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

func TestShortValuesAreListedInOrder(t *testing.T) { everyWay(t, testShortValuesAreListedInOrder) }

func testShortValuesAreListedInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for try := range 200 {
		spread := min(1<<(try%17), 1<<16-1)
		values, base := make([]uint64, 1+random.IntN(5*blockValues)), random.IntN(1<<16-spread)
		to := 1 + random.IntN(len(values))
		from, live, want := random.IntN(to), rowset.New(len(values)), []uint16{7}
		for i := range values {
			values[i] = uint64(base + random.IntN(spread))
			if random.IntN(1<<(try%4*3)) > 0 {
				continue
			}
			live.Add(i)
			if from <= i && i < to {
				want = append(want, uint16(values[i]+1))
			}
		}
		if got := stored(t, values).AppendShort([]uint16{7}, live, from, to, 1); !slices.Equal(got, want) {
			t.Fatalf("try %d: got %v, want %v", try, got, want)
		}
	}
}
