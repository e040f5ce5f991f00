package search

import (
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/sum"
)

// stats serves /api/v1/stats.
func stats(c *Call) error {
	reply, missing, err := c.statistics()
	if err != nil {
		return err
	}
	c.wantsAdvice = true
	rows := reply.Rows
	reply.Rows = []api.Row{}
	return FinishList(c, reply, &reply.Summary, slices.Values(rows), missing)
}

// statistics admits the call, and runs the stats stage of its query, and those after it. The reply has no summary yet.
func (c *Call) statistics() (*api.Statistics, func(line.ShardID) string, error) {
	q, compare, err := c.tableQuestion()
	if err != nil {
		return nil, nil, err
	}
	var answer *sum.Table
	if compare > 0 {
		answer, err = c.compared(q, compare)
	} else {
		answer, err = c.resolvedTable(q)
	}
	if err != nil {
		return nil, nil, err
	}
	columns := q.Plan.Columns()
	if err := c.reserveForReply(answer.Rows, len(columns.Values)); err != nil {
		return nil, nil, err
	}
	reply := replyOf(columns, answer.Rows)
	reply.Truncated = answer.Truncated
	if len(c.durations) > 0 {
		reply.Seconds = c.parsed.InSeconds(c.durations)
	}
	if c.Form.Get("zone") != "" && q.Steps.Length > 0 {
		for i, row := range answer.Rows {
			reply.Rows[i].End = slices.MaxFunc([]time.Time{row.Time, q.Steps.From}, time.Time.Compare).Add(row.Span).UTC()
		}
	}
	return reply, answer.Missing, nil
}

// tableQuestion reads the call's parameters. The plan may still have subqueries.
func (c *Call) tableQuestion() (q sum.Question, compare time.Duration, err error) {
	q.Plan, err = c.parse()
	if err != nil {
		return q, 0, err
	}
	if err := c.parsed.RefuseOrder(); err != nil {
		return q, 0, err
	}
	if q.Plan.Aggregate == nil {
		q.Plan.Aggregate = agg.CountBy()
	}
	q.Steps, err = c.readSteps()
	if err != nil {
		return q, 0, err
	}
	if err := c.parsed.RefuseSteps(); err != nil && q.Steps.Length > 0 {
		return q, 0, err
	}
	compare, err = c.Duration("compare", 0, math.MaxInt64)
	if err != nil {
		return q, 0, err
	}
	err = c.Range()
	q.Steps.From, q.Steps.To = time.Unix(0, c.From), time.Unix(0, c.To)
	q.Rows = q.Steps.MaxRows(len(q.Plan.Columns().Values))
	return q, compare, err
}

// resolvedTable runs a question's subqueries, and then the question.
func (c *Call) resolvedTable(q sum.Question) (answer *sum.Table, err error) {
	q.Plan, err = c.resolve(q.Plan)
	if err != nil {
		return nil, err
	}
	return c.table(q)
}

// table is sum.Call.Table, and keeps what the call's hints need.
func (c *Call) table(q sum.Question) (*sum.Table, error) {
	t, err := c.sums().Table(q)
	if err == nil {
		c.matched, c.durations, c.valueHints = t.Lines, t.Durations, append(c.valueHints, t.Hints...)
	}
	return t, err
}
