package search

import (
	"errors"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// maxFrameBytes is the most credit that counts, for all of a request's scans.
const maxFrameBytes = 4 << 20

var errFrameFull = errors.New("the credit is used up")

// framePage returns the page from which a scan's reply is taken. It is always a short one, so no shard is asked for much more than can be sent.
func framePage(m *msg.Scan) Page {
	const shortLineBytes = 256
	limit := min(m.Lines, m.Bytes/shortLineBytes+1, merge.MaxNarrowLines-1)
	return Page{Plan: m.Plan, Order: merge.Order(m.Descending), Start: m.Start, End: m.End, Limit: int64(limit)}
}

// answerScan packs the merged lines as one frame. A shard is missing only if the frame's watermark passes over lines that it may have.
// One that was merely too slow holds the watermark back, and is asked again with the next round.
func (r *sourceRound) answerScan(i int, s *scanner, m *msg.Scan, followsCounts bool) error {
	c, page, reply := r.call, framePage(m), new(msg.Lines)
	s.start = page.Start
	if followsCounts {
		s.reachLimit = int(page.Limit) + 1
	}
	var lines int64
	cut, err := s.run(func(body []byte) error {
		if lines == page.Limit {
			return errFrameFull
		}
		start := len(reply.Data)
		data := serve.AppendInCluster(merge.BeginLine(reply.Data, s.merge.Last()), body, r.Name)
		if len(data) > m.Bytes && (lines > 0 || !m.Overdraw) {
			reply.NextBytes = len(data) - start
			return errFrameFull
		}
		merge.EndLine(data, start)
		reply.Data, lines = data, lines+1
		return nil
	})
	s.group.endScan(s)
	switch {
	case errors.Is(err, errFrameFull):
		reply.Watermark = page.Order.Previous(s.merge.Last())
	case err != nil:
		return err
	case cut:
		reply.Watermark = s.merge.Position().Key
	default:
		reply.Done = true
	}
	passedOver := make([]bool, c.Shards)
	for shard := range line.ShardID(c.Shards) {
		passedOver[shard] = reply.Done && !s.merge.Drained(shard) || !reply.Done && !s.merge.Gave(shard, reply.Watermark)
	}
	r.lines += lines
	return r.keep(i, reply, func(shard line.ShardID) string {
		if passedOver[shard] {
			return c.Fanout.Unfinished(shard)
		}
		return ""
	})
}
