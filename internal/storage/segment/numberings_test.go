package segment

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

func TestAFullNumberingIsReplacedAfterAWhile(t *testing.T) {
	t.Parallel()
	plan := NewPlan(syntax.MustParse("*").Plan)
	for _, padding := range []int{0, 10_000} {
		var all Numberings
		first, values := all.NewTally(plan, "pod").Numbering, 0
		for first.Add([]string{fmt.Sprint(values, strings.Repeat("x", padding))}, make([]table.Number, 1)) {
			values++
		}
		if values > table.MaxNumbers || first.Bytes() > 6<<20 {
			t.Errorf("a numbering took %d values, in %d bytes", values, first.Bytes())
		}
		for range refusalsWhenFull {
			if all.NewTally(plan, "pod") != nil {
				t.Fatal("a full numbering was used or replaced at once")
			}
		}
		if next := all.NewTally(plan, "pod"); next == nil || next.Numbering.Full() || next.Numbering.ID() == first.ID() {
			t.Error("the numbering was not replaced")
		}
	}
}

func TestAFieldInUseKeepsItsNumbering(t *testing.T) {
	t.Parallel()
	var all Numberings
	host := all.of("host")
	for i := range 3 * maxNumberedFields {
		if other := all.of(fmt.Sprint(i)); other == host || all.of("host") != host || len(all.fields) > maxNumberedFields {
			t.Fatalf("after %d other fields, the node has %d", i, len(all.fields))
		}
	}
}

func TestANumberingsOrderFollowsItsGrowth(t *testing.T) {
	t.Parallel()
	n := table.NewNumbering()
	for i := range 300 {
		n.Add([]string{fmt.Sprint(i * 7919 % 1000), fmt.Sprint(i % 50), "x" + fmt.Sprint(i)}, make([]table.Number, 3))
		values, order := n.Values(), n.Order()
		var sorted []string
		for _, number := range order {
			sorted = append(sorted, values.At(int(number)-1))
		}
		if !slices.IsSorted(sorted) || len(slices.Compact(sorted)) != values.Len() {
			t.Fatalf("the order is %q", sorted)
		}
	}
}
