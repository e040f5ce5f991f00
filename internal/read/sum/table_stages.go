package sum

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
)

// This file knows nothing of shards. Whatever sums their states gives each finished row to a tableRun, once, in any order.

// ErrManyRows ends a question that must have its rows whole.
var ErrManyRows = errors.New("there are more rows than the question takes")

// tableRun runs some table stages on the rows of one try at an answer, and keeps the first rows that they give.
type tableRun struct {
	first query.RowSink
	query.FirstRows
	whole bool
	meter *query.Meter
	// closing is set once the stages pass on the rows that they have held.
	closing bool
	// memory is that of what the stages hold, and in the end of the rows.
	memory reservation
	// censuses has those of each later stats stage.
	censuses map[*agg.Plan]*[]agg.Census
	// err is the first error of a stage, and outOfRange says that some result was beyond a float64.
	err        error
	outOfRange bool
}

func (c *Call) newTableRun(stages []query.TableStage, q Question) *tableRun {
	run := &tableRun{FirstRows: query.FirstRows{N: q.Rows}, whole: q.Whole, meter: c.meter(), memory: reservation{call: c}, censuses: map[*agg.Plan]*[]agg.Census{}}
	sink := query.RowSink(&run.FirstRows)
	for _, stage := range slices.Backward(stages) {
		if regroup, ok := stage.(*agg.Regroup); ok {
			run.censuses[regroup.Plan] = new([]agg.Census)
			stage, sink = regroup.Over(q.Steps.Length > 0, q.Steps.To.Sub(q.Steps.From), run.censuses[regroup.Plan]), run.watching(sink)
		}
		sink = stage.Feed(between{sink, run}, run.meter)
	}
	run.first = between{run.watching(sink), run}
	return run
}

// between is a sink between two stages. It counts a look at each of a row's columns, and has the pool charged as held rows move on.
type between struct {
	query.RowSink
	run *tableRun
}

func (s between) Add(row *query.Row) error {
	s.run.meter.Spend(query.ColumnWork * (1 + len(row.By) + len(row.Values) + len(row.Before)))
	err := s.RowSink.Add(row)
	if err == nil && s.run.closing {
		return s.run.charge()
	}
	return err
}

func (r *tableRun) charge() error { return r.memory.grow(r.first.Bytes()) }

// do runs some of the stages' work, unless they have failed, and returns their first error.
func (r *tableRun) do(work func() error) error {
	if r.err == nil {
		r.note(metered(work))
	}
	return r.err
}

func metered(work func() error) (err error) {
	defer query.Catch(&err)
	return work()
}

func (r *tableRun) add(row *query.Row) error {
	return r.do(func() error { return cmp.Or(r.first.Add(row), r.charge()) })
}

// finish returns no error if the call has given up, since its answer then has no rows. They keep their memory until the call ends.
func (r *tableRun) finish() error {
	r.closing = true
	err := r.do(r.first.Close)
	r.first = nil
	if err != nil {
		r.FirstRows = query.FirstRows{Cut: r.Cut}
	}
	r.memory.force(r.Bytes())
	if errors.Is(err, ErrOverdue) {
		return nil
	}
	return err
}

func (r *tableRun) note(err error) {
	r.err = err
	if r.whole && r.Cut {
		r.err = ErrManyRows
	}
}

func (r *tableRun) hints() (hints []api.Hint) {
	for plan, census := range r.censuses {
		hints = append(hints, plan.Hints(*census)...)
	}
	slices.SortFunc(hints, func(a, b api.Hint) int { return cmp.Compare(a.Message, b.Message) })
	return hints
}

const ReasonOutOfRange = "a result is null, since it lies beyond ±1.79e308, or a number is too long to add: filter out the lines with such values"

// watching returns a sink that notes a result which no reply can give, since a later stage may hide that.
func (r *tableRun) watching(next query.RowSink) query.RowSink {
	return query.EachRow(next, func(row *query.Row) bool {
		for _, result := range row.Values {
			r.watch(result)
		}
		return true
	})
}

func (r *tableRun) watch(result query.Result) {
	r.outOfRange = r.outOfRange || math.IsInf(result.Number, 0)
}

// MaxRows is the most rows that a reply with so many functions gives.
func (s Steps) MaxRows(functions int) int {
	if s.Length == 0 {
		return MaxValues
	}
	return max(maxStatsValues/max(functions, 1), MaxValues)
}
