package segment

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// A plan passes over a segment in which it has found nothing, and keeps its matches while the range moves a little.
// Here the ends of the range cross the matches, back and forth, so a segment is often empty just before it has one.
func TestARangeThatMovesAcrossMatches(t *testing.T) {
	t.Parallel()
	const lines, burstLines = 20_000, 500
	record := func(i int) line.Record {
		return line.Record{Time: int64(i), Message: fmt.Sprint("order ", i), Fields: []line.Field{{Name: "n", Value: fmt.Sprint(i)}}}
	}
	sealed := segmentOf(t, tableOf(t, lines, record))
	UseCache(sealed, NewCache(64<<20))
	u, w := Union{Sources: []Source{sealed}}, newWorld(1)
	for range 100 {
		// Single lines stay a list, and bursts do not.
		near, burst := []int{burstLines + w.IntN(100), lines - burstLines - w.IntN(100)}, []int{1, burstLines}[w.IntN(2)]
		starts := []int{near[0] + 1 - burst, near[1]}
		var matches []int
		var terms []string
		for _, start := range [][]int{starts, starts[:1], starts[1:]}[w.IntN(3)] {
			terms = append(terms, fmt.Sprintf("n:[%d TO %d}", start, start+burst))
			for i := range burst {
				matches = append(matches, start+i)
			}
		}
		source := strings.Join(terms, " OR ") + []string{"", ` | extract /(?P<order>\d+)/ | where order:>=0`}[w.IntN(3)/2]
		plan := NewPlan(syntax.MustParse(source).Plan)
		for range 20 {
			from, to := int64(near[w.IntN(5)/4]+w.IntN(4)-1), int64(near[1-w.IntN(5)/4]+w.IntN(4)-1)
			want := slices.DeleteFunc(slices.Clone(matches), func(i int) bool { return int64(i) < from || int64(i) >= to })
			var counts Counts
			if err := finish(u.Count(plan, from, to, &counts)); err != nil || counts.Buckets[Bucket{}] != uint64(len(want)) {
				t.Fatalf("%s from %d to %d: the count is %v (%v), want %d", source, from, to, counts.Buckets, err, len(want))
			}
			descending := w.IntN(2) == 0
			if descending {
				slices.Reverse(want)
			}
			got, err := scanAll(t, u.Scan(plan, Range{After: line.FirstKey(from), Before: line.FirstKey(to)}, descending), descending)
			if err != nil || !slices.EqualFunc(got, want, func(l line.Line, i int) bool { return l.Time == int64(i) && l.Message == record(i).Message }) {
				t.Fatalf("%s from %d to %d: the scan gives %d lines (%v), which are not the %d that match", source, from, to, len(got), err, len(want))
			}
		}
	}
}
