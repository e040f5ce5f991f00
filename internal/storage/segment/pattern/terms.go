package pattern

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// This file matches the leaves whose text is not made of whole words.

// termTest asks that some slot of an entry fit a term. A piece has its holders, and a whole word its comparisons.
type termTest struct {
	holders     []holder
	comparisons []comparison
	// indexed says that some holders are IDs, and that the index of grams serves all those.
	indexed bool
}

// matchByTerms finds the entries that have a word for each of the leaf's terms, and checks those.
func (m *Matcher) matchByTerms() {
	walks := !m.leaf.IsOneTerm() && m.hasRunner()
	if !m.setTests(walks) {
		return
	}
	w := walk{start: query.Overflowed}
	if walks && !m.isQuickerWithoutWalk() {
		w = m.planWalk()
	}
	switch {
	case w.start == query.Rejected:
	case w.start == query.Accepted:
		m.found.AddRange(m.group.first, m.group.first+m.group.entries)
	case w.start != query.Overflowed:
		// A walk's predicates are quicker than a search for a piece in every slot, so it asks for that only where it has none.
		m.eachPassingRun(w.hops[0].slot.isHex(), func(first int, masks []uint64) { m.followRun(w, first, masks) })
	default:
		readsIDs := slices.ContainsFunc(m.holders, holder.isHex)
		m.eachPassingRun(readsIDs, func(first int, masks []uint64) {
			m.keepWithPieces(first, masks, len(m.holders))
			for i := 0; i < len(masks) && !m.leaf.IsOneTerm(); i++ {
				masks[i] = m.check(first+i, masks[i])
			}
		})
	}
}

// isQuickerWithoutWalk reports whether the current group is so small, and some test so telling, that the test and a look at
// what passes it take less than planning a walk.
func (m *Matcher) isQuickerWithoutWalk() bool {
	// Planning takes about as long as looking for a piece in so many lanes.
	const lanesPerPlan = 64
	lanes, telling := 0, false
	for _, t := range m.tests {
		lanes += len(t.holders) * m.group.blocks()
		telling = telling || len(t.holders) > 0 && !slices.ContainsFunc(t.holders, func(h holder) bool { return !h.isHex() || len(h.piece.Word) < tellingBytes })
	}
	return telling && lanes <= lanesPerPlan
}

// setTests sets the tests of the current group, and reports whether some entry may pass them.
func (m *Matcher) setTests(walks bool) (possible bool) {
	m.tests, m.holders, m.comparisons = m.tests[:0], m.holders[:0], m.comparisons[:0]
	for i := range m.leaf.pieces {
		if p := &m.leaf.pieces[i]; (!walks || p.Whole() || len(p.Word) >= m.leaf.shortest) && !m.addTest(m.leaf.pieces[i:i+1]) {
			return false
		}
	}
	return m.leaf.choices == nil || m.addTest(m.leaf.choices)
}

// addTest adds the test for one whole word, or for any of some pieces, unless every entry passes it. It reports whether some may.
func (m *Matcher) addTest(pieces []piece) (possible bool) {
	holders, comparisons := len(m.holders), len(m.comparisons)
	for i := range pieces {
		p := &pieces[i]
		switch {
		case !p.hasDigit && m.patternHas(p.Word, p.Starts, p.Ends):
			return true
		case !p.Whole() && m.addHolders(p):
			return true
		case p.Whole() && couldBeVariable(p.Term) && m.addEverySlot(pieces):
			return true
		}
	}
	test := termTest{holders: m.holders[holders:], comparisons: m.comparisons[comparisons:]}
	test.indexed = slices.ContainsFunc(test.holders, holder.isHex) &&
		!slices.ContainsFunc(test.holders, func(h holder) bool { return h.isHex() && !m.isIndexed(h.piece) })
	m.tests = append(m.tests, test)
	return len(test.holders)+len(test.comparisons) > 0
}

// eachPassingRun is eachRun for the entries that pass the tests for whole words, and the indexed ones.
func (m *Matcher) eachPassingRun(readsIDs bool, then func(first int, masks []uint64)) {
	read := [areas]bool{near: m.group.width[near] > 0, far: readsIDs}
	var onlyInIDs *piece
	if i := slices.IndexFunc(m.tests, func(t termTest) bool { return t.indexed }); i >= 0 {
		holders := m.tests[i].holders
		read = [areas]bool{near: slices.ContainsFunc(holders, func(h holder) bool { return !h.isHex() })}
		if !slices.ContainsFunc(holders, func(h holder) bool { return !h.isHex() || h.piece != holders[0].piece }) {
			onlyInIDs = holders[0].piece
		}
	}
	m.eachRunWith(onlyInIDs, read, func(first int, masks []uint64) {
		for _, t := range m.tests {
			if len(t.comparisons) > 0 {
				m.compareRun(t.comparisons, first, masks)
			} else if t.indexed {
				m.keepWithPiece(t.holders, first, masks)
			}
		}
		if !rowset.Set(masks).Empty() {
			then(first, masks)
		}
	})
}

// keepWithPieces keeps in the masks of a run of blocks the entries that pass the other tests for pieces. It leaves out those with too many holders.
func (m *Matcher) keepWithPieces(first int, masks rowset.Set, mostHolders int) {
	for _, t := range m.tests {
		if !t.indexed && len(t.holders) > 0 && len(t.holders) <= mostHolders {
			m.keepWithPiece(t.holders, first, masks)
		}
	}
}
