package limits

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/logql"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A node's job holds maxJobBytes beside its cells, and a gateway's table stages maxTableBytes.
const maxJobBytes, maxTableBytes = 64 << 20, 3 * query.MaxHeldBytes

var schema = logql.Schema{Respelled: func(string) ([]string, error) { return nil, nil }}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// onEachKind returns the highest costs of a query. inputs keeps what prepare has made of each kind of text.
func onEachKind[T any](t *testing.T, l limit, inputs map[string]T, prepare func([]string) T, work func(T, query.Pause) error) (most cost) {
	for _, kind := range l.kinds() {
		if _, known := inputs[kind]; !known {
			inputs[kind] = prepare(textsOf(kind))
		}
		own := measure(t, func(pause query.Pause) error { return work(inputs[kind], pause) }, query.ErrRowsTooLarge)
		t.Logf("%s: %v, %d MiB", kind, own.stretch.Round(time.Millisecond), own.bytes>>20)
		most = most.max(own)
	}
	return most
}

func storing(field string) func([]string) segment.Source {
	return func(texts []string) segment.Source {
		memory := segment.NewMemtable(1)
		for i, text := range texts {
			var record line.Record
			if field == query.MessageField {
				record.Message = text
			} else {
				record.Fields = []line.Field{{Name: field, Value: text}}
			}
			b := &line.Batch{Lines: 1, Payload: segment.EncodeBatch([]line.Record{record})}
			copy(b.ID[:], fmt.Sprint(i))
			must(0, memory.Add(line.Pos(i+1), b))
		}
		return memory.Snapshot()
	}
}

// counting runs a plan as a node does, which keeps the cells within their share between steps.
func counting(plan *query.Plan) func(segment.Source, query.Pause) error {
	const shareBytes = 2 << 20
	if plan.SortsLines() {
		plan.Ranking = &query.Ranking{Lines: plan.Limit, Bytes: 8 << 20}
	}
	plan.Limit = 0
	if plan.Aggregate == nil { // so that the stages must run
		plan.Stages = append(plan.Stages, &query.Where{Filter: query.Negate(query.NewPresent("none"))})
	}
	plan = must(must(plan.Encode()).Decode())
	return func(source segment.Source, pause query.Pause) (err error) {
		stats := must(agg.NewPlan(plan))
		cells := stats.NewTable()
		counter := source.Count(segment.NewPlan(plan).Pausing(pause), 0, 1, &segment.Counts{Stats: stats, Cells: cells})
		defer counter.Close()
		for done := false; !done && err == nil && cells.Bytes() < 8*shareBytes; {
			done, err = counter.Next()
			if err == nil {
				err = pause()
			}
			for narrowed := true; narrowed && cells.Bytes() > shareBytes; {
				narrowed = cells.Narrow()
			}
		}
		return err
	}
}

func TestStagesOnLines(t *testing.T) {
	sources := map[string]segment.Source{}
	for _, l := range stageLimits(func(h syntax.Help) bool { return h.OnLines }) {
		check(t, l.name, maxJobBytes, func(t *testing.T) cost {
			return onEachKind(t, l, sources, storing("f"), counting(syntax.MustParse("* | "+l.text).Plan))
		})
	}
}

func TestLogQLStages(t *testing.T) {
	sources := map[string]segment.Source{}
	for _, l := range logqlLimits() {
		check(t, l.name, maxJobBytes, func(t *testing.T) cost {
			plan := must(must(logql.Parse("{} " + l.text)).(*logql.Logs).Plan(schema))
			return onEachKind(t, l, sources, storing(query.MessageField), counting(plan))
		})
	}
}

func TestStagesOnRows(t *testing.T) {
	texts := map[string][]string{}
	for _, l := range stageLimits(func(h syntax.Help) bool { return h.OnRows }) {
		check(t, l.name, maxTableBytes, func(t *testing.T) cost {
			plan := syntax.MustParse("* | stats count() as c by f | " + l.text).Plan
			stats := must(agg.NewPlan(plan))
			return onEachKind(t, l, texts, func(all []string) []string { return all }, func(all []string, pause query.Pause) error {
				meter := &query.Meter{Pause: pause}
				sink := query.RowSink(&query.FirstRows{N: query.MaxLimit})
				for _, stage := range slices.Backward(plan.Table) {
					sink = query.EachRow(stage.Feed(sink, meter), func(r *query.Row) bool { // as a gateway does between stages
						meter.Spend(query.ColumnWork * (1 + len(r.Values)))
						return true
					})
				}
				for _, text := range all {
					meter.Spend(len(text))
					if err := sink.Add(stats.NewRow(time.Time{}, time.Hour, map[string]string{"f": text}, text, []agg.Result{{Number: 1, Valid: true}})); err != nil {
						return err
					}
				}
				return sink.Close()
			})
		})
	}
}

// pausingContext ends when its Pause says so.
type pausingContext struct {
	context.Context
	pause query.Pause
}

func (c pausingContext) Err() error { return c.pause() }

func TestLogQLMetrics(t *testing.T) {
	const room, series, stepsEach, groupBytes = 128 << 20, 50_000, 4, 750
	const byID = `sum by (id) (count_over_time({}[1h]))`
	errFull := errors.New("full")
	nested := func(before, after string) string {
		return strings.Repeat(before, 60) + byID + strings.Repeat(after, 60)
	}
	for _, l := range []limit{
		{name: "60 aggregations", text: nested("stddev without (x) (", ")")},
		{name: "60 of topk", text: nested("topk(50000, ", ")")},
		{name: "60 operators", text: nested("(", " * 2)")},
		{name: "16 selectors", text: list(logql.MaxSelections, byID, " or ")},
		{name: "a join that adds 2,000 labels", text: byID + " * on() group_left(" + list(2000, "a#", ",") + ") vector(1)"},
		{name: "label_replace with 600 groups", text: `label_replace(` + byID + `, "a", "b", "id", "` + strings.Repeat("(.*)", 600) + `z")`},
		{name: "quantile_over_time", text: "quantile_over_time(0.5, {} | unwrap f [4h]) by (none)"},
	} {
		check(t, l.name, 2*room, func(t *testing.T) cost {
			var groups []agg.Timeline
			for i := range series {
				groups = append(groups, agg.Timeline{By: map[string]string{"id": fmt.Sprintf("%0100d", i), query.SampleField: fmt.Sprint(i)}})
				for step := range int64(stepsEach) {
					groups[i].Steps = append(groups[i].Steps, agg.StepResults{Step: -1 - step, Lines: 1})
				}
			}
			taken := 0
			take := func(bytes int) error {
				taken += bytes
				if taken > room {
					return errFull
				}
				return nil
			}
			v := logql.Evaluator{End: logql.MaxSteps * int64(time.Second), Step: time.Second, Hold: take, Borrow: take}
			v.SchemaOf = func(_, _ int64) logql.Schema { return schema }
			v.Sums = func(*query.Plan, int64, int64, time.Duration) ([]agg.Timeline, error) {
				return groups, take(series * groupBytes)
			}
			e := must(logql.Parse(l.text))
			return measure(t, func(pause query.Pause) error {
				_, err := v.Evaluate(pausingContext{t.Context(), pause}, e)
				if err != nil && strings.HasPrefix(err.Error(), "maximum number of series") {
					return nil
				}
				return err
			}, errFull)
		})
	}
}

// Parsing cannot be paused, so all of it is one stretch.
func TestParsing(t *testing.T) {
	for _, l := range stageLimits(func(h syntax.Help) bool { return h.OnRows && h.OnLines }) {
		check(t, l.name, maxJobBytes, func(t *testing.T) (most cost) {
			for _, start := range []string{"* | ", "* | stats count() as c by f | "} {
				most = most.max(measure(t, func(query.Pause) error {
					plan := syntax.MustParse(start + l.text).Plan
					plan.StoredOperands()
					_, err := plan.Lines().Encode()
					return err
				}))
			}
			return most
		})
	}
	for _, l := range append(logqlLimits(), limit{name: "1,900 classes for a level", text: "| detected_level=~`" + strings.Repeat("[^a]", 1900) + "`"}) {
		check(t, "LogQL "+l.name, maxJobBytes, func(t *testing.T) cost {
			return measure(t, func(query.Pause) error {
				_, err := must(must(logql.Parse("{} " + l.text)).(*logql.Logs).Plan(schema)).Encode()
				return err
			})
		})
	}
}
