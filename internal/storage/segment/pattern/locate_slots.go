package pattern

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// wordShape is what tells from a slot's row whether the slot can hold a folded word.
type wordShape struct {
	size int
	// The word's value lies from low to high, if isNumber. unpadded says that it has no leading zero.
	low, high                 uint64
	isNumber, unpadded, isHex bool
	// words are the word's numbers among the slot words.
	words []uint64
}

func (m *Matcher) shapeOf(w *piece) wordShape {
	return wordShape{
		size: len(w.Word), low: w.value, high: w.value,
		isNumber: w.isNumber, unpadded: w.isNumber && w.Word[0] != '0', isHex: w.isHex, words: m.wordNumbers(w),
	}
}

// fitsAny reports whether one of some rows of the table of slots can hold the word.
func (w *wordShape) fitsAny(rows []byte) bool {
	for ; len(rows) >= slotBytes; rows = rows[slotBytes:] {
		base, digits, width := binary.LittleEndian.Uint64(rows), int(rows[9]), int(rows[10])
		switch kind(rows[8]) {
		case kindNumber:
			if w.isNumber && w.high >= base && bits.Len64(max(w.low, base)-base) <= width && (digits == w.size || digits == 0 && w.unpadded) {
				return true
			}
		case kindWord:
			for _, number := range w.words {
				if bits.Len64(number-base) <= width {
					return true
				}
			}
		default:
			if w.isHex && digits == w.size {
				return true
			}
		}
	}
	return false
}

// narrowBySlots removes from located the groups in which no slot can hold the leaf's longest variable word. An ID by
// itself fits thousands of real patterns and few of their slots, and this is several times quicker than entering each.
func (m *Matcher) narrowBySlots(groups Range) {
	if m.leaf.Kind != query.Untyped || len(m.leaf.variables) == 0 || m.located.Count() <= 4*fewGroups {
		return
	}
	word := &m.leaf.variables[0]
	for i := range m.leaf.variables {
		if v := &m.leaf.variables[i]; len(v.Word) > len(word.Word) {
			word = v
		}
	}
	if len(word.Word) <= tellingBytes {
		return
	}
	shape := m.shapeOf(word)
	if like, ok := m.groupsForLike(shape, groups); ok {
		m.located.And(like)
		if !shape.isNumber { // Then only its length and kind count.
			return
		}
	}
	m.keepFitting(&shape, groups, m.located)
}

// groupsForLike returns the groups that can hold some word of the same length and kind, if those are cached.
func (m *Matcher) groupsForLike(w wordShape, groups Range) (_ rowset.Set, ok bool) {
	if len(w.words) > 0 {
		return nil, false
	}
	name := fmt.Appendf(rangeName(make([]byte, 0, 32), groups), "%d %t %t %t", w.size, w.isNumber, w.unpadded, w.isHex)
	return page.DerivedByName(m.file, page.ShapeGroups, intern.String(name), 8*len(m.located), page.Soon, func() (rowset.Set, int) {
		if w.isNumber {
			w.low, w.high = 0, decimalValue(strings.Repeat("9", w.size))
		}
		if w.unpadded {
			w.low = w.high/10 + 1
		}
		like := rowset.New(groups.First + groups.Count)
		like.AddRange(groups.First, groups.First+groups.Count)
		m.keepFitting(&w, groups, like)
		return like, 8 * len(like)
	})
}

// keepFitting removes from a set of these groups those in which no slot fits.
func (m *Matcher) keepFitting(shape *wordShape, groups Range, set rowset.Set) {
	table := m.groups(groups)
	m.slotWindow.Scanning = set.Count() > groups.Count/2
	last := groups.First + groups.Count - 1 // It stays, since no next group says where its slots end.
	for i := set.Next(groups.First, last); i < last; i = set.Next(i+1, last) {
		first, end := table.firstSlot(i-groups.First), table.firstSlot(i+1-groups.First)
		if !shape.fitsAny(m.slotWindow.At(m.store.Slots+int64(first)*slotBytes, (end-first)*slotBytes)) {
			set[i/64] &^= 1 << (i & 63)
		}
		m.file.Meter.Spend(1 + (end-first)/4)
	}
	m.slotWindow.Scanning = false
}
