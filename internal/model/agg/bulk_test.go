package agg

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestAddingInBulkChangesNoResult(t *testing.T) {
	p := planOf(t, "p0(v), p20(v), p50(v), p99(v), p100(v), min(v), max(v), sum(v), avg(v), distinct(v)")
	odd := []string{"0", "-0", "slow", "1.5s", "1e300", "-1e-300", "2305843009213693951", "-9223372036854775807", "0.001"}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		values, offset := make([]*Value, 2+random.IntN(300)), 600*random.IntN(3)-1100
		for i := 1; i < len(values); i++ {
			values[i] = &Value{Text: fmt.Sprint(offset + random.IntN(1000))}
			if seed%2 == 0 && random.IntN(20) == 0 {
				values[i].Text = odd[random.IntN(len(odd))]
			}
		}
		bulk, plain := p.NewTable(), p.NewStates()
		cell := bulk.AddLines("", 0, 0)
		for range 1 + random.IntN(5) {
			indexes := make([]uint16, random.IntN(1<<random.IntN(10)))
			for i := range indexes {
				indexes[i] = uint16(random.IntN(len(values)))
			}
			for slot, state := range plain {
				bulk.AddEach(cell, slot, values, indexes)
				for _, i := range indexes {
					if values[i] != nil {
						state.Add(&Value{Text: values[i].Text}, 1)
					}
				}
			}
		}
		merged := p.NewTable()
		merged.Absorb(bulk)
		if got, want := merged.Results(0, 0), p.Results(plain, 0, 0); !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}

func TestBinsCountBeyond32Bits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var h, merged histogram
	values, want := make([]*Value, 3*denseFrom), map[int]uint64{}
	for i := range values {
		values[i] = &Value{Text: fmt.Sprint(i * i)}
		h.Add(values[i], math.MaxUint32-1)
		want[values[i].bin] += math.MaxUint32 - 1
	}
	for range 2000 {
		i := uint16(random.IntN(len(values)))
		h.addEach(values, []uint16{i, i, i})
		want[values[i].bin] += 3
	}
	for range 2 {
		States{&merged}.Absorb(States{&h})
	}
	below := uint64(0)
	for _, v := range values {
		if count := 2 * want[v.bin]; count > 0 {
			if first, last := merged.counts.at(below+1), merged.counts.at(below+count); first != v.bin || last != v.bin {
				t.Fatalf("the ranks of bin %d lie in %d to %d", v.bin, first, last)
			}
			below, want[v.bin] = below+count, 0
		}
	}
	if got := merged.counts.total(); got != below {
		t.Errorf("%d numbers, want %d", got, below)
	}
}

func TestACellRanksAsItsResultDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	table := planOf(t, "p90(v)").NewTable()
	for i := range 60 {
		cell := table.AddLines(fmt.Sprint(i), 0, 1)
		for range random.IntN(4) {
			table.Add(cell, 0, &Value{Text: []string{"-1e999", "-2", "0", "3", "3.01", "1e999"}[random.IntN(6)]}, 1+random.Uint32N(20))
		}
	}
	for cell := range table.All {
		for other := range table.All {
			a, b := table.Results(0, int32(cell))[0], table.Results(0, int32(other))[0]
			if want := b.Valid && (!a.Valid || a.Number < b.Number); table.RanksBelow(0, cell, b) != want {
				t.Fatalf("%+v follows %+v: want %v", a, b, want)
			}
		}
	}
}
