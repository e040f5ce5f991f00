package search

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/serve"
)

// This file knows nothing of shards. Whatever sums their states gives each finished row to a tableRun, once, in any order.

// tableRun runs some table stages on the rows of one try at an answer, and keeps the first rows that they give.
type tableRun struct {
	first query.RowSink
	query.FirstRows
	// censuses has those of each later stats stage.
	censuses map[*agg.Plan]*[]agg.Census
	// err is the first error of a stage, and outOfRange says that some result was beyond a float64.
	err        error
	outOfRange bool
}

// newTableRun keeps at most so many rows.
func newTableRun(stages []query.TableStage, s steps, rows int) *tableRun {
	run := &tableRun{FirstRows: query.FirstRows{N: rows}, censuses: map[*agg.Plan]*[]agg.Census{}}
	var own []query.TableStage
	for _, stage := range stages {
		regroup, ok := stage.(*agg.Regroup)
		if !ok {
			own = append(own, stage)
			continue
		}
		run.censuses[regroup.Plan] = new([]agg.Census)
		own = append(own, regroup.Over(s.length > 0, s.to.Sub(s.from), run.censuses[regroup.Plan]), rangeCheck{&run.outOfRange})
	}
	run.first = rangeCheck{&run.outOfRange}.Feed(query.Feed(own, &run.FirstRows))
	return run
}

func (r *tableRun) add(row *query.Row) error {
	if r.err == nil {
		r.err = r.first.Add(row)
	}
	return r.err
}

func (r *tableRun) finish() error {
	if r.err == nil {
		r.err = r.first.Close()
	}
	return r.err
}

func (r *tableRun) hints() (hints []api.Hint) {
	for plan, census := range r.censuses {
		hints = append(hints, plan.Hints(*census)...)
	}
	slices.SortFunc(hints, func(a, b api.Hint) int { return cmp.Compare(a.Message, b.Message) })
	return hints
}

const reasonOutOfRange = "a result is null, since it lies beyond ±1.79e308, or a number is too long to add: filter out the lines with such values"

// rangeCheck is a table stage that notes a result which no reply can give, since a later stage may hide that.
type rangeCheck struct{ found *bool }

func (rangeCheck) String() string                          { return "" }
func (rangeCheck) Columns(c query.Columns) query.Columns   { return c }
func (s rangeCheck) Feed(next query.RowSink) query.RowSink { return query.EachRow(next, s.note) }

func (s rangeCheck) note(row *query.Row) bool {
	for _, result := range row.Values {
		*s.found = *s.found || math.IsInf(result.Number, 0)
	}
	return true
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
