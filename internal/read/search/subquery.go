package search

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/sum"
)

// innerCall asks one question on behalf of another call, by the same deadline. It is admitted by itself, and writes no reply.
type innerCall struct {
	*Call
	cancel context.CancelFunc
}

// inner returns a call for a range, and the function that ends it.
func (c *Call) inner(from, to int64) (_ innerCall, end func()) {
	c.takeOff()
	ctx, cancel := context.WithCancel(audit.Unrecorded(c.ctx))
	own := c.service.newCall(ctx, Request{Name: c.name, Form: url.Values{}, Budget: c.Budget})
	own.Datasets, own.Shards, own.span, own.unvouched = c.Datasets, c.Shards, c.span, c.unvouched
	own.namesDatasets = c.namesDatasets
	own.From, own.To, own.ranged, own.rangeUnconfirmed = from, to, true, c.rangeUnconfirmed
	own.path = c.path.Fork()
	return innerCall{own, cancel}, sync.OnceFunc(func() { own.close(); cancel() })
}

// conclude gives the verdict.
func (c innerCall) conclude(missing func(line.ShardID) string) api.Summary {
	if c.gaveUp {
		missing = func(line.ShardID) string { return sum.ReasonOverdue }
	}
	summary := c.Fanout.Summary(c.From, missing)
	summary.Hints = nil // They are about the cluster, so the outer call has them too.
	c.release(&summary)
	c.complete(&summary)
	return summary
}

// emptyAnswerError ends a call whose subquery was partial. Its values may be too few, or the wrong ones, so no line can be trusted.
type emptyAnswerError struct{ summary api.Summary }

func (e *emptyAnswerError) Error() string {
	return "the answer is partial, and so empty: " + e.summary.Missing[0].Reason
}

const reasonSubquery = "the subquery is partial: "

func newEmptyAnswer(summary api.Summary) error {
	for i := range summary.Missing {
		summary.Missing[i].Reason = reasonSubquery + summary.Missing[i].Reason
	}
	for _, cluster := range summary.Clusters {
		for i := range cluster.Missing {
			cluster.Missing[i].Reason = reasonSubquery + cluster.Missing[i].Reason
		}
	}
	summary.Hints = nil
	return &emptyAnswerError{summary}
}

// sendEmpty sends an answer that has only its summary.
func (c *Call) sendEmpty(e *emptyAnswerError) error {
	c.describe(&e.summary)
	c.addTimes(&e.summary.Stats, c.trace)
	switch c.name {
	case "search", "overview":
	case scrapeName:
		return c.sendScrape([]byte(e.Error()+"\n"), true, &e.summary)
	default:
		c.out.head.MediaType = "application/json"
	}
	return c.send(c.emptyReply(e.summary), 0, &e.summary)
}

var errTooManyMembers = fmt.Errorf("a subquery may give %d values, and this one has more: narrow it, or shorten the range", query.MaxMembers)

// resolve runs a plan's subqueries over their range, and returns the plan with their values. It comes before Admit.
func (c *Call) resolve(plan *query.Plan) (*query.Plan, error) {
	leaves := plan.Subqueries()
	if len(leaves) == 0 {
		return plan, nil
	}
	if err := c.Range(); err != nil {
		return nil, err
	}
	resolved := map[*query.Node]*query.Node{}
	for _, leaf := range leaves {
		values := query.NewMembers(leaf.Field)
		if err := c.gather(values, leaf.Subquery); err != nil {
			return nil, err
		}
		resolved[leaf] = values.In()
	}
	return plan.MapLeaves(func(leaf *query.Node) *query.Node {
		if leaf.Subquery != nil {
			return resolved[leaf]
		}
		return leaf
	}), nil
}

// subqueryRange is the call's own, unless the call asks for a part of an earlier answer, and names that one's.
func (c *Call) subqueryRange() (from, to int64, err error) {
	text := c.Form.Get("subquery_range")
	if text == "" {
		return c.From, c.To, nil
	}
	if c.Form.Get("compare") != "" {
		return 0, 0, errors.New("a comparison runs the subqueries over each of its ranges, so it takes no subquery_range")
	}
	relative := false
	noClock := func() int64 {
		relative = true
		return 0
	}
	start, end, _ := strings.Cut(text, "/")
	from, fromErr := parseTime("from", start, noClock)
	to, toErr := parseTime("to", end, noClock)
	if fromErr != nil || toErr != nil || relative || from > to {
		return 0, 0, fmt.Errorf("subquery_range must be two times in order, such as 2027-01-05T10:00:00Z/2027-01-05T11:00:00Z, and is %.100q", text)
	}
	return from, to, nil
}

// gather runs a subquery, and takes its time from the call's budget.
func (c *Call) gather(values *query.Members, sub *query.Plan) error {
	from, to, err := c.subqueryRange()
	if err != nil {
		return err
	}
	inner, end := c.inner(from, to)
	defer end()
	sub, err = inner.resolve(sub)
	if err != nil {
		return err
	}
	gather := inner.gatherFromRows
	if sub.Limit > 0 {
		gather = inner.gatherFromLines
	}
	missing, err := gather(sub, func(value string) error {
		if !inner.overdue(len(value)/sum.BytesPerWork) && !values.Add(value) { // conclude heeds the first.
			return errTooManyMembers
		}
		return nil
	})
	if err != nil {
		return err
	}
	now := fanout.Now()
	if c.Budget.Stop()-now < c.Budget.Timeout/20 {
		missing = sum.AllMissing(missing, fanout.ReasonDeadline)
	}
	summary := inner.conclude(missing)
	c.path.Join(inner.path)
	if summary.Status != api.Complete {
		return newEmptyAnswer(summary)
	}
	c.spent += now - c.Budget.Arrival
	c.Budget.Arrival, c.Budget.Timeout = now, c.Budget.Deadline()-now
	c.valueHints = append(c.valueHints, inner.valueHints...)
	return nil
}

func (c innerCall) gatherFromLines(sub *query.Plan, add func(value string) error) (missing func(line.ShardID) string, err error) {
	_, missing, err = c.sums().Sorted(sub, func(_ *agg.RankedLine, l *line.Line) error {
		if value, ok := query.ValueOf(&l.Record, sub.OnlyField()); ok {
			return add(value)
		}
		return nil
	})
	return missing, err
}

// gatherFromRows counts the subquery's lines or rows by its field.
func (c innerCall) gatherFromRows(sub *query.Plan, add func(value string) error) (missing func(line.ShardID) string, err error) {
	field, plan := sub.OnlyField(), sub.Lines()
	if sub.Aggregate == nil {
		plan.Stages, plan.Aggregate = plan.Stages[:len(plan.Stages)-1], agg.CountBy(field)
	} else {
		byField, _ := agg.NewRegroup(agg.CountBy(field)) // A count takes any rows.
		plan.Aggregate, plan.Table = sub.Aggregate, append(sub.Table[:len(sub.Table):len(sub.Table)], byField)
	}
	// One row may be of those that lack the field.
	span := sum.Steps{From: time.Unix(0, c.From), To: time.Unix(0, c.To)}
	answer, err := c.table(sum.Question{Plan: plan, Steps: span, Rows: query.MaxMembers + 1, Whole: true})
	if errors.Is(err, sum.ErrManyRows) {
		return nil, errTooManyMembers
	} else if err != nil {
		return nil, err
	}
	for i := 0; i < len(answer.Rows) && err == nil; i++ {
		if value, ok := answer.Rows[i].By[field]; ok {
			err = add(value)
		}
	}
	return answer.Missing, err
}
