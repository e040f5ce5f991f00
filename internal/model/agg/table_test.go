package agg

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/query"
)

// However often tables narrow and pages end, each cell arrives once, with all its lines.
func TestRangesAndPagesHaveEachCellOnce(t *testing.T) {
	plan, err := NewPlan(&query.Plan{Aggregate: &query.Stats{Functions: []query.Function{{Name: "sum", Field: "n"}}}})
	if err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, func(t *rapid.T) {
		seed, groups, steps := rapid.Uint64().Draw(t, "seed"), rapid.IntRange(1, 1500).Draw(t, "groups"), rapid.Int64Range(1, 900).Draw(t, "steps")
		room, credit := rapid.IntRange(100, 2000).Draw(t, "room"), rapid.IntRange(0, 5000).Draw(t, "credit")
		want, got := map[string]float64{}, map[string]float64{}
		merged := plan.NewTable()
		for from := (Place{}); from != LastPlace; {
			table, rng := plan.NewTable(), rand.New(rand.NewPCG(seed, 0))
			table.From = from
			clear(want)
			for i := range 1500 {
				group, step := rng.IntN(groups), rng.Int64N(steps)-3
				key := fmt.Sprintf("%0*d", group%2*200, group)
				want[fmt.Sprint(key, " ", step)] += float64(i)
				if cell := table.AddLines(key, step, 1); cell != None {
					table.Add(cell, 0, &Value{Text: fmt.Sprint(i)}, 1)
				}
				if table.Len() > room && !table.Narrow() {
					t.Fatal("the table cannot narrow")
				}
			}
			for order := table.Order(); len(order) > 0; {
				page, taken := table.AppendCells(nil, order, credit, true)
				if err := plan.EachCell(page, merged.Merge); err != nil || len(page) > credit && taken > 1 {
					t.Fatalf("%d cells in %d bytes: %v", taken, len(page), err)
				}
				if taken < len(order) && !table.Place(int(order[taken-1])).Before(table.Place(int(order[taken]))) {
					t.Fatal("a page ends after the next one's start")
				}
				order = order[taken:]
			}
			from = table.To
		}
		for cells := range merged.Groups {
			for _, cell := range cells {
				got[fmt.Sprint(merged.Key(int(cells[0])), " ", merged.Step(int(cell)))] += merged.Results(0, cell)[0].Number
			}
		}
		if !maps.Equal(got, want) {
			t.Fatalf("%d cells differ from the %d wanted", len(got), len(want))
		}
	})
}

func TestKeysWithOneHashStayApartAndOnOnePage(t *testing.T) {
	plan, _ := NewPlan(new(query.Plan))
	table := plan.NewTable()
	const keys = 300_000 // About ten pairs have the same hash.
	for i := range 2 * keys {
		table.AddLines(fmt.Sprint(i%keys), int64(i/keys), 1)
	}
	pairs := 0
	for order := table.Order(); len(order) > 0; {
		_, taken := table.AppendCells(nil, order, 0, true)
		order, pairs = order[taken:], pairs+taken-1
	}
	for cells := range table.Groups {
		if len(cells) != 2 || table.Key(int(cells[0])) != table.Key(int(cells[1])) {
			t.Fatalf("a group has the cells %v", cells)
		}
	}
	if pairs == 0 || table.Len() != 2*keys {
		t.Errorf("%d cells, and %d pages with two", table.Len(), pairs)
	}
}

func TestBinCountsAgreeWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rng, spread := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.Float64Range(0, 20_000).Draw(t, "spread")
		var counts binCounts
		want, got := map[int]uint64{}, map[int]uint64{}
		for range rng.IntN(3000) {
			bin, count := int(rng.NormFloat64()*spread), 1+rng.Uint64N(9)
			counts.add(bin, count)
			want[bin] += count
		}
		for each := range counts.all {
			got[each.bin] += each.count
		}
		if !maps.Equal(got, want) || len(counts.dense) > maxDenseBins {
			t.Fatalf("%d bins, %d of them dense, want %d", len(got), len(counts.dense), len(want))
		}
	})
}

func TestASketchKeepsItsErrorAtEverySize(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var whole sketch
	var halves [2]sketch
	for added, next := 1, maxListed; added < 20_000_000; added++ {
		hash := rng.Uint64()
		whole.add(hash)
		halves[added%2].add(hash)
		if added == next {
			merged := halves[0]
			merged.merge(&halves[1])
			if estimate := whole.estimate(); merged != whole || math.Abs(estimate/float64(added)-1) > distinctError {
				t.Fatalf("%d values are taken for %v, and for %v when merged", added, estimate, merged.estimate())
			}
			next += next / 8
		}
	}
}
