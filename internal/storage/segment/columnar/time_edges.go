package columnar

import (
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Most searches of one moment end their ranges at nearly the same ranks: half an hour ago, and
// before the lines of a host whose clock is far ahead. So the cache keeps how the rows lie around those.

// edgeRanks is a few seconds of a busy shard.
const edgeRanks = 8192

// edge divides the rows around edgeRanks consecutive ranks.
type edge struct {
	// rows has those of the ranks, in order. before and after have all the others.
	rows          []uint32
	before, after rowset.Frozen
}

// withRanksByEdges is withRanks, if the edges at both ends are cached. It reports whether they are.
func (c *cursor) withRanksByEdges(from, to int, live, out rowset.Set) bool {
	// The ranks of so few rows are quicker to read.
	const fewLive = 32
	if from >= to || to-from == c.lines || live.Count() <= fewLive {
		return false
	}
	var first, last *edge
	if from > 0 {
		first = c.edgeAt(from)
	}
	if to < c.lines {
		last = c.edgeAt(to)
	}
	if from > 0 && first == nil || to < c.lines && last == nil {
		return false
	}
	defer c.sets.Release(c.sets.Mark())
	rows := c.sets.Clone(live)
	if first != nil {
		first.before.RemoveFrom(rows)
		rows.RemoveAll(first.rows[:from%edgeRanks])
	}
	if last != nil {
		last.after.RemoveFrom(rows)
		rows.RemoveAll(last.rows[to%edgeRanks:])
	}
	out.Or(rows)
	c.file.Meter.Spend(len(live) / 8)
	return true
}

// edgeAt returns the edge that has a rank, or nil if that is not cached.
func (c *cursor) edgeAt(rank int) *edge {
	from := rank - rank%edgeRanks
	found, _ := page.DerivedWhen(&c.file, page.Edge, from, 4*edgeRanks+c.lines/4, page.Late, func() (*edge, int) {
		defer c.sets.Release(c.sets.Mark())
		to := min(from+edgeRanks, c.lines)
		before, within, after := c.sets.New(c.lines), c.sets.New(c.lines), c.sets.Full(c.lines)
		c.withRanks(0, from, after, before)
		after.AndNot(before)
		c.withRanks(from, to, after, within)
		after.AndNot(within)
		e := &edge{make([]uint32, to-from), rowset.Freeze(before), rowset.Freeze(after)}
		for row := range within.All {
			e.rows[int(c.ranks.Get(row))-from] = uint32(row)
		}
		return e, 4*len(e.rows) + e.before.Bytes() + e.after.Bytes()
	})
	return found
}
