package search

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/serve"
)

// This file knows nothing of shards. Whatever sums their states gives each finished row to a tableRun, once, in any order.

// errManyRows ends a question that must have its rows whole.
var errManyRows = errors.New("there are more rows than the question takes")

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

func (c *Call) newTableRun(stages []query.TableStage, q tableQuestion) *tableRun {
	run := &tableRun{FirstRows: query.FirstRows{N: q.rows}, whole: q.whole, meter: c.meter(), memory: reservation{call: c}, censuses: map[*agg.Plan]*[]agg.Census{}}
	sink := query.RowSink(&run.FirstRows)
	for _, stage := range slices.Backward(stages) {
		if regroup, ok := stage.(*agg.Regroup); ok {
			run.censuses[regroup.Plan] = new([]agg.Census)
			stage, sink = regroup.Over(q.steps.length > 0, q.steps.to.Sub(q.steps.from), run.censuses[regroup.Plan]), run.watching(sink)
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
	if errors.Is(err, errOverdue) {
		return nil
	}
	return err
}

func (r *tableRun) note(err error) {
	r.err = err
	if r.whole && r.Cut {
		r.err = errManyRows
	}
}

func (r *tableRun) hints() (hints []api.Hint) {
	for plan, census := range r.censuses {
		hints = append(hints, plan.Hints(*census)...)
	}
	slices.SortFunc(hints, func(a, b api.Hint) int { return cmp.Compare(a.Message, b.Message) })
	return hints
}

const reasonOutOfRange = "a result is null, since it lies beyond ±1.79e308, or a number is too long to add: filter out the lines with such values"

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

// maxRows is the most rows that a reply with so many functions gives.
func (s steps) maxRows(functions int) int {
	if s.length == 0 {
		return MaxValues
	}
	return max(maxStatsValues/max(functions, 1), MaxValues)
}

// replyOf returns the reply with some rows, but no summary.
func replyOf(columns query.Columns, rows []*query.Row) *api.Statistics {
	reply := &api.Statistics{Rows: make([]api.Row, len(rows)), By: columns.By, Functions: columns.Values, Error: map[string]float64{}}
	for i, row := range rows {
		reply.Rows[i] = api.Row{Time: row.Time, By: row.By, Quoted: quotedOf(row.By), Results: resultsOf(row.Values, reply)}
		if row.Before != nil {
			reply.Rows[i].Before = new(resultsOf(row.Before, reply))
		}
	}
	return reply
}

// resultsOf also notes the results' errors in the reply.
func resultsOf(values map[string]query.Result, reply *api.Statistics) api.Results {
	results := api.Results{Values: make(map[string]*float64, len(reply.Functions))}
	for _, label := range reply.Functions {
		switch result := values[label]; {
		case !result.Valid || math.IsInf(result.Number, 0):
			results.Values[label] = nil
		case result.Texts == nil:
			results.Values[label] = new(result.Number)
			if result.Error > reply.Error[label] {
				reply.Error[label] = roundUp(result.Error)
			}
		case result.Texts.IsList:
			results.SetList(label, result.Texts.Values)
			if result.Texts.More {
				results.More = append(results.More, label)
			}
		default:
			results.SetText(label, result.Texts.Values[0])
		}
	}
	return results
}

// roundUp gives a share in thousandths. It passes over what arithmetic's own rounding has added.
func roundUp(share float64) float64 { return max(math.Ceil(share*1000-1e-6), 1) / 1000 }

// quotedOf spells the values that JSON cannot carry. It is nil if there are none.
func quotedOf(values map[string]string) (quoted map[string]string) {
	for name, value := range values {
		if spelled := serve.Quoted(value); spelled != "" {
			if quoted == nil {
				quoted = map[string]string{}
			}
			quoted[name] = spelled
		}
	}
	return quoted
}
