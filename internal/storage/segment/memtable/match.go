package memtable

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/find"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Testing one value by itself takes as long as scanning bytesPerCheck of text, or the value checkToScan times if that is more.
const bytesPerCheck, checkToScan = 512, 3

// fewChecks is how many values are quicker to test than to narrow down first.
const fewChecks = 16

// fewRows is how many rows' codes are quicker to read than a column's words are to look up.
const fewRows = 64

// maxNeedleBytes bounds what is scanned for. A longer text is hardly rarer, and could be compared at length at every offset.
const maxNeedleBytes = 64

func (c *cursor) MayMatch(*table.Leaf) bool { return true }

// match is Match without the cache.
func (c *cursor) match(leaf *table.Leaf, live rowset.Set) {
	defer c.sets.Release(c.sets.Mark())
	pending, out := c.sets.Clone(live), c.sets.New(c.lines)
	count := pending.Count()
	columns := c.columnsFor(leaf)
	for column := range rowset.Set(columns[:]).All {
		if count == 0 {
			break
		}
		mark := c.sets.Mark()
		if c.matchColumn(leaf, column, pending, count, out) {
			pending.AndNot(out)
			count = pending.Count()
		}
		c.sets.Release(mark)
	}
	copy(live, out)
}

// matchColumn adds to out the rows of live whose value in one column matches. It reports whether it may have added any.
func (c *cursor) matchColumn(leaf *table.Leaf, column int, live rowset.Set, liveRows int, out rowset.Set) bool {
	col, name := &c.columns[column], c.about[column].Name
	if leaf.IsColoured() && len(col.odd) == 0 {
		return false
	}
	entries := col.values.Len()
	var wanted rowset.Set
	switch {
	case column == table.Message:
		wanted = c.sets.New(entries)
		copy(wanted, live)
	case liveRows < min(entries/4, fewRows) || liveRows < entries/4 && !slices.ContainsFunc(leaf.Terms, query.Term.Whole):
		wanted = c.sets.New(entries)
		for row := range live.All {
			if code := c.code(column, row); code != 0 {
				wanted.Add(int(code - 1))
			}
		}
	default:
		wanted = c.sets.Full(entries)
	}
	if leaf.IsColoured() { // No plain value has an ESC.
		col.movePlain(wanted, c.sets.New(entries))
	}
	// sure has entries that are known to match.
	sure := c.sets.New(entries)
	if leaf.Op == query.Present && column != table.Rare && (column == table.Message || name == leaf.Field) {
		copy(sure, wanted)
	} else if wanted.Count() > fewChecks {
		c.keepCandidates(leaf, column, wanted, sure)
	}
	wanted.AndNot(sure)
	c.test(leaf, column, wanted, sure)
	switch {
	case sure.Empty():
		return false
	case column == table.Message:
		out.Or(sure)
	default:
		col.addRows(sure, live, out)
	}
	return true
}

// entriesAtOnce is how many scattered values the processor is asked to load before one is used.
const entriesAtOnce = 32

// prefetch has the processor start to load the start of a value.
func (col *column) prefetch(entry int) {
	const mostBytes = 256
	start := col.values.Start(entry)
	page.Prefetch(col.values.Text[start:min(start+mostBytes, int(col.values.Ends[entry]))])
}

// test adds to found those of a column's wanted entries that match.
func (c *cursor) test(leaf *table.Leaf, column int, wanted, found rowset.Set) {
	col, name := &c.columns[column], c.about[column].Name
	var room [entriesAtOnce]int
	for next, end := 0, col.values.Len(); next < end; {
		entries := room[:0]
		for next = wanted.Next(next, end); next < end && len(entries) < len(room); next = wanted.Next(next+1, end) {
			entries = append(entries, next)
		}
		for _, entry := range entries {
			col.prefetch(entry)
		}
		for _, entry := range entries {
			if leaf.MatchEntry(column, name, col.values.At(entry), c.meter) {
				found.Add(entry)
			}
		}
	}
}

// keepCandidates removes from wanted the entries that lack some text which every match has.
// It adds to sure some wanted entries in which it has seen a match.
func (c *cursor) keepCandidates(leaf *table.Leaf, column int, wanted, sure rowset.Set) {
	col := &c.columns[column]
	if len(leaf.Terms) > 0 {
		exactLanes := c.words.keepHaving(column, leaf.Words, wanted)
		if leaf.IsOneTerm() && c.isSettledByText(leaf, column) {
			col.movePlain(wanted[:exactLanes], sure)
		}
	}
	candidates := c.sets.New(col.values.Len())
	scan := c.scannerOf(leaf, column, wanted, candidates, sure)
	if scan == nil {
		return
	}
	// Each stretch of lanes with wanted entries is scanned, unless it has few of them.
	for lane := 0; lane < len(wanted); lane++ {
		first := lane
		for lane < len(wanted) && wanted[lane] != 0 {
			lane++
		}
		if lane == first {
			continue
		}
		stretch := wanted[first:lane]
		from, to := first*packed.LaneValues+bits.TrailingZeros64(stretch[0]), first*packed.LaneValues+stretch.Last()+1
		if count := stretch.Count(); checkToScan*count > to-from || count*bytesPerCheck > col.values.Start(to)-col.values.Start(from) {
			scan(from, to)
		} else {
			copy(candidates[first:], stretch)
		}
	}
	wanted.And(candidates)
}

// scannerOf returns a function that adds to candidates, or to sure, at least the wanted
// entries with from <= entry < to that match. It returns nil if the leaf has no text to scan for.
func (c *cursor) scannerOf(leaf *table.Leaf, column int, wanted, candidates, sure rowset.Set) func(from, to int) {
	col := &c.columns[column]
	name, _, _ := strings.Cut(leaf.Field, ".")
	switch {
	case column == table.Rare && name != "":
		name = string(find.AppendLower(nil, []byte(name)))
		return func(from, to int) { c.scan(&col.values, from, to, name, candidates.Add) }
	case c.isSettledByText(leaf, column):
		return func(from, to int) {
			c.addMatches(sure, candidates, col, wanted, from, to, leaf)
			c.addOddHaving(candidates, col, from, to, leaf.Words[0].Word)
		}
	case len(leaf.Choices) > 0:
		var words []string
		for _, terms := range leaf.Choices {
			words = append(words, pattern.Telling(terms)[0].Word)
		}
		return func(from, to int) {
			for _, word := range words {
				c.scan(&col.values, from, to, word, candidates.Add)
				c.addOddHaving(candidates, col, from, to, word)
			}
		}
	case len(leaf.Terms) > 0:
		longest := slices.MaxFunc(leaf.Needles, func(a, b string) int { return len(a) - len(b) })
		return func(from, to int) {
			c.scan(&col.values, from, to, longest, candidates.Add)
			c.addOddHaving(candidates, col, from, to, leaf.Words[0].Word)
		}
	}
	return nil
}

// isSettledByText reports whether the leaf is found by a scan, and tests the whole of each value of a column.
func (c *cursor) isSettledByText(leaf *table.Leaf, column int) bool {
	return isFoundByScan(leaf) && (column == table.Message || column != table.Rare && (leaf.Field == "" || leaf.Field == c.about[column].Name))
}

// movePlain moves the plain entries of one set to another.
func (col *column) movePlain(from, to rowset.Set) {
	odd := col.odd
	for lane, mask := range from {
		for ; len(odd) > 0 && int(odd[0]) < (lane+1)*packed.LaneValues; odd = odd[1:] {
			mask &^= 1 << (odd[0] % packed.LaneValues)
		}
		from[lane] &^= mask
		to[lane] |= mask
	}
}

// isFoundByScan reports whether the leaf matches a plain value just where that spells its text, between the edges that it asks for.
func isFoundByScan(leaf *table.Leaf) bool {
	return len(leaf.Terms) > 0 && leaf.Folded != "" && len(leaf.Folded) <= maxNeedleBytes
}

// addMatches adds to sure the wanted plain entries that match, and to candidates the other wanted
// ones that spell the leaf's text. It takes the entries from the given one up to to.
func (c *cursor) addMatches(sure, candidates rowset.Set, col *column, wanted rowset.Set, entry, to int, leaf *table.Leaf) {
	list := &col.values
	text, odd := list.Text[:list.Ends[to-1]], col.odd[col.oddBefore(entry):]
	c.meter.Spend((len(text) - list.Start(entry)) / 32)
	for from := list.Start(entry); entry < to; {
		at := find.Index(text[from:], leaf.Folded)
		if at < 0 {
			return
		}
		at += from
		c.meter.Spend(len(leaf.Folded))
		entry += firstAbove(list.Ends[entry:to], uint32(at))
		for len(odd) > 0 && int(odd[0]) < entry {
			odd = odd[1:]
		}
		switch start := list.Start(entry); {
		case !wanted.Has(entry):
		case len(odd) > 0 && int(odd[0]) == entry:
			candidates.Add(entry)
		case leaf.MatchesAt(text[start:list.Ends[entry]], at-start):
			sure.Add(entry)
		default:
			from = at + 1
			continue
		}
		entry = wanted.Next(entry+1, to)
		from = list.Start(entry)
	}
}

// addOddHaving adds to candidates the entries with from <= entry < to that are not plain, and may have a word.
func (c *cursor) addOddHaving(candidates rowset.Set, col *column, from, to int, word string) {
	c.scan(&col.oddWords, col.oddBefore(from), col.oddBefore(to), word, func(i int) { candidates.Add(int(col.odd[i])) })
}

// oddBefore returns how many of the entries before this one are not plain.
func (col *column) oddBefore(entry int) int {
	count, _ := slices.BinarySearch(col.odd, uint32(entry))
	return count
}

// scan calls visit with each number, from <= number < to, in whose string the needle may start.
func (c *cursor) scan(list *intern.List, from, to int, needle string, visit func(number int)) {
	if from >= to {
		return
	}
	needle = needle[:min(len(needle), maxNeedleBytes)]
	text := list.Text[:list.Ends[to-1]]
	c.meter.Spend((len(text) - list.Start(from)) / 32)
	for ; from < to; from++ {
		start := list.Start(from)
		at := find.Index(text[start:], needle)
		if at < 0 {
			return
		}
		from += firstAbove(list.Ends[from:to], uint32(start+at))
		visit(from)
	}
}

// firstAbove returns the index of the first number above x in a sorted list. It is quickest if that is near the start.
func firstAbove(sorted []uint32, x uint32) int {
	reach := 1
	for reach < len(sorted) && sorted[reach-1] <= x {
		reach *= 2
	}
	at, _ := slices.BinarySearch(sorted[reach/2:min(reach, len(sorted))], x+1)
	return reach/2 + at
}

// addRows adds to out the rows of live whose entry is in the set.
func (col *column) addRows(entries, live, out rowset.Set) {
	for lane, mask := range live[:rowset.Words(len(col.codes))] {
		codes := col.codes[lane*packed.LaneValues:]
		var found uint64
		if mask == ^uint64(0) && len(codes) >= packed.LaneValues {
			for i, code := range (*[packed.LaneValues]uint32)(codes) {
				entry := max(code, 1) - 1
				found |= entries[entry>>6] >> (entry & 63) & uint64(min(code, 1)) << i
			}
			mask = 0
		}
		for mask &= rowset.Below(min(len(codes), packed.LaneValues)); mask != 0; mask &= mask - 1 {
			i := bits.TrailingZeros64(mask) & 63
			if code := codes[i]; code != 0 {
				found |= entries[(code-1)>>6] >> ((code - 1) & 63) & 1 << i
			}
		}
		out[lane] |= found
	}
}

func (c *cursor) WithRare(name string, live, out rowset.Set) {
	defer c.sets.Release(c.sets.Mark())
	col := &c.columns[table.Rare]
	end := col.values.Len()
	if own, ok := table.ColumnOf(c, name); ok {
		end = c.columns[own].rareBefore
	}
	if end == 0 {
		return
	}
	entries := c.sets.New(col.values.Len())
	// A name stands after its length, which makes even a short one rare.
	stored := append(codec.AppendInt(nil, len(name)), name...)
	c.scan(&col.values, 0, end, string(find.AppendLower(nil, stored)), entries.Add)
	col.addRows(entries, live, out)
}
