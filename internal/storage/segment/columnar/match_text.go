package columnar

import (
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/storage/segment/text"
)

// This file matches the entries that are strings of the text: the index gives candidates, and those in doubt are tested.

// wantedInRun narrows the wanted entries to those of the live rows, if that is quicker than testing the candidates.
func (m *leafMatch) wantedInRun(column int, r textRun, candidates text.Candidates, wanted rowset.Set) rowset.Set {
	// Testing a string takes about as long as looking up this many rows' entries.
	const rowsPerTest = 100
	col := &m.segment.columns[column]
	if column == table.Message || col.byStream || m.hasFewRowsFor(col) || 2*m.liveRows() > m.lines {
		return wanted
	}
	tests := r.count
	if !candidates.All {
		tests = candidates.Set[r.text/64 : rowset.Words(r.text+r.count)].Count()
	}
	if candidates.Sure != nil {
		tests -= candidates.Sure[r.text/64 : rowset.Words(r.text+r.count)].Count()
	}
	if tests*rowsPerTest < m.liveRows() {
		return wanted
	}
	return m.entriesOf(col, m.live)
}

func (m *leafMatch) matchRun(column int, r textRun, candidates text.Candidates, wanted, found rowset.Set) {
	defer m.sets.Release(m.sets.Mark())
	// The run's first string is number first of unsure.
	name, unsure, first := m.segment.columns[column].Name, candidates.Set, r.text
	if candidates.Sure != nil && candidates.Sure.AnyIn(r.text, r.text+r.count) && (column != table.Rare || !m.hasRareHidden()) {
		found.OrMoved(r.entry, candidates.Sure, r.text, r.text+r.count)
		if !candidates.All {
			from, to := r.text/64, rowset.Words(r.text+r.count)
			unsure, first = m.sets.Clone(unsure[from:to]), r.text%64
			unsure.AndNot(candidates.Sure[from:to])
		}
	}
	for i := 0; i < r.count; i += packed.LaneValues {
		mask := ^uint64(0)
		if !candidates.All {
			i = unsure.Next(first+i, first+r.count) - first
			if i == r.count {
				return
			}
			mask = unsure.WordAt(first + i)
		}
		for mask &= wanted.WordAt(r.entry+i) & rowset.Below(min(packed.LaneValues, r.count-i)); mask != 0; mask &= mask - 1 {
			if at := i + bits.TrailingZeros64(mask); m.leaf.MatchEntry(column, name, m.texts.Get(r.text+at), m.file.Meter) {
				found.Add(r.entry + at)
			}
		}
	}
}

// hasRareHidden reports whether the column Rare may have hidden fields, whose words the index does not tell from the others'.
// Those of single labels have no fixed names, but come only with a LabelsField.
func (c *cursor) hasRareHidden() bool {
	isRare := func(name string) bool { return !c.texts.Name(name).Empty() }
	return slices.ContainsFunc(pushed.FixedNames, isRare) ||
		slices.ContainsFunc(c.segment.about, func(column table.Column) bool { return column.Name == pushed.LabelsField })
}

func (m *leafMatch) arrayTexts() rowset.Set {
	if m.arrays == nil {
		m.arrays = m.sets.New(m.texts.Len())
		m.texts.AddTo(m.arrays, m.texts.Arrays())
	}
	return m.arrays
}

// arrayCandidates returns the arrays that may have a matching member.
func (m *leafMatch) arrayCandidates() text.Candidates {
	if m.arrayTexts().Empty() {
		return text.Candidates{}
	}
	return m.candidatesAmong(m.arrayTexts())
}

// wantedTexts guesses how many strings of the text the live rows have, in the columns that the leaf tests.
func (m *leafMatch) wantedTexts() (count int) {
	columns := len(m.segment.columns)
	if fields := &m.segment.fields; m.leaf.Field == "" {
		columns, count = table.FirstField, min(fields.strings, fields.runs*m.liveRows())
	}
	for column := range columns {
		col := &m.segment.columns[column]
		if len(col.runs) == 0 || !m.leaf.Tests(column, col.Name) {
			continue
		}
		for _, r := range col.runs {
			switch {
			case column == table.Message && m.counted == m.lines:
				count += r.count
			case column == table.Message:
				count += m.live[r.entry/64 : rowset.Words(r.entry+r.count)].Count()
			case column == table.Rare && m.leaf.Field != "":
				count += min(m.namedTexts().Count(), m.liveRows())
			case col.byStream:
				count += r.count
			default:
				count += min(r.count, m.liveRows())
			}
		}
	}
	return count
}

// textsInQuestion returns the messages of the live rows and the strings of the other columns that the leaf tests, or nil if that is most strings.
func (m *leafMatch) textsInQuestion() rowset.Set {
	if m.leaf.Field == "" && 2*m.liveRows() > m.lines {
		return nil
	}
	texts := m.sets.New(m.texts.Len())
	for column := range m.segment.columns {
		col := &m.segment.columns[column]
		if len(col.runs) == 0 || !m.leaf.Tests(column, col.Name) {
			continue
		}
		for _, r := range col.runs {
			if column == table.Message {
				texts.OrMoved(r.text, m.live, r.entry, r.entry+r.count)
			} else {
				texts.AddRange(r.text, r.text+r.count)
			}
		}
	}
	return texts
}

func (m *leafMatch) textCandidates() text.Candidates {
	if m.candidates != nil {
		return *m.candidates
	}
	var found text.Candidates
	wanted := m.wantedTexts()
	if m.leaf.Op != query.Compare {
		found = m.texts.Candidates(m.leaf.Search, text.Wanted{Count: wanted, Among: m.textsInQuestion}, m.sets)
	}
	if len(m.leaf.Choices) > 0 && (found.All || found.Set != nil) {
		found = m.narrowByChoices(found, wanted)
	}
	found = m.texts.AllowForColours(m.leaf.Node, found, m.sets)
	if found.Sure != nil && query.IsFilterField(m.leaf.Field) {
		// A filter does not test an array's own text, such as the names of its members.
		found.Sure.AndNot(m.arrayTexts())
	}
	if m.leaf.Kind != query.Untyped && !found.All {
		// A number, a duration or an address may match without having the leaf's words.
		if found.Set == nil {
			found.Set = m.sets.New(m.texts.Len())
		}
		m.texts.AddTo(found.Set, m.texts.Typed())
		found.Set.Or(m.arrayTexts())
	}
	m.candidates = &found
	return found
}

// narrowByChoices keeps the candidates that may have the words of one of the leaf's choices.
func (m *leafMatch) narrowByChoices(found text.Candidates, wanted int) text.Candidates {
	if !found.All {
		wanted = min(wanted, found.Set.Count())
	}
	chosen := m.sets.New(m.texts.Len())
	if found.Sure == nil {
		found.Sure = m.sets.New(m.texts.Len())
	}
	mark := m.sets.Mark()
	defer m.sets.Release(mark)
	for _, search := range m.leaf.ChoiceSearches {
		m.sets.Release(mark)
		some := m.texts.Candidates(search, text.Wanted{Count: wanted / len(m.leaf.Choices)}, m.sets)
		if some.All {
			return found
		}
		if some.Set != nil {
			chosen.Or(some.Set)
			found.Sure.Or(some.Sure)
		}
	}
	if !found.All {
		chosen.And(found.Set)
	}
	return text.Candidates{Set: chosen, Sure: found.Sure}
}

// namedTexts returns the values of the column Rare that have the leaf's field. The set has no room if there is none.
func (m *leafMatch) namedTexts() rowset.Set {
	if m.named != nil {
		return m.named
	}
	lists := m.rareNamesOf(m.leaf.Field)
	m.named = rowset.Set{}
	if len(lists) > 0 {
		m.named = m.sets.New(m.texts.Len())
	}
	for _, postings := range lists {
		m.texts.AddTo(m.named, postings)
	}
	return m.named
}

// rareCandidates returns the values of the column Rare that have the leaf's field, and may match.
func (m *leafMatch) rareCandidates() text.Candidates {
	if len(m.namedTexts()) == 0 {
		return text.Candidates{}
	}
	return m.candidatesAmong(m.namedTexts())
}

// candidatesAmong returns those of some strings that may match, and is sure of none.
func (m *leafMatch) candidatesAmong(some rowset.Set) text.Candidates {
	words := m.textCandidates()
	switch {
	case words.All:
		return text.Candidates{Set: some}
	case words.Set == nil:
		return text.Candidates{}
	}
	both := m.sets.Clone(some)
	both.And(words.Set)
	return text.Candidates{Set: both}
}
