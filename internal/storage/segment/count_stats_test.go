package segment

import (
	"fmt"
	"maps"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// measuredRecord is a fleetRecord with fields that have few values, thousands, long ones, and one for each line.
func measuredRecord(w *world, i int) line.Record {
	r := fleetRecord(w, i)
	set := func(name string, value any) {
		r.Fields = append(r.Fields, line.Field{Name: name, Value: fmt.Sprint(value)})
	}
	set("zone", len(r.Fields[0].Value))
	set("offset", 7*i)
	if strings.HasPrefix(r.Message, "order") || w.IntN(50) == 0 {
		set("took", []any{w.IntN(3000), w.IntN(30), float64(w.IntN(400)-40) / 8, "1.5s", "slow", "1e30"}[min(w.IntN(6), w.IntN(6), w.IntN(6))])
	}
	if w.IntN(3) == 0 {
		set("status", 200+100*w.IntN(4))
		set("long", strings.Repeat("0", 600)+fmt.Sprint(w.IntN(2*maxStepValues)))
	}
	return r
}

// measuredSources returns some lines, as a memory table and as a segment.
func measuredSources(t *testing.T, w *world) (all []line.Record, sources []Source) {
	memory := NewMemtable(1)
	for batch := uint64(1); len(all) <= maxKnownValues; batch++ {
		records := make([]line.Record, 1+w.IntN(900))
		for i := range records {
			records[i] = measuredRecord(w, len(all)+i)
		}
		all = append(all, records...)
		if err := memory.Add(line.Pos(batch), newBatch(batch, records)); err != nil {
			t.Fatal(err)
		}
	}
	sealed := segmentOf(t, memory.Snapshot())
	UseCache(sealed, NewCache(64<<20))
	return all, []Source{memory.Snapshot(), sealed}
}

// eachMatch visits the lines that a plan finds, after its stages.
func eachMatch(q *query.Plan, all []line.Record, from, to int64, visit func(*line.Record)) {
	pipeline := q.NewPipeline(nil)
	var fields []line.Field
	for _, r := range all {
		fields = append(fields[:0], r.Fields...)
		r.Fields = fields
		if from <= r.Time && r.Time < to && q.Filter.Match(&r) && pipeline.Run(&r) {
			visit(&r)
		}
	}
}

// addLine is the plain way to sum a line.
func addLine(counts *Counts, r *line.Record) {
	valueOf := func(field int) *agg.Value {
		if text, ok := query.ValueOf(r, counts.Stats.Fields[field]); ok {
			return &agg.Value{Text: counts.Stats.Text(field, text)}
		}
		return nil
	}
	var key []byte
	for field := range counts.Stats.By {
		key = agg.AppendKey(key, valueOf(field))
	}
	cell := counts.Cells.AddLines(string(key), counts.StepOf(table.StepStart(r.Time, counts.Step)), 1)
	for slot, in := range counts.Stats.Inputs {
		switch end, isEnd := counts.Cells.State(cell, slot).(*agg.End); {
		case in.Condition != agg.None && !counts.Stats.Conditions[in.Condition].Match(r):
		case in.Field == agg.None:
			counts.Cells.Add(cell, slot, nil, 1)
		case valueOf(in.Field) != nil && isEnd:
			end.AddAt(line.Key{Time: r.Time}, valueOf(in.Field).Text)
		case valueOf(in.Field) != nil:
			counts.Cells.Add(cell, slot, valueOf(in.Field), 1)
		}
	}
}

// Each way to divide rows into groups meets each way to tally a field.
func TestStatisticsInBulkAgreeWithAddingEachLine(t *testing.T) {
	t.Parallel()
	w := newWorld(5)
	all, sources := measuredSources(t, w)
	for _, by := range []string{"", " by service", " by host", " by zone, nothing, service", " by host, level", " by level", " by level, nothing", " by nothing, level", " by status", " by status, level, host", " by nothing"} {
		for _, functions := range []string{
			"p0(took), p10(took), p50(took), p99(took), p100(took), min(took), max(took), sum(took), avg(took)",
			"distinct(took), values(took), count() if (level:error), avg(status) if (level:warn), max(zone)",
			"p50(offset), sum(offset), min(nothing)",
			"p50(long), max(long)",
		} {
			text := []string{"*", "*", "order", "level:error"}[w.IntN(4)] + " | stats " + functions + by
			q := syntax.MustParse(text).Plan
			stats, err := agg.NewPlan(q)
			if err != nil {
				t.Fatal(err)
			}
			from, to, step := w.Int64N(2e10)-1e10, int64(150*time.Second)<<w.IntN(2), int64(w.IntN(3)/2)*int64(time.Minute)
			want := &Counts{Step: step, Stats: stats, Cells: stats.NewTable()}
			eachMatch(q, all, from, to, func(r *line.Record) { addLine(want, r) })
			for i, s := range sources {
				got := &Counts{Step: step, Stats: stats, Cells: stats.NewTable()}
				if err := finish(s.Count(NewPlan(q), from, to, got)); err != nil {
					t.Fatal(err)
				}
				checkCells(t, fmt.Sprintf("%s, step %d, source %d", text, step, i), got.Cells, want.Cells)
			}
		}
	}
}

func checkCells(t *testing.T, about string, got, want *agg.Table) {
	t.Helper()
	if got.Len() != want.Len() || want.Len() == 0 {
		t.Fatalf("%s: %d cells, want %d", about, got.Len(), want.Len())
	}
	for cell := range want.All {
		own := got.Find(want.Key(cell), want.Step(cell))
		if own == agg.None || got.Lines(own) != want.Lines(cell) {
			t.Fatalf("%s: the group %q lacks its %d lines", about, want.Key(cell), want.Lines(cell))
		}
		if a, b := got.Results(0, int32(own)), want.Results(0, int32(cell)); !reflect.DeepEqual(a, b) {
			t.Fatalf("%s: the group %q has %v, want %v", about, want.Key(cell), a, b)
		}
	}
}

func TestCountsByAnExtractedFieldAgreeWithAddingEachLine(t *testing.T) {
	t.Parallel()
	w := newWorld(6)
	var all []line.Record
	var batches []*line.Batch
	for len(batches) < 2*longSources {
		records := make([]line.Record, 400)
		for i := range records {
			records[i] = measuredRecord(w, len(all)+i)
		}
		all, batches = append(all, records...), append(batches, newBatch(uint64(len(batches)), records))
	}
	u, _, _ := longUnion(t, batches)
	for _, text := range []string{
		`* | extract /took (?P<k>\d+)/`, `level:info | extract /^(?P<k>.*)$/`,
		`* | extract /(?P<k>.+)/ from offset`, `level:error | extract /(?P<k>.{70})$/ from long`,
	} {
		q, want := syntax.MustParse(text).Plan, map[Bucket]uint64{}
		eachMatch(q, all, 1e9, 1e12, func(r *line.Record) {
			value, ok := r.Field("k")
			want[Bucket{Value: value, Absent: !ok}]++
		})
		got := Counts{By: "k"}
		if err := finish(u.Count(NewPlan(q), 1e9, 1e12, &got)); err != nil || !maps.Equal(got.Buckets, want) {
			t.Errorf("%s: %d buckets that differ from the %d wanted (%v)", text, len(got.Buckets), len(want), err)
		}
	}
}
