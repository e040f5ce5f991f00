package pattern

import (
	"math"
	"unsafe"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

// groupSlots sums up the slots of a group, in a thirtieth of the bytes that entering it reads.
type groupSlots struct {
	// The slot words lie from firstWord up to endWord.
	firstWord, endWord uint32
	// These are the most digits of a number and of an ID.
	number, id uint8
}

// slotsOfGroups returns a groupSlots for each of some groups, or nil if the cache lacks those.
func (m *Matcher) slotsOfGroups(groups Range) []groupSlots {
	bytes := groups.Count * int(unsafe.Sizeof(groupSlots{}))
	name := intern.String(rangeName(make([]byte, 0, 8), groups))
	all, _ := page.DerivedByName(m.file, page.GroupSlots, name, bytes, page.Soon, func() ([]groupSlots, int) {
		all := make([]groupSlots, groups.Count)
		for i := range all {
			m.enter(m.groups(Range{groups.First + i, 1}).at(0))
			all[i] = m.sumUpSlots()
		}
		return all, bytes
	})
	return all
}

func (c *Cursor) sumUpSlots() groupSlots {
	sum := groupSlots{firstWord: math.MaxUint32}
	for i := range c.slots {
		switch s := &c.slots[i]; s.kind {
		case kindNumber:
			sum.number = max(sum.number, uint8(s.longest()))
		case kindWord:
			sum.firstWord, sum.endWord = min(sum.firstWord, uint32(s.base)), max(sum.endWord, uint32(min(s.greatest()+1, uint64(c.store.Words))))
		default:
			sum.id = max(sum.id, uint8(s.digits))
		}
	}
	return sum
}

// longestPiece returns the longest of the leaf's terms that are not whole words, or nil if that tells little.
func (l *Leaf) longestPiece() (longest *piece) {
	for i := range l.pieces {
		if p := &l.pieces[i]; !p.Whole() && len(p.Word) >= tellingBytes && (longest == nil || len(p.Word) > len(longest.Word)) {
			longest = p
		}
	}
	return longest
}

// narrowByPiece removes from located the groups that can have the leaf's longest piece neither in their pattern nor in a slot.
func (m *Matcher) narrowByPiece(groups Range) {
	p := m.leaf.longestPiece()
	if p == nil || m.leaf.Kind != query.Untyped || m.located.Count() < max(groups.Count, 2*fewGroups) {
		return
	}
	all := m.slotsOfGroups(groups)
	if all == nil {
		return
	}
	clear(m.located)
	if !p.hasDigit {
		m.locateNeedle(groups, p.Term)
	}
	table := m.groups(groups)
	for i := range all {
		slots := &all[i]
		mayHave := p.isNumber && len(p.Word) <= int(slots.number) || m.wordsMayHave(slots, p)
		if !mayHave && p.isHex && len(p.Word) <= int(slots.id) {
			g := table.at(i)
			mayHave = !m.isIndexed(p) || m.idsMayHave(&g, p)
		}
		if mayHave {
			m.located.Add(groups.First + i)
		}
	}
	m.file.Meter.Spend(len(all))
}

// wordsMayHave is false if no slot word of a group has a piece. It leaves a search of very many words to the groups that turn out to need it.
func (m *Matcher) wordsMayHave(slots *groupSlots, p *piece) bool {
	if slots.firstWord >= slots.endWord {
		return false
	}
	among := m.store.earlyWords()
	if int(slots.endWord) > among {
		if p.isHex || m.leaf.Field != "" || len(m.leaf.outlines) > 0 {
			return true
		}
		among = m.store.Words
	}
	words := m.wordsFitting(p, among)
	return words != nil && words.AnyIn(int(slots.firstWord), int(slots.endWord))
}
