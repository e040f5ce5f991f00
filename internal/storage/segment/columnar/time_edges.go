package columnar

import (
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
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
	first, last, ok := c.edgesAt(from, to)
	if !ok {
		return false
	}
	defer c.sets.Release(c.sets.Mark())
	rows := c.sets.Clone(live)
	first.before.RemoveFrom(rows)
	rows.RemoveAll(first.rows)
	rows.RemoveAll(last.rows)
	last.after.RemoveFrom(rows)
	out.Or(rows)
	c.file.Meter.Spend(len(live) / 8)
	return true
}

// Trim implements table.Trimmer.
func (c *cursor) Trim(span table.Span, live rowset.Set) (removed []uint32, ok bool) {
	from, to := c.ranksDuring(span)
	if from >= to || from+c.lines-to > 2*edgeRanks {
		return nil, false
	}
	first, last, ok := c.edgesAt(from, to)
	lists := [...][]uint32{first.before.Listed(), first.rows, last.rows, last.after.Listed()}
	if !ok || len(lists[0]) < first.before.Count() || len(lists[3]) < last.after.Count() {
		return nil, false
	}
	var room [256]uint32
	found := room[:0]
	for _, rows := range lists {
		for _, row := range rows {
			if live.Has(int(row)) {
				found = append(found, row)
			}
		}
	}
	live.RemoveAll(found)
	return append(removed, found...), true
}

// Crossing implements table.Trimmer.
func (c *cursor) Crossing(a, b table.Span) (rows [2][]uint32, ok bool) {
	between := func(x, y int) []uint32 {
		if x == y {
			return nil
		}
		var e *edge
		if x/edgeRanks == y/edgeRanks {
			e = c.edgeAt(min(x, y))
		}
		if e == nil {
			ok = false
			return nil
		}
		return e.rows[min(x, y)%edgeRanks : max(x, y)%edgeRanks]
	}
	ok = true
	if a.First != b.First {
		rows[0] = between(c.rankOf(a.First), c.rankOf(b.First))
	}
	if a.Last != b.Last {
		rows[1] = between(c.rankAfter(a.Last), c.rankAfter(b.Last))
	}
	return rows, ok
}

// edgesAt returns the edges at both ends of some ranks, each with only those of its own rows that lie outside. ok is false unless both are cached.
func (c *cursor) edgesAt(from, to int) (first, last edge, ok bool) {
	var start, end *edge
	if from > 0 {
		start = c.edgeAt(from)
	}
	if to < c.lines {
		end = c.edgeAt(to)
	}
	if start != nil {
		first = edge{rows: start.rows[:from%edgeRanks], before: start.before}
	}
	if end != nil {
		last = edge{rows: end.rows[to%edgeRanks:], after: end.after}
	}
	return first, last, (from == 0 || start != nil) && (to == c.lines || end != nil)
}

// edgeAt returns the edge that has a rank, or nil if that is not cached.
func (c *cursor) edgeAt(rank int) *edge {
	from := rank - rank%edgeRanks
	found, _ := page.DerivedWhen(&c.file, page.Edge, from, 4*edgeRanks+c.lines/4, page.VeryLate, func() (*edge, int) {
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
