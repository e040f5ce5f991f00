package search

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/fanout"
)

const reasonOverdue = "the deadline came before the counts had been summed and sent"

// Work that follows the shards' replies is measured in cells, of about 30 ns each.
const (
	// lookAfterWork is more than any usual reply takes, so those are never given up.
	lookAfterWork = 128 << 10
	// A value costs valueWork to sum, rank or send, and one more for each bytesPerWork.
	valueWork, bytesPerWork = 16, 16
)

// overdue notes some work, and reports whether the rest must be given up, for the deadline or because the
// client has left. It leaves half of the summary's reserve. Once true, it stays so.
func (c *Call) overdue(work int) bool {
	c.work += work
	if c.work >= lookAfterWork {
		c.takeTurns()
		c.work, c.gaveUp = 0, c.ctx.Err() != nil || fanout.Now() > cmp.Or(c.sumUntil, (c.Budget.Stop()+c.Budget.Deadline())/2)
	}
	return c.gaveUp
}

// meter returns a Meter that abandons its work with errOverdue.
func (c *Call) meter() *query.Meter {
	const workBetweenPauses = lookAfterWork / 16
	return &query.Meter{Pause: func() error {
		if c.overdue(workBetweenPauses) {
			return errOverdue
		}
		return nil
	}}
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
		if c.overdue(valueWork + len(text)/bytesPerWork) {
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
		missing = func(line.ShardID) string { return reasonOverdue }
	}
	*summary = c.Fanout.Summary(since, missing)
	return c.finish(object, head, summary)
}

var listComma = []byte(",")
