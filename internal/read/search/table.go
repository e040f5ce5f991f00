package search

import (
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// tableQuestion is what a call asks of one range.
type tableQuestion struct {
	// plan has no subqueries left. Without an Aggregate it means count().
	plan  *query.Plan
	steps steps
	// rows is the most to give. whole says that none may be left out, so that any more are errManyRows.
	rows  int
	whole bool
}

// tableAnswer is the rows that a question's table stages gave.
type tableAnswer struct {
	rows []*query.Row
	// truncated says that rows are left out.
	truncated bool
	missing   func(line.ShardID) string
}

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
	var answer *tableAnswer
	if compare > 0 {
		answer, err = c.compared(q, compare)
	} else {
		answer, err = c.resolvedTable(q)
	}
	if err != nil {
		return nil, nil, err
	}
	columns := q.plan.Columns()
	if err := c.reserveForReply(answer.rows, len(columns.Values)); err != nil {
		return nil, nil, err
	}
	reply := replyOf(columns, answer.rows)
	reply.Truncated = answer.truncated
	if len(c.durations) > 0 {
		reply.Seconds = c.parsed.InSeconds(c.durations)
	}
	if c.Form.Get("zone") != "" && q.steps.length > 0 {
		for i, row := range answer.rows {
			reply.Rows[i].End = slices.MaxFunc([]time.Time{row.Time, q.steps.from}, time.Time.Compare).Add(row.Span).UTC()
		}
	}
	return reply, answer.missing, nil
}

// tableQuestion reads the call's parameters. The plan may still have subqueries.
func (c *Call) tableQuestion() (q tableQuestion, compare time.Duration, err error) {
	q.plan, err = c.parse()
	if err != nil {
		return q, 0, err
	}
	if err := c.parsed.RefuseOrder(); err != nil {
		return q, 0, err
	}
	if q.plan.Aggregate == nil {
		q.plan.Aggregate = agg.CountBy()
	}
	q.steps, err = c.readSteps()
	if err != nil {
		return q, 0, err
	}
	if err := c.parsed.RefuseSteps(); err != nil && q.steps.length > 0 {
		return q, 0, err
	}
	compare, err = c.Duration("compare", 0, math.MaxInt64)
	if err != nil {
		return q, 0, err
	}
	err = c.Range()
	q.steps.from, q.steps.to = time.Unix(0, c.From), time.Unix(0, c.To)
	q.rows = q.steps.maxRows(len(q.plan.Columns().Values))
	return q, compare, err
}

// resolvedTable runs a question's subqueries, and then the question.
func (c *Call) resolvedTable(q tableQuestion) (answer *tableAnswer, err error) {
	q.plan, err = c.resolve(q.plan)
	if err != nil {
		return nil, err
	}
	return c.table(q)
}
