package pattern

import (
	"github.com/shardlight/shardlight/internal/model/query"
)

// This file matches the leaves whose text is not made of whole words.

// matchByTerms finds the entries that have a word for each of the leaf's terms, and checks those.
func (m *Matcher) matchByTerms() {
	walks := !m.leaf.IsOneTerm() && m.hasRunner()
	tests := make([]blockTest, 0, maxWords+1)
	m.comparisons = m.comparisons[:0]
	for _, t := range m.leaf.Words {
		if walks && !t.Whole() && len(t.Word) < tellingBytes || m.patternHas(t.Word, t.Starts, t.Ends) {
			continue
		}
		test, possible := m.termTest(t)
		if !possible {
			return
		}
		// A walk is quicker than a search for a piece in every slot.
		if test != nil && (!walks || t.Whole()) {
			tests = append(tests, test)
		}
	}
	w := walk{start: query.Overflowed}
	if walks {
		w = m.planWalk()
	}
	passAll := func(block int, mask uint64) uint64 {
		for i := 0; i < len(tests) && mask != 0; i++ {
			mask = tests[i](block, mask)
		}
		return mask
	}
	switch {
	case w.start == query.Rejected:
	case w.start == query.Accepted:
		m.found.AddRange(m.group.first, m.group.first+m.group.entries)
	case w.start != query.Overflowed:
		m.followAll(w, passAll)
	case m.leaf.IsOneTerm():
		m.eachBlock(passAll)
	default:
		m.eachBlock(func(block int, mask uint64) uint64 { return m.check(block, passAll(block, mask)) })
	}
}

// termTest returns the test of whether some slot of an entry fits a term, or nil if one always does.
func (m *Matcher) termTest(t query.Term) (test blockTest, possible bool) {
	if !t.Whole() {
		return m.pieceTest(t)
	}
	if !couldBeVariable(t) {
		return nil, false
	}
	first := len(m.comparisons)
	for slot := range m.slots {
		if m.addAlternative(slot, []string{t.Word}) {
			return nil, true
		}
	}
	comparisons := m.comparisons[first:]
	return func(block int, mask uint64) uint64 { return m.compare(comparisons, block, mask) }, len(comparisons) > 0
}
