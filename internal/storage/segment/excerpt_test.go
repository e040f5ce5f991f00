package segment

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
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
	checkEveryValueIsUsed(t, excerpt)
	return excerpt
}

// checkEveryValueIsUsed fails for a value that no row has, which would be text that a delete could not reach.
func checkEveryValueIsUsed(t *testing.T, s Source) {
	err := table.Use(s.(source).table, nil, func(c table.Cursor, _ *rowset.Arena) {
		for column, about := range c.Columns() {
			entries, used := 0, int(s.Info().Lines)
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
}

func TestErasingByColumnGivesWhatErasingEachBatchDoes(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(seeds()); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed)
			m, sources := w.sources(t)
			s := sources[[]string{"sealed", "merged", "dense"}[w.IntN(3)]].(Segment)
			plan := []line.Record{{Time: m.lines[0].Time, Fields: []line.Field{{Name: deletion.TombstoneField, Value: "a plan"}}}}
			receipt := newBatch(1<<41, plan)
			receipt.Dataset = line.Receipts
			if w.IntN(2) == 0 {
				m.add(receipt, plan)
				s = segmentOf(t, s, memtableOf(t, s.Info().Last+1, []*line.Batch{receipt}).Snapshot())
			}
			for range 3 { // The later rounds meet tombstones, with a column and without.
				set := someOf(t, m, []int{1, 3, 400}[w.IntN(3)], w)
				erased, err := Hide(set, nil).Erased(s, nil)
				if err != nil {
					t.Fatal(err)
				}
				checkEveryValueIsUsed(t, erased)
				m, s = blanked(t, m, set), segmentOf(t, erased)
				checkBatches(t, "the erased segment", s, m, w)
				if got, want := digestOf(t, s), digestOf(t, memtableOf(t, s.Info().First, m.batches).Snapshot()); got != want {
					t.Fatal("the erased segment has other lines")
				}
			}
		})
	}
}

// someOf returns a delete of the first line, and of one in so many of the others.
func someOf(t *testing.T, m *model, oneIn int, w *world) deletion.Set {
	var keys []line.Key
	for i, l := range m.lines {
		if i == 0 || w.IntN(oneIn) == 0 {
			keys = append(keys, l.Key())
		}
	}
	r, err := deletion.Decode(deletion.Encode(keys))
	if err != nil {
		t.Fatal(err)
	}
	return deletion.Set{r}
}

func blanked(t *testing.T, before *model, set deletion.Set) *model {
	m := new(model)
	for _, b := range before.batches {
		b, err := Blanked(b, set)
		if err != nil {
			t.Fatal(err)
		}
		records, _ := DecodeBatch(b.Payload)
		for i := range records {
			if deletion.IsTombstone(&records[i]) {
				records[i].Fields = nil // No list of fields has its name.
			}
		}
		m.add(b, records)
	}
	return m
}

func digestOf(t *testing.T, s Source) uint64 {
	sum, err := Digest(nil, s)
	if err != nil {
		t.Fatal(err)
	}
	return sum
}
