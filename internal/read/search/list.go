package search

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/sum"
)

// overdue notes some work, and reports whether the rest must be given up, for the deadline or because the
// client has left. It leaves half of the summary's reserve. Once true, it stays so.
func (c *Call) overdue(work int) bool {
	c.work += work
	if c.work >= sum.LookAfterWork {
		c.takeTurns()
		c.work, c.gaveUp = 0, c.ctx.Err() != nil || fanout.Now() > cmp.Or(c.sumUntil, (c.Budget.Stop()+c.Budget.Deadline())/2)
	}
	return c.gaveUp
}

// FinishList sends a reply that is one JSON object, and fills in the summary inside it. The
// object's first array must be empty: the items are streamed into its place. If the
// deadline cuts them or their making short, every shard is missing.
func FinishList[T any](c *Call, object any, summary *api.Summary, items iter.Seq[T], missing func(line.ShardID) string) error {
	return finishListSince(c, c.From, object, summary, items, missing)
}

// finishListSince is FinishList for an answer that depends on the lines from this time on.
func finishListSince[T any](c *Call, since int64, object any, summary *api.Summary, items iter.Seq[T], missing func(line.ShardID) string) error {
	c.out.head.MediaType = "application/json"
	text, err := c.out.encode(object)
	if err != nil {
		return err
	}
	head := bytes.IndexByte(text, '[') + 1
	if _, err := c.Write(text[:head]); err != nil {
		return err
	}
	var comma []byte
	for item := range items {
		text, err = c.out.encode(item)
		if err != nil {
			return err
		}
		if c.overdue(sum.ValueWork + len(text)/sum.BytesPerWork) {
			break
		}
		if _, err := c.Write(comma); err != nil {
			return err
		}
		if _, err := c.Write(bytes.TrimSpace(text)); err != nil {
			return err
		}
		comma = listComma
	}
	if c.gaveUp {
		missing = func(line.ShardID) string { return sum.ReasonOverdue }
	}
	*summary = c.Fanout.Summary(since, missing)
	return c.finish(object, head, summary)
}

var listComma = []byte(",")
