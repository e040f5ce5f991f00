package columnar

import (
	"slices"
	"sort"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

func (d *directory) timeOf(stored uint64) int64 { return d.timeBase + int64(stored*d.timeUnit) }

// rankAfter returns how many lines have a time of at most this one.
func (c *cursor) rankAfter(time int64) int {
	s := c.segment
	next := sort.Search(len(s.intervals), func(i int) bool { return s.intervals[i].Last > time })
	if next < len(s.intervals) && s.intervals[next].First <= time {
		return c.times.SearchBetween(uint64(time-s.timeBase)/s.timeUnit+1, s.firstRank(next), s.intervals[next].end)
	}
	return s.firstRank(next)
}

// rankOf returns how many lines are from before a time.
func (c *cursor) rankOf(time int64) int {
	if time <= c.segment.timeBase {
		return 0
	}
	return c.rankAfter(time - 1)
}

// firstRank returns the rank at which an interval starts.
func (d *directory) firstRank(interval int) int {
	if interval == 0 {
		return 0
	}
	return d.intervals[interval-1].end
}

// intervalAt returns the interval that has a rank.
func (d *directory) intervalAt(rank int) int {
	return sort.Search(len(d.intervals), func(i int) bool { return d.intervals[i].end > rank })
}

// ranksDuring returns the ranks, from <= rank < to, of the lines whose times lie in the span.
func (c *cursor) ranksDuring(span table.Span) (from, to int) {
	from = c.rankOf(span.First)
	return from, max(from, c.rankAfter(span.Last))
}

// linesBefore returns how many lines have a key below this one, or at most this one if orAt is set.
func (c *cursor) linesBefore(key line.Key, orAt bool) int {
	switch key { // No line has such a key.
	case line.FirstKey(key.Time):
		return c.rankOf(key.Time)
	case line.LastKey(key.Time):
		return c.rankAfter(key.Time)
	}
	from, to := c.ranksDuring(table.Span{First: key.Time, Last: key.Time})
	if from == to {
		return from
	}
	b := c.batchCursor()
	return from + sort.Search(to-from, func(i int) bool {
		id := line.ID{Batch: c.BatchID(uint32(b.batchOf.Get(from + i))), Index: uint32(b.indexOf.Get(from + i))}
		order := id.Compare(key.ID)
		return order > 0 || order == 0 && !orAt
	})
}

// withRanks adds to out the rows of live with from <= rank < to. The rows' intervals are
// far less to read than their ranks, and settle all but those of the intervals at the two ends.
func (c *cursor) withRanks(from, to int, live, out rowset.Set) {
	if from >= to {
		return
	}
	if from == 0 && to == c.lines {
		out.Or(live)
		return
	}
	s := c.segment
	first, last := s.intervalAt(from), s.intervalAt(to-1)
	var cut uint64
	if from > s.firstRank(first) {
		cut |= 1 << first
		first++
	}
	if to < s.intervals[last].end {
		cut |= 1 << last
		last--
	}
	if first <= last {
		c.intervalOf.Between(uint64(first), uint64(last), live, out)
	}
	if cut != 0 {
		defer c.sets.Release(c.sets.Mark())
		unsure := c.sets.New(c.lines)
		c.intervalOf.In(rowset.Set{cut}, live, unsure)
		c.ranks.Between(uint64(from), uint64(to-1), unsure, out)
	}
}

func (c *cursor) During(span table.Span, live, out rowset.Set) {
	from, to := c.ranksDuring(span)
	if !c.withRanksByEdges(from, to, live, out) {
		c.withRanks(from, to, live, out)
	}
}

// The rows of one time are spread over all the groups. So a search of only
// those skips no lanes, unless they are under one row in fewRows.
const fewRows = 128

func (c *cursor) FewDuring(span table.Span, out rowset.Set) bool {
	s := c.segment
	first, end := s.intervalsDuring(span)
	from, to := s.firstRank(first), s.firstRank(end)
	if to-from > c.lines/fewRows {
		return false
	}
	defer c.sets.Release(c.sets.Mark())
	c.withRanks(from, to, c.sets.Full(c.lines), out)
	return true
}

// Order looks for matches in a window of ranks at the starting end. It sizes the
// window as if the matches were spread evenly, and corrects that by what it finds.
func (c *cursor) Order(matches rowset.Set, keys table.Range, descending bool, want int) (rows []uint32, all bool) {
	defer c.sets.Release(c.sets.Mark())
	from, to := c.linesBefore(keys.After, true), c.linesBefore(keys.Before, false)
	if from >= to {
		return nil, true
	}
	// Each window costs a pass, so the first aims for more rows than a page wants of one shard.
	const leastRows = 128
	want = max(want, leastRows)
	total := matches.Count()
	// The ranks of scattered matches are quicker to look up than a window is to find, unless they must be read from the file.
	if total <= 2*want || total <= c.lines/fewRows && c.ranks.SeemsCached() {
		return c.inOrder(matches.AppendTo(make([]uint32, 0, total)), from, to, descending), true
	}
	found := c.sets.New(c.lines)
	width := want * c.lines / total
	for count := 0; count == 0 || count > 8*want; {
		if from >= to {
			return nil, true
		}
		first, end := from, min(to, from+width)
		if descending {
			first, end = max(from, to-width), to
		}
		all = end-first == to-from
		clear(found)
		c.withRanks(first, end, matches, found)
		count = found.Count()
		switch {
		case count > 0:
			width = max(want, (end-first)*2*want/count)
		case descending:
			to, width = first, 8*width
		default:
			from, width = end, 8*width
		}
	}
	return c.inOrder(found.AppendTo(make([]uint32, 0, found.Count())), from, to, descending), all
}

// inOrder returns, in order of rank or in reverse, those of some ascending rows with from <= rank < to. It overwrites the list.
func (c *cursor) inOrder(rows []uint32, from, to int, descending bool) []uint32 {
	ranks, kept := c.ranksOf(rows), 0
	for i, rank := range ranks {
		if from <= int(rank) && int(rank) < to {
			rows[kept], ranks[kept] = rows[i], rank
			kept++
		}
	}
	order := packed.Sequence(kept)
	packed.SortBy(order, ranks[:kept])
	if descending {
		slices.Reverse(order)
	}
	return packed.Pick(rows, order)
}
