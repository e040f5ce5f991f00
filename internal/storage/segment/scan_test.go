package segment

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// Every batch spans the whole range here, so a memory table must cut each window out of far more rows.
func TestScanOfOverlappingBatches(t *testing.T) {
	t.Parallel()
	everything, err := syntax.Parse("*")
	if err != nil {
		t.Fatal(err)
	}
	for _, times := range []int64{1, 3, 50, 1 << 30} {
		t.Run(fmt.Sprint(times, "times"), func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, uint64(times)))
			var m model
			for number := range uint64(60) {
				records := make([]line.Record, 100)
				for i := range records {
					records[i] = line.Record{Time: random.Int64N(times), Message: "m"}
				}
				m.add(newBatch(number, records), records)
			}
			m.sort()
			source := memtableOf(t, 0, m.batches).Snapshot()
			want := m.lines[1001:5000]
			keys := Range{After: m.lines[1000].Key(), Before: m.lines[5000].Key()}
			for _, descending := range []bool{false, true} {
				got, err := scanAll(t, source.Scan(NewPlan(everything.Plan), keys, descending), descending)
				if err != nil {
					t.Fatal(err)
				}
				if descending {
					slices.Reverse(got)
				}
				if !slices.EqualFunc(got, want, func(a line.Line, b modelLine) bool { return a.ID == b.ID }) {
					t.Errorf("descending=%t: the scan's %d lines are not the %d wanted, in order", descending, len(got), len(want))
				}
			}
		})
	}
}
