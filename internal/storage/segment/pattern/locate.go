package pattern

import (
	"slices"
	"sort"

	"github.com/shardlight/shardlight/internal/base/find"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// locate finds the groups whose patterns have the needle, in all columns at once.
func (m *Matcher) locate(groups Range) {
	end := groups.First + groups.Count
	m.located = m.sets.New(end)
	if groups.Count == 0 || m.leaf.impossible && m.leaf.Kind == query.Untyped {
		return
	}
	needle := m.needle()
	if needle.Word == "" {
		m.located.AddRange(groups.First, end)
		return
	}
	// If the needle is all of the leaf's text, and has no slot, the pattern settles the group.
	m.settled = needle.Word == m.leaf.Folded
	m.locateNeedle(groups, needle)
}

// locateNeedle fills located, which is empty, with the groups whose patterns have a needle.
func (m *Matcher) locateNeedle(groups Range, needle query.Term) {
	if listed, ok := m.cachedGroups(groups, needle); ok {
		copy(m.located, listed)
	} else {
		m.search(groups, needle)
	}
}

// cachedGroups returns the result of search if it is cached. Texts that differ only in their numbers, such as two orders' IDs, have one needle.
func (m *Matcher) cachedGroups(groups Range, needle query.Term) (_ rowset.Set, ok bool) {
	const maxNeedleBytes = 256
	if groups.Count <= fewGroups || len(needle.Word) > maxNeedleBytes {
		return nil, false
	}
	var room [9 + maxNeedleBytes]byte
	name := append(append(rangeName(room[:0], groups), byte(bit(needle.Starts)+2*bit(needle.Ends))), needle.Word...)
	return page.DerivedByName(m.file, page.NeedleGroups, intern.String(name), 8*len(m.located), page.Soon, func() (rowset.Set, int) {
		m.search(groups, needle)
		return slices.Clone(m.located), 8 * len(m.located)
	})
}

// search adds to located the groups whose patterns have the needle.
func (m *Matcher) search(groups Range, needle query.Term) {
	passed := rowset.Set{m.zonesFor(groups, needle)}
	for from := passed.Next(0, zones); from < zones; {
		to := passed.NextAbsent(from, zones)
		m.searchAll(groups.zone(from, to), needle)
		from = passed.Next(to, zones)
	}
}

// searchAll is search without the filters.
func (m *Matcher) searchAll(groups Range, needle query.Term) {
	table := m.groups(groups)
	start, last := table.text(0), table.at(table.len()-1)
	const bytesAtOnce = 60 << 10
	for i := 0; i < table.len(); {
		// The text is searched a few whole patterns at a time, so that it stays in the processor's cache.
		end := i + 1 + sort.Search(table.len()-i-1, func(k int) bool { return table.text(i+1+k) > start+bytesAtOnce })
		textEnd := last.text + last.textSize
		if end < table.len() {
			textEnd = table.text(end)
		}
		m.searchText(groups.First+i, table[i*groupBytes:end*groupBytes], m.textWindow.At(m.store.Text+int64(start), textEnd-start), needle)
		i, start = end, textEnd
	}
}

// searchText is search for the groups from first on, given their rows and their patterns.
func (m *Matcher) searchText(first int, table groupTable, text []byte, needle query.Term) {
	start := table.text(0)
	for i, from := 0, 0; ; {
		at := find.Index(text[from:], needle.Word)
		if at < 0 {
			return
		}
		at += from
		m.file.Meter.Spend(len(needle.Word))
		if needle.Starts && !isEdge(text, at) || needle.Ends && !isEdge(text, at+len(needle.Word)) {
			from = at + 1
			continue
		}
		i = table.groupAt(start+at, i)
		m.located.Add(first + i)
		g := table.at(i)
		from = g.text + g.textSize - start
	}
}

// groupAt returns the group whose pattern holds an offset of the text. It is quickest if that is soon after group i.
func (t groupTable) groupAt(offset, i int) int {
	reach := 1
	for i+reach < t.len() && t.text(i+reach) <= offset {
		i, reach = i+reach, 2*reach
	}
	return i + sort.Search(min(reach, t.len()-i)-1, func(k int) bool { return t.text(i+1+k) > offset })
}
