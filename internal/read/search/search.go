package search

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/merge"
)

const reasonEarlierPage = "an earlier page of this search missed the shard"

// search serves /api/v1/search.
func search(c *Call) error {
	plan, err := c.parse()
	if err != nil {
		return err
	}
	if err := c.parsed.RefuseStats(); err != nil {
		return err
	}
	if plan.SortsLines() {
		return searchSorted(c, plan)
	}
	page, at, err := parseSearch(c, plan)
	if err != nil {
		return err
	}
	if err := c.AdmitPages(page); err != nil {
		return err
	}
	outcomes, err := c.Pages(page)
	if err != nil {
		return err
	}
	summary := c.pageSummary(page, at, outcomes[0])
	if plan.Limit > 0 {
		summary.More, summary.Next = outcomes[0].More, ""
	}
	return c.Finish(&summary)
}

// pageSummary gives the verdict on a page that began at a cursor.
func (c *Call) pageSummary(page Page, at cursor, outcome Outcome) api.Summary {
	remotesMissed := c.recallRemoteGaps(&at)
	missedEarlier := func(source line.ShardID) bool {
		if c.IsRemote(source) {
			return slices.Contains(remotesMissed, source)
		}
		return !c.Fanout.InDoubt(source, c.From) && at.hasGap(source)
	}
	summary := c.Fanout.Summary(c.From, func(shard line.ShardID) string {
		if outcome.Shards[shard] == Answered && missedEarlier(shard) {
			return reasonEarlierPage
		}
		return c.Reason(shard, outcome.Shards[shard])
	})
	summary.Lines = outcome.Lines
	c.wantsAdvice, c.matched = !page.Resumed, outcome.Lines
	if outcome.More {
		at.position = merge.Place{Key: outcome.Position, Pending: outcome.Pending}
		c.noteRemoteGaps(&at, outcome)
		for _, m := range summary.Missing {
			shard, unknown := line.ShardID(m.Shard), m.Shard >= c.Shards
			if m.Cluster == "" && (unknown || outcome.Shards[shard] == Gap || c.Fanout.Unproven(shard) || c.Fanout.InDoubt(shard, c.From)) {
				at.gaps.add(shard)
				at.gapsFrom = min(cmp.Or(at.gapsFrom, line.ShardID(c.Shards)), line.ShardID(c.Shards))
			}
		}
		summary.Next = at.String()
	}
	return summary
}

// parseSearch reads the parameters of a page of a plan's lines, and runs the plan's subqueries.
func parseSearch(c *Call, plan *query.Plan) (p Page, at cursor, err error) {
	var delivery merge.Order
	switch order := c.Form.Get("order"); order {
	case "", "asc":
	case "desc":
		delivery = merge.Descending
	default:
		return p, at, fmt.Errorf("order must be asc or desc, and is %q", order)
	}
	newest, newestErr := c.number("newest")
	oldest, oldestErr := c.number("oldest")
	switch {
	case newestErr != nil || oldestErr != nil:
		return p, at, errors.Join(newestErr, oldestErr)
	case newest > 0 && oldest > 0:
		return p, at, errors.New("give newest or oldest, not both")
	case newest > 0:
		p.Order, p.Limit = merge.Descending, newest
	case oldest > 0:
		p.Order, p.Limit = merge.Ascending, oldest
	default:
		p.Order = delivery
	}
	if limit := int64(plan.Limit); limit > 0 {
		if c.Form.Get("cursor") != "" {
			return p, at, errors.New("a query with limit takes no cursor: for pages, give newest or oldest in its place")
		}
		p.Limit = min(cmp.Or(p.Limit, limit), limit)
	}
	p.Reverse, p.Export = p.Order != delivery, p.Limit == 0

	if text := c.Form.Get("cursor"); text != "" {
		at, err = parseCursor(text, c.CursorSubject(c.parsed.Source), p.Order)
		c.From, c.To, c.ranged, p.Resumed = at.from, at.to, true, true
	} else {
		err = c.Range()
		at = firstCursor(c.CursorSubject(c.parsed.Source), p.Order, c.From, c.To)
	}
	p.Start, p.Pending, p.End = at.position.Key, at.position.Pending, at.end()
	if err == nil {
		p.Plan, err = c.encodeResolved(plan)
	}
	return p, at, err
}
