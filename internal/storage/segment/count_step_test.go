package segment

import (
	"fmt"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"
	"weak"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// repeatedTraces has lines that each have their own ID, and one of a few long stack traces.
func repeatedTraces(t *testing.T, diverted bool) (all []line.Record, sources []Source) {
	stacks := []string{strings.Repeat("at pay ", 3000), strings.Repeat("at cart ", 3000), "none"}
	memory := NewMemtable(1)
	for batch := range uint64(40) {
		records := make([]line.Record, 40)
		for i := range records {
			n := len(all) + i
			records[i] = line.Record{Time: int64(n), Message: "failed", Fields: []line.Field{
				{Name: "id", Value: fmt.Sprintf("%08d", n)}, {Name: "user", Value: fmt.Sprint(n % 50)}, {Name: "stack", Value: stacks[n%len(stacks)]},
			}}
		}
		all = append(all, records...)
		b := newBatch(batch+1, records)
		b.Diverted = diverted
		if err := memory.Add(line.Pos(batch+1), b); err != nil {
			t.Fatal(err)
		}
	}
	return all, []Source{memory.Snapshot(), segmentOf(t, memory.Snapshot())}
}

// largestStep finishes a count, and returns the most that one step allocated.
func largestStep(t *testing.T, c Counter) (most uint64) {
	defer c.Close()
	allocated := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	for {
		before := allocated()
		done, err := c.Next()
		if err != nil {
			t.Fatal(err)
		}
		most = max(most, allocated()-before)
		if done {
			return most
		}
	}
}

func TestAStepEndsByTheBytesThatItMakes(t *testing.T) {
	race.Skip(t, race.MeasuresMemory)
	const allowed = 16 << 20
	var lists []string
	for i := range 12 {
		lists = append(lists, fmt.Sprintf("values(stack) if (NOT user:%d) as v%[1]d", i))
	}
	plans := map[string]*query.Plan{}
	for _, stages := range []string{
		"stats count() by id, stack", "stats sum(user) by id, stack", "stats last(stack) by id", "stats values(stack) by id",
		"stats " + strings.Join(lists, ", ") + " by user", "rename stack as s | stats count() by id, s", "stats count() by made",
	} {
		plans[stages] = syntax.MustParse("* | " + stages).Plan
	}
	made := plans["stats count() by made"]
	made.Stages = []query.LineStage{&query.AsLabels{Stored: []string{"id"}}, &query.Format{Rewrites: []query.Rewrite{{Label: "made", Template: "{{repeat 2000 .id}}"}}}}

	for _, diverted := range []bool{false, true} {
		all, sources := repeatedTraces(t, diverted)
		for name, q := range plans {
			stats, err := agg.NewPlan(q)
			if err != nil {
				t.Fatal(err)
			}
			want := &Counts{Stats: stats, Cells: stats.NewTable()}
			eachMatch(q, all, 0, 1e9, func(r *line.Record) { addLine(want, r) })
			for i, s := range sources {
				about, got := fmt.Sprintf("%.40s, source %d, diverted %v", name, i, diverted), &Counts{Stats: stats, Cells: stats.NewTable()}
				if most := largestStep(t, s.Count(NewPlan(q), 0, 1e9, got)); most > allowed {
					t.Errorf("%s: a step allocated %d MiB", about, most>>20)
				}
				for _, d := range got.Diverted {
					got.Cells.Absorb(d.Cells)
				}
				checkCells(t, about, got.Cells, want.Cells)
			}
		}
		for _, step := range []int64{0, 100} {
			if most := largestStep(t, sources[1].Count(NewPlan(made.Lines()), 0, 1e9, &Counts{By: "made", Step: step})); most > allowed {
				t.Errorf("a plain count with a step of %d, diverted %v: a step allocated %d MiB", step, diverted, most>>20)
			}
		}
	}
}

func TestACountReadsFewLongValuesAtOnce(t *testing.T) {
	race.Skip(t, race.MeasuresMemory)
	memory := NewMemtable(1)
	for batch := range uint64(40) {
		if err := memory.Add(line.Pos(batch+1), newBatch(batch+1, []line.Record{{Message: fmt.Sprint(batch, strings.Repeat(" at pay.", 120_000))}})); err != nil {
			t.Fatal(err)
		}
	}
	sealed := segmentOf(t, memory.Snapshot())
	for _, sieve := range []*Sieve{nil, NewSieve()} {
		if most := largestStep(t, sealed.Count(NewPlan(syntax.MustParse("*").Plan), 0, 1, &Counts{By: "message", Sieve: sieve})); most > 32<<20 {
			t.Errorf("sifting %v: a step allocated %d MiB", sieve != nil, most>>20)
		}
	}
}

// busyScheduler never takes up an offer.
type busyScheduler struct {
	Scheduler
	offers []func(Worker)
}

func (s *busyScheduler) Offer(help func(Worker), _ bool) { s.offers = append(s.offers, help) }

func TestAWaitingOfferDoesNotKeepAnEndedCount(t *testing.T) {
	t.Parallel()
	scheduler, counts := new(busyScheduler), new(Counts)
	u := Union{Sources: slices.Repeat([]Source{NewMemtable(1).Snapshot()}, longSources), Scheduler: scheduler}
	if err := finish(u.Count(NewPlan(syntax.MustParse("*").Plan), 0, 1, counts)); err != nil {
		t.Fatal(err)
	}
	kept := weak.Make(counts)
	runtime.GC()
	if kept.Value() != nil || len(scheduler.offers) == 0 {
		t.Errorf("%d offers wait, and the count is kept: %v", len(scheduler.offers), kept.Value() != nil)
	}
}
