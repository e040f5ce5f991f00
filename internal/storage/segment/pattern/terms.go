package pattern

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
)

// This file matches the leaves whose text is not made of whole words.

// termTest asks that some slot of an entry fit a term. A piece has its holders, and a whole word its comparisons.
type termTest struct {
	piece       *piece
	holders     []*slot
	comparisons []comparison
}

// matchByTerms finds the entries that have a word for each of the leaf's terms, and checks those.
func (m *Matcher) matchByTerms() {
	walks := !m.leaf.IsOneTerm() && m.hasRunner()
	m.tests, m.holders, m.comparisons = m.tests[:0], m.holders[:0], m.comparisons[:0]
	for i := range m.leaf.pieces {
		p := &m.leaf.pieces[i]
		if walks && !p.Whole() && len(p.Word) < tellingBytes || !p.hasDigit && m.patternHas(p.Word, p.Starts, p.Ends) {
			continue
		}
		test, always := m.testOf(i)
		switch {
		case always:
		case len(test.holders)+len(test.comparisons) == 0:
			return
		case !walks || p.Whole(): // A walk is quicker than a search for a piece in every slot.
			m.tests = append(m.tests, test)
		}
	}
	w := walk{start: query.Overflowed}
	if walks {
		w = m.planWalk()
	}
	switch {
	case w.start == query.Rejected:
	case w.start == query.Accepted:
		m.found.AddRange(m.group.first, m.group.first+m.group.entries)
	case w.start != query.Overflowed:
		m.eachPassingRun(func(first int, masks []uint64) { m.followRun(w, first, masks) })
	case m.leaf.IsOneTerm():
		m.eachPassingRun(func(int, []uint64) {})
	default:
		m.eachPassingRun(func(first int, masks []uint64) {
			for i, mask := range masks {
				masks[i] = m.check(first+i, mask)
			}
		})
	}
}

// testOf returns the test of a term in the current group, unless every entry passes it. No entry passes an empty one.
func (m *Matcher) testOf(term int) (test termTest, always bool) {
	p := &m.leaf.pieces[term]
	if !p.Whole() {
		first := len(m.holders)
		always = m.addHolders(p)
		return termTest{piece: p, holders: m.holders[first:]}, always
	}
	if !couldBeVariable(p.Term) {
		return termTest{}, false
	}
	first := len(m.comparisons)
	always = m.addEverySlot(m.leaf.pieces[term : term+1])
	return termTest{comparisons: m.comparisons[first:]}, always
}

// eachPassingRun is eachRun for the entries that pass all the terms' tests.
func (m *Matcher) eachPassingRun(then func(first int, masks []uint64)) {
	read := [areas]bool{near: m.group.width[near] > 0}
	for i := range m.tests {
		read[far] = read[far] || slices.ContainsFunc(m.tests[i].holders, (*slot).isHex)
	}
	m.eachRun(read, func(first int, masks []uint64) {
		for i := range m.tests {
			if t := &m.tests[i]; t.piece != nil {
				m.keepWithPiece(t.piece, t.holders, first, masks)
			} else {
				m.compareRun(t.comparisons, first, masks)
			}
		}
		then(first, masks)
	})
}
