package search

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/merge"
)

const reasonEarlierPage = "an earlier page of this search missed the shard"

// search serves /api/v1/search.
func search(c *Call) error {
	page, at, err := parseSearch(c)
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
	return c.Finish(&summary)
}

// pageSummary gives the verdict on a page that began at a cursor.
func (c *Call) pageSummary(page Page, at cursor, outcome Outcome) api.Summary {
	summary := c.Fanout.Summary(c.From, func(shard line.ShardID) string {
		if outcome.Shards[shard] == Answered && !c.Fanout.InDoubt(shard) && at.hasGap(shard) {
			return reasonEarlierPage
		}
		return c.Reason(shard, outcome.Shards[shard])
	})
	summary.Lines = outcome.Lines
	c.wantsAdvice, c.matched = !page.Resumed, outcome.Lines
	if outcome.More {
		at.position = outcome.Position
		for _, m := range summary.Missing {
			shard, unknown := line.ShardID(m.Shard), m.Shard >= c.Shards
			if unknown || outcome.Shards[shard] == Gap || c.Fanout.Unproven(shard) || c.Fanout.InDoubt(shard) {
				at.addGap(shard)
				at.gapsFrom = min(cmp.Or(at.gapsFrom, line.ShardID(c.Shards)), line.ShardID(c.Shards))
			}
		}
		summary.Next = at.String()
	}
	return summary
}

func parseSearch(c *Call) (p Page, at cursor, err error) {
	p.Plan, err = c.Plan()
	if err != nil {
		return p, at, err
	}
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
	p.Reverse, p.Export = p.Order != delivery, p.Limit == 0

	if text := c.Form.Get("cursor"); text != "" {
		at, err = parseCursor(text, c.CursorSubject(c.parsed.Source), p.Order)
		c.From, c.To, p.Resumed = at.from, at.to, true
	} else {
		err = c.Range()
		at = firstCursor(c.CursorSubject(c.parsed.Source), p.Order, c.From, c.To)
	}
	p.Start, p.End = at.position, at.end()
	return p, at, err
}
