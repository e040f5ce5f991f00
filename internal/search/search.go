package search

import (
	"errors"
	"fmt"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/merge"
)

const reasonEarlierPage = "an earlier page of this search missed the shard"

// search serves /api/v1/search.
func search(c *Call) error {
	page, at, err := parseSearch(c)
	if err != nil {
		return err
	}
	if err := c.AdmitPage(page); err != nil {
		return err
	}
	outcome, err := c.Page(page)
	if err != nil {
		return err
	}
	summary := c.Fanout.Summary(c.From, func(shard line.ShardID) string {
		if outcome.Shards[shard] == Answered && at.hasGap(shard) {
			return reasonEarlierPage
		}
		return c.Reason(shard, outcome.Shards[shard])
	})
	summary.Lines = outcome.Lines
	if outcome.More {
		at.position = outcome.Position
		for _, m := range summary.Missing {
			if shard := line.ShardID(m.Shard); outcome.Shards[shard] == Gap || c.Fanout.Unproven(shard) {
				at.addGap(shard)
			}
		}
		summary.Next = at.String()
	}
	return c.Finish(&summary)
}

func parseSearch(c *Call) (p Page, at cursor, err error) {
	if p.Query, err = c.Query(); err != nil {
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
	p.Reverse = p.Order != delivery

	if text := c.Form.Get("cursor"); text != "" {
		at, err = parseCursor(text, p.Query, p.Order)
		c.From, c.To = at.from, at.to
	} else {
		err = c.Range()
		at = firstCursor(p.Query, p.Order, c.From, c.To)
	}
	p.Start, p.End = at.position, at.end()
	return p, at, err
}
