package columnar

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

func TestStepsOfSearchesThatOverlapOrAreCancelledMakeThePlainLists(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		lines, values := 1+random.IntN(3000), 1+random.IntN(1<<random.IntN(12))
		const absent = -1
		valueOf, want := make([]int, lines), make([][]uint32, values)
		for row := range valueOf {
			valueOf[row] = absent + random.IntN(values+1)
			if v := valueOf[row]; v != absent {
				want[v] = append(want[v], uint32(row))
			}
		}
		read := func(first int, lane *packed.Values) (mask uint64) {
			for i, v := range valueOf[first:min(first+packed.LaneValues, lines)] {
				if v != absent {
					lane[i], mask = uint64(v), mask|1<<i
				}
			}
			if random.IntN(10) == 0 {
				page.Fail(context.Canceled)
			}
			return mask
		}
		list, rows := newInverted(values), 1+random.IntN(1000)
		step := func() {
			defer page.Catch(new(error))
			list.step(lines, rows, read)
		}
		var searches sync.WaitGroup
		for range 3 {
			searches.Go(func() {
				for !list.ready.Load() {
					step()
				}
				step() // A search may have seen the list unfinished just before another finished it.
				for v := range values {
					if got := list.rows[list.starts[v]:list.starts[v+1]]; !slices.Equal(got, want[v]) {
						t.Errorf("seed %d: value %d has rows %v, want %v", seed, v, got, want[v])
						return
					}
				}
			})
		}
		searches.Wait()
	}
}
