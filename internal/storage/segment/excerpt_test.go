package segment

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

func TestExcerptsHaveTheirBatchesAndNothingElse(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(seeds()); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, m := newWorld(seed), new(model)
			all, sources := w.sources(t)
			names := []string{"sealed", "merged", "dense", "none"}
			chosen := map[string][]line.Pos{}
			for _, pos := range sources["sealed"].Info().Positions() {
				name := names[w.IntN(len(names))]
				chosen[name] = append(chosen[name], pos)
			}
			var excerpts []Source
			for _, name := range names[:3] {
				if chosen[name] != nil {
					excerpts = append(excerpts, excerptInto(t, m, all, sources[name], chosen[name]))
				}
			}
			if len(m.lines) == 0 {
				return
			}
			m.sort()
			s := segmentOf(t, excerpts...)
			checkBatches(t, "the excerpts", s, m, w)
			for range 20 {
				q := w.Query(w.drawn, w.IntN(3))
				if parsed, err := syntax.Parse(q.Source); err == nil {
					matches := slices.DeleteFunc(slices.Clone(m.lines), func(l modelLine) bool { return !q.Match(&l.Record) })
					checkScan(t, q.Source, s, NewPlan(parsed.Plan), matches, w.keys(m), w)
					checkCount(t, q.Source, s, NewPlan(parsed.Plan), matches, w.keys(m), w)
				}
			}
		})
	}
}

// excerptInto makes an excerpt of a source that has all's batches, and adds its batches to m.
func excerptInto(t *testing.T, m, all *model, s Source, positions []line.Pos) Source {
	edit := func(number int, b *line.Batch) { b.Arrival += int64(number) }
	excerpt, err := Excerpt(s, positions, line.Pos(len(m.batches)+1), edit, nil)
	if err != nil {
		t.Fatal(err)
	}
	for number, pos := range positions {
		b := new(*all.batches[pos-s.Info().First])
		edit(number, b)
		records, _ := DecodeBatch(b.Payload)
		m.add(b, records)
	}
	// A value that no row has would be text of another batch, which a delete could not reach.
	err = table.Use(excerpt.(source).table, nil, func(c table.Cursor, _ *rowset.Arena) {
		for column, about := range c.Columns() {
			entries, used := 0, int(excerpt.Info().Lines)
			c.Entries(column, func(values []string) { entries += len(values) })
			if column != table.Message {
				codes := append(c.AllCodes(column, make([]uint32, used)), 0)
				used = len(slices.Compact(slices.Sorted(slices.Values(codes)))) - 1
			}
			if entries != used || about.Entries != used || used == 0 && column >= table.FirstField {
				t.Errorf("the column %+v has %d entries, and its rows %d", about, entries, used)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return excerpt
}
