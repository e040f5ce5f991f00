package pattern

import (
	"bytes"
	"math/bits"

	"github.com/shardlight/shardlight/internal/base/find"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// tellingBytes is the shortest piece that is worth looking for. Nearly every slot may hold a shorter one.
const tellingBytes = 3

// A field mostly has at most fewGroups. Those are quicker to try than to look up, or than its wanted entries are to work out.
const fewGroups = 32

// Matcher puts one leaf to the groups of a segment.
type Matcher struct {
	*Cursor
	leaf *Leaf
	sets *rowset.Arena
	// words and pieces remember which of the segment's slot words fit each of the leaf's terms.
	words  map[string][]uint64
	pieces []fittingWords
	// ruledOut remembers what the index of grams says of each piece.
	ruledOut []ruledOut
	// idBlocks counts the blocks that have been compared with the leaf's ID. onlyInIDs is set once ruledOut has that, if no other kind of slot can.
	idBlocks  int
	onlyInIDs bool
	// idElsewhere says that an alternative of the current group has the leaf's ID in another kind of slot.
	idElsewhere bool
	// lastNumbers is what words has for lastWord.
	lastWord    *piece
	lastNumbers []uint64

	// located has the groups whose patterns may fit. If settled is set, all their entries match.
	located rowset.Set
	settled bool
	// wanted and found are those of the current call to Match.
	wanted func() rowset.Set
	found  rowset.Set

	matchMemory
	// masks is memory for eachRun, and left and part for one test of a run.
	masks, left, part runMasks

	// runner is nil until it is needed, and if the leaf has no automaton.
	runner *runner
	// wordSteps has, for some states, the state after each of the segment's slot words.
	wordSteps     [][]query.State
	wordStepCount int
}

// matchMemory is the lists that a Matcher keeps from one leaf to the next.
type matchMemory struct {
	// tests are those of the current group. Their lists lie in holders and comparisons.
	tests       []termTest
	holders     []holder
	comparisons []comparison
	value       []byte
	// waiting has the groups that are yet to be compared.
	waiting []waitingGroup
	// The rest is memory for one walk.
	hops                []hop
	hopLists, hopTables []query.State
	forks               []knownFork
	predicates          []predicate
	flags               []byte
}

// Close keeps what the Matcher has worked out for the next segment, and leaves it blank. An abandoned Matcher need not be closed.
func (m *Matcher) Close() {
	if m.runner != nil && m.runner.Keep(m.runner.bytes()) {
		m.runner.Meter = nil
		m.leaf.runners.Put(m.runner)
	}
	memory := m.matchMemory
	*m = Matcher{}
	const maxKeptItems = 16 << 10
	if max(cap(memory.comparisons), cap(memory.holders), cap(memory.value), cap(memory.hopLists), cap(memory.hopTables), cap(memory.predicates)) <= maxKeptItems {
		clear(memory.forks[:cap(memory.forks)]) // They point into the automaton's lists.
		clear(memory.predicates[:cap(memory.predicates)])
		m.matchMemory = memory
	}
}

// hasRunner sets runner if the leaf has an automaton, and reports whether it has.
func (m *Matcher) hasRunner() bool {
	if m.runner == nil {
		m.runner = m.leaf.newRunner(m.file.Meter)
	}
	return m.runner != nil
}

// Start readies a blank Matcher for some of a cursor's groups. Its sets come from the arena.
func (m *Matcher) Start(c *Cursor, leaf *Leaf, groups Range, sets *rowset.Arena) {
	m.Cursor, m.leaf, m.sets = c, leaf, sets
	m.locate(groups)
	m.narrowBySlots(groups)
	m.narrowByPiece(groups)
}

// MayMatch is false if the patterns of these groups show that no entry matches.
func (m *Matcher) MayMatch(groups Range) bool {
	return m.located.AnyIn(groups.First, groups.First+groups.Count)
}

// Match adds to found the wanted entries of these groups that match the leaf. It
// may add other entries that match. wanted is called only once some pattern fits.
func (m *Matcher) Match(groups Range, wanted func() rowset.Set, found rowset.Set) {
	m.wanted, m.found = wanted, found
	m.narrowByID(groups)
	end := groups.First + groups.Count
	prefetched := groups.First
	if groups.Count > 8*fewGroups && m.located.Count() > groups.Count/2 {
		m.scanDescriptions(true)
		defer m.scanDescriptions(false)
		prefetched = end
	}
	for i := m.located.Next(groups.First, end); i < end; i = m.located.Next(i+1, end) {
		if i >= prefetched && groups.Count > fewGroups {
			prefetched = m.prefetchLocated(i, end)
		}
		rows := m.groups(Range{i, min(2, end-i)})
		switch g := rows.at(0); {
		case m.settled:
			found.AddRange(g.first, g.first+g.entries)
		case m.lacksID(&g):
		case groups.Count > fewGroups && !wanted().AnyIn(g.first, g.first+g.entries):
		case m.leaf.isOneVariable() && rows.len() > 1:
			m.enterSlots(g, rows.firstSlot(1)-g.firstSlot)
			m.matchWholeWords()
		default:
			m.matchGroup(g)
		}
	}
	if len(m.waiting) > 0 {
		m.compareWaiting()
	}
}

// needle returns text that the pattern of every matching value has, with the edges of words that it lies between. It may be empty.
func (m *Matcher) needle() query.Term {
	l := m.leaf
	switch {
	case l.Kind != query.Untyped:
		return query.Term{}
	case l.pattern == oneSlot: // Nearly every pattern has that.
		return query.Term{}
	case l.pattern != "":
		return query.Term{Word: l.pattern, Starts: true, Ends: true}
	case l.literal != "":
		return query.Term{Word: l.literal, Starts: true, Ends: true}
	case m.store.earlyWords() < m.store.Words && (l.Field != "" || len(l.outlines) > 0):
		// Entering every group is quicker than searching so many words, and the groups that have those may be ruled out.
		return query.Term{}
	}
	for i := range l.pieces {
		if p := &l.pieces[i]; !p.Whole() && len(p.Word) >= tellingBytes && !p.isHex && m.wordsFitting(p, m.store.Words) == nil {
			return p.Term
		}
	}
	return query.Term{}
}

func (m *Matcher) matchGroup(g group) {
	m.enter(g)
	l := m.leaf
	switch {
	case l.Kind != query.Untyped && m.mayBeTyped():
		m.matchTyped()
	case l.impossible || l.Op == query.Compare:
	case l.pattern != "":
		m.matchWholeWords()
	case l.Folded != "" && m.patternHasText():
		m.found.AddRange(g.first, g.first+g.entries)
	case m.hasOutlines():
		m.matchByTerms()
	}
}

// blockTest returns those of a block's entries in the mask that pass it.
type blockTest func(block int, mask uint64) uint64

// eachBlock adds to found what test returns for each block of the current group
// that has wanted entries. test is given the mask of those.
func (m *Matcher) eachBlock(test blockTest) {
	g, wanted := &m.group, m.wanted()
	m.file.Meter.Spend(g.entries / 16)
	for block := range g.blocks() {
		first := g.first + block*packed.LaneValues
		mask := wanted.WordAt(first) & rowset.Below(min(packed.LaneValues, g.first+g.entries-first))
		if mask != 0 {
			m.found.AddWordAt(first, test(block, mask))
		}
	}
}

// check spells the entries of a block that are in the mask, and returns those that match.
func (m *Matcher) check(block int, mask uint64) uint64 {
	for rest := mask; rest != 0; rest &= rest - 1 {
		m.value = m.appendValue(m.value[:0], block*packed.LaneValues+bits.TrailingZeros64(rest))
		if !m.leaf.MatchMetered(intern.String(m.value), m.file.Meter) {
			mask &^= rest & -rest
		}
	}
	return mask
}

// occurrences calls visit with each offset at which text stands in the current
// pattern, with the edges of words that are asked for, until visit returns false.
func (m *Matcher) occurrences(text string, starts, ends bool, visit func(at int) bool) {
	for at := 0; ; at++ {
		next := find.Index(m.pattern[at:], text)
		if next < 0 {
			return
		}
		at += next
		m.file.Meter.Spend(len(text))
		if (!starts || isEdge(m.pattern, at)) && (!ends || isEdge(m.pattern, at+len(text))) && !visit(at) {
			return
		}
	}
}

func (m *Matcher) patternHas(text string, starts, ends bool) (has bool) {
	m.occurrences(text, starts, ends, func(int) bool {
		has = true
		return false
	})
	return has
}

func (m *Matcher) patternHasText() bool {
	return m.patternHas(m.leaf.Folded, m.leaf.Starts, m.leaf.Ends)
}

// matchWholeWords lines the leaf's pattern up with the group's, and compares the slots under it.
func (m *Matcher) matchWholeWords() {
	l := m.leaf
	exact := l.Op == query.Exact
	if exact && len(m.pattern) != len(l.pattern) {
		return
	}
	from := 0
	if len(m.waiting) > 0 {
		from = m.waiting[len(m.waiting)-1].end
	}
	m.comparisons, m.idElsewhere = m.comparisons[:from], false
	slot, counted, always := 0, 0, false
	if l.pattern == oneSlot { // It stands at every slot.
		always = m.addEverySlot(l.variables)
	} else {
		m.occurrences(l.pattern, true, true, func(at int) bool {
			slot += bytes.Count(m.pattern[counted:at], []byte{slotMark})
			counted = at
			always = m.addAlternative(slot, l.variables)
			return !always
		})
	}
	switch {
	case always && !exact:
		m.found.AddRange(m.group.first, m.group.first+m.group.entries)
	case always:
		m.eachBlock(m.check)
	case len(m.comparisons) == from:
	case exact:
		m.eachBlock(func(block int, mask uint64) uint64 { return m.check(block, m.compare(m.comparisons, block, mask)) })
	default:
		m.compareSoon(from)
	}
}
