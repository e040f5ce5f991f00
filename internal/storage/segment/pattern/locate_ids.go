package pattern

import (
	"unsafe"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// A customer's ID may stand in any of hundreds of small groups, and entering one takes several times as long as
// comparing its IDs. So the cache lists where the IDs of one length end, and those digits are compared first.

// idSlot says where the last nearDigits of a slot's IDs are, in its group's first block.
type idSlot struct {
	offset                        int64
	group, first, entries, stride uint32
}

// idSlots returns the slots of some groups whose IDs have so many digits, in order, if the cache has or wants them.
func (m *Matcher) idSlots(groups Range, digits int) (_ []idSlot, ok bool) {
	const size = int(unsafe.Sizeof(idSlot{}))
	name := intern.String(append(rangeName(make([]byte, 0, 9), groups), byte(digits)))
	return page.DerivedByName(m.file, page.IDSlots, name, size*groups.Count, page.Late, func() ([]idSlot, int) {
		var found []idSlot
		for number := groups.First; number < groups.First+groups.Count; number++ {
			g := m.groups(Range{number, 1}).at(0)
			m.enter(g)
			for i := range m.slots {
				if s := &m.slots[i]; s.isHex() && s.digits == digits {
					at := idSlot{g.offset + 8*int64(s.bit[near]), uint32(number), uint32(g.first), uint32(g.entries), uint32(8 * g.width[near])}
					if s.width != nearDigits*packed.DigitBits {
						at.stride = 0
					}
					found = append(found, at)
				}
			}
		}
		return found, size * cap(found)
	})
}

// narrowByID removes from located most of the groups in which no wanted entry has the leaf's ID.
func (m *Matcher) narrowByID(groups Range) {
	id, end := m.leaf.id, groups.First+groups.Count
	if id == nil || len(id.Word) < minSplitDigits || m.leaf.Kind != query.Untyped ||
		groups.Count <= 2*fewGroups || m.located[groups.First/64:rowset.Words(end)].Count() <= 2*fewGroups {
		return
	}
	slots, ok := m.idSlots(groups, len(id.Word))
	if !ok {
		return
	}
	const atOnce, mostBlocks, width = 16, len(fullMasks), nearDigits * packed.DigitBits
	wanted, kept, last := m.wanted(), m.sets.New(end), id.hexLimb(len(id.Word)-nearDigits, width)
	if shape := m.shapeOf(id); shape.isNumber || len(shape.words) > 0 { // Other kinds of slot may have it too.
		shape.isHex = false
		copy(kept, m.located)
		m.keepFitting(&shape, groups, kept)
	}
	var room [atOnce]struct {
		*idSlot
		data []byte
	}
	m.file.Meter.Spend(4 * len(slots))
	for next := 0; next < len(slots); {
		loading := room[:0]
		for ; next < len(slots) && len(loading) < atOnce; next++ {
			s := &slots[next]
			if !m.located.Has(int(s.group)) || kept.Has(int(s.group)) || !wanted.AnyIn(int(s.first), int(s.first+s.entries)) {
				continue
			}
			blocks := rowset.Words(int(s.entries))
			var data []byte
			if blocks <= mostBlocks && s.stride > 0 {
				data = m.areas[near].Peek(s.offset, (blocks-1)*int(s.stride)+8*width)
			}
			if data == nil { // It is large, or not at hand.
				kept.Add(int(s.group))
				continue
			}
			page.PrefetchEach(data, 8*width, int(s.stride), fullMasks[:blocks])
			loading = loading[:len(loading)+1]
			loading[len(loading)-1].idSlot, loading[len(loading)-1].data = s, data
		}
		for _, s := range loading {
			for at := 0; at < len(s.data); at += int(s.stride) {
				if packed.Lane(s.data[at:at+8*width]).Equal(last, ^uint64(0)) != 0 {
					kept.Add(int(s.group))
				}
			}
		}
	}
	kept.AddRange(0, groups.First)
	kept.AddRange(end, 64*len(kept))
	m.located[:len(kept)].And(kept)
}
