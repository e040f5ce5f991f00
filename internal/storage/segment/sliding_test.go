package segment

import (
	"fmt"
	"maps"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// A repeated count goes by the rows that have come or gone. Here the range moves both ways and jumps, the
// memory table grows, older snapshots come back, some clocks are wrong, and the lists of folded batches change.
func TestRepeatedCountsFollowTheirRangesAndFoldedBatches(t *testing.T) {
	t.Parallel()
	const batches, batchLines, end = 240, 100, 240 * 100
	w := newWorld(uint64(7))
	var m model
	for number := range batches {
		records := make([]line.Record, batchLines)
		for i := range records {
			at := int64(number*batchLines + i)
			if w.IntN(50) == 0 {
				at = int64(w.IntN(end))
			}
			fields := []line.Field{{Name: "host", Value: fmt.Sprint("h", w.IntN(20))}, {Name: "level", Value: []string{"info", "info", "error"}[w.IntN(3)]}}
			records[i] = line.Record{Time: at, Message: []string{"paid", "paid é", "sent 配送", `["paid"]`}[w.IntN(4)], Fields: fields[:1+min(w.IntN(200), 1)]}
		}
		b := newBatch(uint64(number), records)
		b.Diverted, b.Home = w.IntN(12) == 0, 1
		m.add(b, records)
	}
	growing := memtableOf(t, 1, nil)
	var snapshots []Source
	for i, b := range m.batches {
		if err := growing.Add(line.Pos(i+1), b); err != nil {
			t.Fatal(err)
		}
		snapshots = append(snapshots, growing.Snapshot())
	}
	sealed := segmentOf(t, snapshots[batches-1])
	UseCache(sealed, NewCache(64<<20))

	for _, source := range []string{"*", "paid", "level:error", "host:h3"} {
		q := syntax.MustParse(source)
		plan, from, to, grown := NewPlan(q.Plan), int64(2000), int64(end-2000), batches/2
		var folded *Folded
		for range race.Trials(80) {
			reach := []int{1, 30, 30, 3000}[w.IntN(4)]
			from, to = min(from+int64(w.IntN(2*reach)-reach), end/3), max(to+int64(w.IntN(2*reach)-reach), end/2)
			grown = min(grown+w.IntN(4)-1, batches)
			if w.IntN(8) == 0 {
				folded = foldSome(w, m.batches)
			}
			way := []Counts{{Step: 500, By: "level"}, {Step: 500, By: "level"}, {By: "host"}, {Step: 700}}[w.IntN(16)/5]
			way.Folded = folded
			checkSlidingCount(t, source, sealed, plan, from, to, way, m.lines)
			if w.IntN(2) == 0 {
				way.Folded = foldSome(w, m.batches) // as another gateway has them
				checkSlidingCount(t, source, sealed, plan, from, to, way, m.lines)
			}
			checkSlidingCount(t, source, snapshots[grown-1], plan, from, to, way, m.lines[:grown*batchLines])
		}
	}
}

var slidingNumberings Numberings

func foldSome(w *world, batches []*line.Batch) *Folded {
	var refs []line.BatchRef
	oneIn := 1 + w.IntN(4)
	for _, b := range batches {
		if b.Diverted && w.IntN(oneIn) == 0 {
			refs = append(refs, b.BatchRef)
		}
	}
	return NewFolded(refs)
}

// checkSlidingCount compares a count, and a tally of hosts, with a look at every line.
func checkSlidingCount(t *testing.T, source string, s Source, p *Plan, from, to int64, counts Counts, lines []modelLine) {
	type place struct {
		Bucket
		batch line.BatchID // unless it is the shard's own
	}
	got, want, filter := map[place]uint64{}, map[place]uint64{}, syntax.MustParse(source).Filter
	var own []modelLine
	apart := false
	for _, l := range lines {
		if l.Time < from || l.Time >= to || !filter.Match(&l.Record) {
			continue
		}
		value, present := l.Field(counts.By)
		at := place{Bucket: Bucket{table.StepStart(l.Time, counts.Step), value, !present && counts.By != ""}}
		if l.batch.Diverted && !counts.Folded.has(l.batch.ID) {
			at.batch, apart = l.batch.ID, true
		} else {
			own = append(own, l)
		}
		want[at]++
	}
	u, about := Union{Sources: []Source{s}}, fmt.Sprintf("%s from %d to %d in %d lines", source, from, to, len(lines))
	values := ValueCount{Tallies: []*ValueTally{slidingNumberings.NewTally(p, "host")}, Folded: counts.Folded}
	if err := finish(u.Count(p, from, to, &counts)); err != nil {
		t.Fatal(err)
	}
	for b, n := range counts.Buckets {
		got[place{Bucket: b}] = n
	}
	for _, d := range counts.Diverted {
		for b, n := range d.Buckets {
			got[place{b, d.ID}] = n
		}
	}
	if !maps.Equal(got, want) {
		t.Fatalf("%s, by %q and steps of %d:\n got %v\nwant %v", about, counts.By, counts.Step, got, want)
	}
	if err := finish(u.CountValues(p, from, to, &values)); err != nil || values.Tallies[0].Failed || values.Tallies[0].LeftOut != apart {
		t.Fatalf("%s: the tally of hosts is %+v (%v), with lines apart %v", about, values.Tallies[0], err, apart)
	}
	checkTally(t, about, values.Tallies[0], own)
}
