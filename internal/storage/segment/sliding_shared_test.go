package segment

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// Searches of one query share what its plan remembers, at the same time, though each has its own range, snapshot, deletes and mask.
func TestRepeatedCountsShareAPlanAcrossDeletesAndMasks(t *testing.T) {
	t.Parallel()
	const batches, batchLines, end = 160, 100, 160 * 100
	w := newWorld(uint64(11))
	var m model
	var snapshots []Source
	growing := memtableOf(t, 1, nil)
	for number := range batches {
		records := make([]line.Record, batchLines)
		for i := range records {
			at := int64(number*batchLines + i)
			if w.IntN(50) == 0 {
				at = int64(w.IntN(end))
			}
			fields := []line.Field{{Name: "host", Value: fmt.Sprint("h", w.IntN(3+number/8))}, {Name: "level", Value: []string{"info", "info", "error"}[w.IntN(3)]}}
			if number > batches/2 && w.IntN(max(1, 3*batches/4-number)) == 0 { // It is absent, then rare, and then common.
				fields = append(fields, line.Field{Name: "late", Value: fmt.Sprint(w.IntN(3))})
			}
			records[i] = line.Record{Time: at, Message: fmt.Sprint([]string{"paid ", "sent é "}[w.IntN(2)], w.IntN(4)), Fields: fields}
		}
		b := newBatch(uint64(number), records)
		b.Diverted, b.Home = w.IntN(12) == 0, 1
		m.add(b, records)
		if err := growing.Add(line.Pos(number+1), b); err != nil {
			t.Fatal(err)
		}
		snapshots = append(snapshots, growing.Snapshot())
	}
	sealed := segmentOf(t, snapshots[batches-1])
	UseCache(sealed, NewCache(64<<20))
	views := []shownLines{{}, {}}
	for range 5 {
		views = append(views, views[len(views)-1].withFewer(t, w, &m))
	}

	for _, source := range []string{"*", "paid", "level:error", `/[12]$/`} {
		plan := NewPlan(syntax.MustParse(source).Plan)
		for searcher := range 3 {
			w := newWorld(w.Uint64())
			t.Run(fmt.Sprint(source, searcher), func(t *testing.T) {
				t.Parallel()
				from, to, grown := int64(1000), int64(end-1000), batches/2
				view, way := views[0], Counts{Step: 500, By: "level"}
				for range race.Trials(40) {
					from, to = from+int64(w.IntN(60)-30), to+int64(w.IntN(60)-30)
					grown = min(grown+w.IntN(7)-1, batches)
					switch w.IntN(8) {
					case 0, 1:
						view = views[w.IntN(len(views))]
					case 2:
						way.Folded = foldSome(w, m.batches)
					case 3:
						way.Step, way.By = []int64{0, 500, 700}[w.IntN(3)], []string{"", "level", "host", "late"}[w.IntN(4)]
					}
					p := plan.Hiding(view.hidden).Masking(view.mask)
					checkSlidingCount(t, source, sealed, p, from, to, way, view.of(m.lines))
					checkSlidingCount(t, source, snapshots[grown-1], p, from, to, way, view.of(m.lines[:grown*batchLines]))
				}
			})
		}
	}
}

// shownLines is what some deletes and a mask leave.
type shownLines struct {
	hidden *Hidden
	mask   *Mask
	gone   map[line.ID]bool
}

// withFewer adds a delete, or masks a batch.
func (v shownLines) withFewer(t *testing.T, w *world, m *model) shownLines {
	next := shownLines{v.hidden, v.mask, map[line.ID]bool{}}
	maps.Copy(next.gone, v.gone)
	if v.mask == nil || v.hidden != nil && w.IntN(2) == 0 {
		number := w.IntN(len(m.batches) / 2)
		b := m.batches[number]
		next.mask = v.mask.With(MaskedBatch{line.Pos(number + 1), b.Lines})
		for i := range b.Lines {
			next.gone[line.ID{Batch: b.ID, Index: i}] = true
		}
		return next
	}
	var keys []line.Key
	for _, i := range w.Perm(len(m.lines))[:[]int{3, 400}[w.IntN(2)]] {
		keys, next.gone[m.lines[i].ID] = append(keys, m.lines[i].Key()), true
	}
	record, err := deletion.Decode(deletion.Encode(keys))
	if err != nil {
		t.Fatal(err)
	}
	next.hidden = Hide(append(slices.Clone(v.hidden.Set()), record), nil)
	return next
}

func (v shownLines) of(lines []modelLine) []modelLine {
	return slices.DeleteFunc(slices.Clone(lines), func(l modelLine) bool { return v.gone[l.ID] })
}
