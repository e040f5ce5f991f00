package segment

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

func TestWaysToCountOneQueryDisplaceEachOtherOnlyInAFullMemo(t *testing.T) {
	t.Parallel()
	records := make([]line.Record, 4000)
	for i := range records {
		records[i] = line.Record{Time: int64(i), Message: "paid", Fields: []line.Field{{Name: "host", Value: fmt.Sprint("h", i%7)}}}
	}
	u := Union{Sources: []Source{memtableOf(t, 1, []*line.Batch{newBatch(1, records)}).Snapshot()}}
	for otherBytes, want := range map[int64]int{0: 2, maxMemoBytes * 7 / 8: 1} {
		p := NewPlan(syntax.MustParse("paid").Plan)
		p.memo.grow(otherBytes)
		for turn := range int64(6) {
			from, step := turn+turn%2*3000, 100+turn%2
			values := &ValueCount{Tallies: []*ValueTally{slidingNumberings.NewTally(p, "host")}}
			for _, c := range []Counter{u.Count(p, from, 4000, &Counts{Step: step}), u.CountValues(p, from, 4000, values)} {
				if err := finish(c); err != nil {
					t.Fatal(err)
				}
			}
		}
		for _, slot := range p.memo.tables {
			if e := slot.entry; len(e.tallies) != want || len(e.values) != want || p.memo.bytes.Load() != otherBytes+slot.bytes() {
				t.Errorf("beside %d bytes, there are %d tallies and %d of values, in %d bytes", otherBytes, len(e.tallies), len(e.values), p.memo.bytes.Load())
			}
		}
	}
}
