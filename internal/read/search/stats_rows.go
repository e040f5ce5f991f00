package search

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func (t *statsTable) maxRows() int {
	switch {
	case t.plan.Top > 0:
		return t.plan.Top
	case t.request.Step > 0:
		return t.maxStepRows()
	}
	return MaxValues
}

func (t *statsTable) maxStepRows() int { return max(maxStatsValues/len(t.plan.Functions), MaxValues) }

// highestFirst orders rows by their first function.
func highestFirst(a, b statsRow) int {
	x, y := a.results[0], b.results[0]
	switch {
	case x.Valid && !y.Valid:
		return -1
	case !x.Valid && y.Valid:
		return 1
	case x.Number != y.Number:
		return cmp.Compare(y.Number, x.Number)
	case a.step != b.step:
		return cmp.Compare(a.step, b.step)
	case a.hasKey && !b.hasKey:
		return -1
	case !a.hasKey && b.hasKey:
		return 1
	}
	return strings.Compare(a.key, b.key)
}

// trim keeps the highest rows.
func (t *statsTable) trim() {
	slices.SortFunc(t.rows, highestFirst)
	if len(t.rows) > t.maxRows() {
		t.rows, t.dropped = t.rows[:t.maxRows()], true
	}
}

// truncated reports whether the rows lack one that the query asks for, or may.
func (t *statsTable) truncated() bool {
	if t.plan.Top == 0 {
		return t.dropped || t.unlisted > 0
	}
	return t.mayLackHigherRows() || t.lacksSteps()
}

// mayLackHigherRows reports whether a group that the shards left out may belong among the trimmed rows.
func (t *statsTable) mayLackHigherRows() bool {
	want := t.maxRows()
	surelyHighest := t.plan.RanksByLines() && len(t.rows) == want && t.rows[want-1].results[0].Number >= float64(t.unlisted)
	return t.unlisted > 0 && !surelyHighest
}

const reasonOutOfRange = "a result is null, since it lies beyond ±1.79e308, or a number is too long to add: filter out the lines with such values"

func isOutOfRange(r agg.Result) bool { return math.IsInf(r.Number, 0) }

// lacksResult reports whether one of the trimmed rows has a result that a reply cannot give.
func (t *statsTable) lacksResult() bool {
	return slices.ContainsFunc(t.rows, statsRow.lacksResult)
}

func (row statsRow) lacksResult() bool {
	return slices.ContainsFunc(row.results, isOutOfRange) || slices.ContainsFunc(row.steps, statsRow.lacksResult)
}

// reply runs the plan's table stages on the trimmed rows.
func (t *statsTable) reply() (*api.Statistics, error) {
	table, shares, err := t.table()
	if err != nil {
		return nil, err
	}
	for _, stage := range t.plan.Query.Table {
		stage.Apply(table)
	}
	reply := &api.Statistics{Rows: make([]api.Row, len(table.Rows)), By: table.By, Functions: table.Columns, Error: shares, Truncated: t.truncated()}
	for i, row := range table.Rows {
		reply.Rows[i] = api.Row{Time: row.Time, By: row.By, Quoted: quotedOf(row.By), Values: make(map[string]*float64, len(row.Values))}
		for k, label := range table.Columns {
			reply.Rows[i].Values[label] = row.Values[k]
		}
	}
	return reply, nil
}

// table returns the trimmed rows, and the relative error of each function that is not exact.
func (t *statsTable) table() (table *query.Table, shares map[string]float64, err error) {
	rows := t.replyRows()
	slices.SortStableFunc(rows, func(a, b statsRow) int { return cmp.Compare(a.step, b.step) })
	table, shares = &query.Table{By: t.plan.By, Columns: t.plan.Makes().Names, Rows: make([]query.Row, len(rows))}, map[string]float64{}
	t.call.permit.Force(len(rows) * len(table.Columns) * resultBytes)
	for i, row := range rows {
		out := &table.Rows[i]
		out.Rank, out.Values = row.rank, make([]*float64, len(row.results))
		if t.request.Step > 0 {
			out.Time = stepStart(row.step, t.request.Step)
		}
		out.By, err = t.groupOf(row)
		if err != nil {
			return nil, nil, err
		}
		for k, label := range table.Columns {
			result := &row.results[k]
			if result.Valid && !isOutOfRange(*result) {
				out.Values[k] = &result.Number
			}
			if result.Error > 0 {
				shares[label] = result.Error
			}
		}
	}
	return table, shares, nil
}

// groupOf says which lines a row is of.
func (t *statsTable) groupOf(row statsRow) (map[string]string, error) {
	switch {
	case t.request.Aggregate == msg.CountStates:
		return t.plan.SplitKey([]byte(row.key))
	case row.hasKey:
		return map[string]string{t.request.By: row.key}, nil
	}
	return map[string]string{}, nil
}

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
