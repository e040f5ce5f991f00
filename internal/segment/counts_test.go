package segment

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/tally"
)

func TestCountsHoldEachLongValueOnce(t *testing.T) {
	var c Counts
	for step := range int64(3) {
		for _, value := range []string{"short", strings.Repeat("a", 100), strings.Repeat("b", 1000)} {
			c.add(tally.Cells{{Bucket: Bucket{Time: step, Value: value}, Lines: 1}})
		}
	}
	if len(c.Buckets) != 9 || c.LongBytes != 1100 {
		t.Errorf("%d buckets, and %d bytes of long values", len(c.Buckets), c.LongBytes)
	}
	c.Drop(func(b Bucket, _ uint64) bool { return b.Time == 0 || b.Value[0] == 'b' })
	if len(c.Buckets) != 4 || c.LongBytes != 100 {
		t.Errorf("%d buckets are left, and %d bytes", len(c.Buckets), c.LongBytes)
	}
}

// The lines share their text, so one block holds 40 MB of them.
func TestABlockOfLongValuesIsCountedInPieces(t *testing.T) {
	for _, format := range []string{"%d%.0d", "%d and %d"} {
		var m model
		records := make([]line.Record, 4000)
		for i := range records {
			records[i] = line.Record{Time: int64(i), Message: fmt.Sprintf(format, i%3000, 0) + strings.Repeat(" long", 2000)}
		}
		for batch := range slices.Chunk(records, 1000) {
			m.add(batch, false)
		}
		s, q := openOf(t, NewCache(1<<30), fileOf(t, nil, memtableOf(t, 1, m.batches))), query.MustParse("long")
		for _, step := range []int64{0, 0, 700} { // the second meets what the block remembers
			m.checkCount(t, s, q, math.MinInt64, math.MaxInt64, step, query.MessageField)
		}
		counts := Counts{By: query.MessageField}
		counter := s.Count(NewPlan(q), math.MinInt64, math.MaxInt64, &counts)
		for done, before := false, 0; !done; before = counts.LongBytes {
			var err error
			done, err = counter.Next()
			if must(t, err); counts.LongBytes-before > maxStepBytes {
				t.Fatalf("%s: one step added %d bytes", format, counts.LongBytes-before)
			}
		}
	}
}
