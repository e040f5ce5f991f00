package search

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
)

// With a step, top gives the rows of the query without top, for the groups that it picks without the step.
func TestTopWithAStepPicksGroupsOverTheRange(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t, rigConfig{shards: rapid.IntRange(1, 3).Draw(t, "shards")})
		r.fillUnevenly(t)
		q := "* | stats " + rapid.SampledFrom([]string{"count()", "p50(n), count()", "distinct(n)", "min(n)"}).Draw(t, "functions") +
			rapid.SampledFrom([]string{"", " by a", " by b", " by a, message"}).Draw(t, "by")
		top := fmt.Sprint(" | top ", rapid.IntRange(1, 4).Draw(t, "top"))
		ask := func(params ...any) api.Statistics {
			s := r.stats(append(params, "from", rfc(at(0)), "to", rfc(at(5000)))...)
			if s.Summary.Status != api.Complete || s.Truncated {
				t.Fatalf("%v: %+v", params, s)
			}
			return s
		}
		groups := ask("q", q+top).Rows
		want := slices.DeleteFunc(ask("q", q, "step", "1s").Rows, func(row api.Row) bool {
			return !slices.ContainsFunc(groups, func(group api.Row) bool { return reflect.DeepEqual(group.By, row.By) })
		})
		if got := ask("q", q+top, "step", "1s").Rows; !reflect.DeepEqual(got, want) {
			t.Fatalf("got %d rows, want %d:\n%v\n%v", len(got), len(want), got, want)
		}
	})
}

func TestTopWithAStepAmongMoreGroupsThanFit(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2, config: Config{MemoryBytes: firstCountBytes}})
	for batch := range 6 {
		var records []line.Record
		for i := range 4000 {
			records = append(records, line.Record{Time: at(1000 * (i % 2)), Fields: fieldsOf("v", fmt.Sprintf("%d.%0400d", 2000*batch+i/2, 0))})
		}
		r.save(records, batch%2, batch%2)
	}
	s := r.stats("q", "* | stats max(v) by v | top 2", "step", "1s", "from", rfc(at(0)), "to", rfc(at(2000)), "timeout", "1m")
	var got []float64
	for _, row := range s.Rows {
		got = append(got, *row.Values["max(v)"])
	}
	if s.Summary.Status != api.Complete || s.Truncated || !slices.Equal(got, []float64{11999, 11998, 11999, 11998}) {
		t.Errorf("got %v: %+v", got, s.Summary)
	}
}
