package search

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/read/serve"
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

func (t *statsTable) reply() (*api.Statistics, error) {
	rows := t.replyRows()
	reply := &api.Statistics{Rows: make([]api.Row, len(rows)), By: t.plan.By, Error: map[string]float64{}, Truncated: t.truncated()}
	for _, f := range t.plan.Functions {
		reply.Functions = append(reply.Functions, f.Label)
	}
	slices.SortStableFunc(rows, func(a, b statsRow) int { return cmp.Compare(a.step, b.step) })
	t.call.permit.Force(len(rows) * len(reply.Functions) * resultBytes)
	for i, row := range rows {
		out := &reply.Rows[i]
		if err := t.describe(row, out); err != nil {
			return nil, err
		}
		out.Values = make(map[string]*float64, len(row.results))
		for k, label := range reply.Functions {
			result := &row.results[k]
			out.Values[label] = nil
			if result.Valid && !isOutOfRange(*result) {
				out.Values[label] = &result.Number
			}
			if result.Error > 0 {
				reply.Error[label] = result.Error
			}
		}
	}
	return reply, nil
}

// describe says which lines a row is of.
func (t *statsTable) describe(row statsRow, out *api.Row) (err error) {
	if t.request.Step > 0 {
		out.Time = stepStart(row.step, t.request.Step)
	}
	switch {
	case t.request.Stats:
		out.By, err = t.plan.SplitKey([]byte(row.key))
	case row.hasKey:
		out.By = map[string]string{t.request.By: row.key}
	default:
		out.By = map[string]string{}
	}
	for name, value := range out.By {
		quoted := serve.Quoted(value)
		if quoted == "" {
			continue
		}
		if out.Quoted == nil {
			out.Quoted = map[string]string{}
		}
		out.Quoted[name] = quoted
	}
	return err
}
