package columnar

import (
	"math"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/storage/segment/text"
)

// A leaf is matched against each column's dictionary, and the entries that match
// are then turned into rows. For the message, entries and rows are the same.

// fewTexts is how many strings are quicker to test than to look up in the index.
const fewTexts = 64

func (c *cursor) MayMatch(leaf *table.Leaf) bool {
	if leaf.Field != "" && leaf.Field != query.MessageField && !c.mayHaveField(leaf) {
		return false
	}
	if leaf.IsColoured() && !c.texts.MayHaveColours() {
		return false
	}
	return len(leaf.IDs) == 0 || c.segment.ids.Passes(leaf.IDs, &c.file)
}

// mayHaveField reports whether some line has a field that the leaf reaches.
func (c *cursor) mayHaveField(leaf *table.Leaf) bool {
	reached := func(col table.Column) bool { return leaf.Reaches(col.Name) }
	if slices.ContainsFunc(c.segment.about[table.FirstField:], reached) {
		return true
	}
	return table.MayBeRare(c.segment.about, leaf.Field) && len(c.rareNamesOf(leaf.Field)) > 0
}

// rareNamesOf returns the postings of each rare name that a field reaches: its own, and those before its dots.
func (c *cursor) rareNamesOf(field string) (lists []text.Postings) {
	for end := len(field); end >= 0; end = strings.LastIndexByte(field[:end], '.') {
		if postings := c.texts.Name(field[:end]); !postings.Empty() {
			lists = append(lists, postings)
		}
	}
	return lists
}

// leafMatch is one call of Match.
type leafMatch struct {
	leafSearch
	// patterns keeps its memory between calls.
	patterns pattern.Matcher
}

type leafSearch struct {
	*cursor
	leaf *table.Leaf
	// live is the rows that have not matched yet.
	live rowset.Set
	// counted is how many they are, or 0 if that has not been needed.
	counted int
	// candidates, once looked up, are the strings of the text that may match.
	candidates *text.Candidates
	// arrays and named are nil until they are needed.
	arrays, named rowset.Set
}

// match is Match without the cache.
func (c *cursor) match(leaf *table.Leaf, live rowset.Set) {
	defer c.sets.Release(c.sets.Mark())
	m := leafMatches.Get().(*leafMatch)
	m.cursor, m.leaf, m.live = c, leaf, live
	m.patterns.Start(&c.groups, leaf.Leaf, c.groupsTestedBy(leaf), c.sets)
	out := c.sets.New(c.lines)
	if m.mayMatchIn(table.Message) {
		m.matchEntries(table.Message, func() rowset.Set { return live }, out)
	}
	m.matchFields(out)
	live.And(out)
	m.patterns.Close()
	m.leafSearch = leafSearch{}
	leafMatches.Put(m)
}

var leafMatches = sync.Pool{New: func() any { return new(leafMatch) }}

// groupsTestedBy returns a range with the groups of all the columns whose whole values a leaf tests.
func (c *cursor) groupsTestedBy(leaf *table.Leaf) pattern.Range {
	if leaf.Field == "" {
		return c.segment.allGroups
	}
	first, end := math.MaxInt, 0
	for column := range c.segment.columns {
		if col := &c.segment.columns[column]; col.groups.Count > 0 && testsWhole(leaf, column, col.Name) {
			first, end = min(first, col.groups.First), max(end, col.groups.First+col.groups.Count)
		}
	}
	return pattern.Range{First: min(first, end), Count: max(end-first, 0)}
}

// testsWhole reports whether a leaf tests a column's values as they are. A dotted
// name reaches into another field only if that is an array, which is never in a group.
func testsWhole(leaf *table.Leaf, column int, name string) bool {
	if column == table.Message {
		name = query.MessageField
	}
	return leaf.Field == "" || column != table.Rare && leaf.Field == name
}

// matchFields adds to out, which has the rows whose messages match, the other live rows with a field that does.
func (m *leafMatch) matchFields(out rowset.Set) {
	var pending, streams rowset.Set
	for column, end := table.Rare, m.columnsInQuestion(); column < end; column++ {
		if !m.mayMatchIn(column) {
			continue
		}
		if pending == nil {
			pending = m.leaveOut(out)
		}
		if pending == nil {
			return
		}
		col := &m.segment.columns[column]
		found := m.sets.New(col.Entries)
		m.matchEntries(column, m.wantedEntries(col), found)
		switch {
		case found.Empty():
		case col.byStream:
			if streams == nil {
				streams = m.sets.New(m.segment.streamCount)
			}
			m.withEntries(column, found, m.sets.Full(m.segment.streamCount), streams)
		default:
			m.withEntries(column, found, pending, out)
		}
	}
	if streams != nil && !m.withInverted(streamsColumn, streams, pending, out) {
		m.streams.In(streams, pending, out)
	}
}

// leaveOut takes the rows that have matched from the live ones, if that spares much. It returns the live rows, or nil if there are none.
func (m *leafMatch) leaveOut(matched rowset.Set) rowset.Set {
	if count := matched.Count(); count > 0 && 2*count >= m.liveRows() {
		m.live, m.counted = m.sets.Clone(m.live), 0
		m.live.AndNot(matched)
		if m.liveRows() == 0 {
			return nil
		}
	}
	return m.live
}

// mayMatchIn is false if the patterns and the index rule out every entry of a column. They mostly do.
func (m *leafMatch) mayMatchIn(column int) bool {
	col := &m.segment.columns[column]
	if col.Entries == 0 || !m.leaf.Tests(column, col.Name) || column == table.Rare && !table.MayBeRare(m.segment.about, m.leaf.Field) {
		return false
	}
	if m.leaf.Field != "" || m.leaf.Op == query.Present || m.patterns.MayMatch(col.groups) {
		return true
	}
	return slices.ContainsFunc(col.runs, func(r textRun) bool {
		_, some := m.candidatesIn(column, r)
		return some
	})
}

func (m *leafMatch) liveRows() int {
	if m.counted == 0 {
		m.counted = m.live.Count()
	}
	return m.counted
}

// withEntries adds to out those rows of live, or streams if the column's codes are theirs, whose entry is in the set.
func (c *cursor) withEntries(column int, entries, live, out rowset.Set) {
	col := &c.segment.columns[column]
	defer c.sets.Release(c.sets.Mark())
	if col.sections != nil {
		from := 0
		for _, s := range col.sections {
			if s.code != 0 && entries.Has(s.code-1) {
				out.OrRange(live, from, s.end)
			}
			from = s.end
		}
		return
	}
	if col.ordered {
		c.withOrderedEntries(column, entries, live, out)
		return
	}
	codes := c.codesOf(col)
	if !col.byStream && c.withInverted(column, entries, live, out) {
		return
	}
	if codes.present.Len() > 0 {
		present := c.sets.New(codes.present.Len())
		codes.present.Between(1, 1, live, present)
		live = present
	}
	c.file.Meter.Spend(len(live))
	if entries.Count() == col.Entries {
		out.Or(live)
		return
	}
	codes.entries.In(entries, live, out)
}

// wantedEntries returns a function that gives at least the entries of the live rows, and works them out once.
func (m *leafMatch) wantedEntries(col *column) func() rowset.Set {
	var wanted rowset.Set
	return func() rowset.Set {
		switch {
		case wanted != nil:
		case col.byStream || !m.hasFewRowsFor(col):
			wanted = m.sets.Full(col.Entries)
		default:
			wanted = m.entriesOf(col, m.live)
		}
		return wanted
	}
}

func (m *leafMatch) hasFewRowsFor(col *column) bool { return m.liveRows() <= col.Entries/16 }

// entriesOf returns the entries that some rows have, in a column whose codes are by row.
func (c *cursor) entriesOf(col *column, rows rowset.Set) rowset.Set {
	entries, codes := c.sets.New(col.Entries), c.codesOf(col)
	var values packed.Values
	for lane, mask := range rows {
		if mask == 0 {
			continue
		}
		mask &= codes.presentIn(lane)
		if mask != 0 {
			codes.entries.Values(lane, mask, &values)
		}
		for ; mask != 0; mask &= mask - 1 {
			entries.Add(int(values[bits.TrailingZeros64(mask)&63]))
		}
	}
	return entries
}

// matchEntries adds to found the wanted entries of a column that match. It may add others that match.
func (m *leafMatch) matchEntries(column int, wanted func() rowset.Set, found rowset.Set) {
	col := &m.segment.columns[column]
	whole := testsWhole(m.leaf, column, col.Name)
	if whole && m.leaf.Op == query.Present {
		found.AddRange(0, col.Entries)
		return
	}
	if whole {
		m.patterns.Match(col.groups, wanted, found)
	}
	for _, r := range col.runs {
		if candidates, some := m.candidatesIn(column, r); some {
			m.matchRun(column, r, candidates, m.wantedInRun(column, r, candidates, wanted()), found)
		}
	}
}

// candidatesIn returns the candidates for a run of a column, and whether some lie in it.
func (m *leafMatch) candidatesIn(column int, r textRun) (candidates text.Candidates, some bool) {
	switch {
	case column == table.Rare && m.leaf.Field != "":
		candidates = m.rareCandidates()
	case !testsWhole(m.leaf, column, m.segment.columns[column].Name):
		candidates = m.arrayCandidates()
	case r.count > fewTexts || m.leaf.Field == "":
		candidates = m.textCandidates()
	default:
		candidates.All = true
	}
	return candidates, candidates.All || candidates.Set != nil && candidates.Set.AnyIn(r.text, r.text+r.count)
}

func (c *cursor) WithRare(name string, live, out rowset.Set) {
	col := &c.segment.columns[table.Rare]
	if col.Entries == 0 {
		return
	}
	postings := c.texts.Name(name)
	if postings.Empty() {
		return
	}
	defer c.sets.Release(c.sets.Mark())
	entries, first := c.sets.New(col.Entries), col.runs[0].text
	c.texts.Runs(postings, func(from, to int) { entries.AddRange(from-first, to-first) })
	c.withEntries(table.Rare, entries, live, out)
}
