package pattern

import (
	"sync"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
)

// It pays to spell a block's entries together if at least leastNeighbours are wanted, and those are one in wantedOneIn or more.
const leastNeighbours, wantedOneIn = 8, 3

var searchSpellers = sync.Pool{New: func() any { return &Speller{atOnce: packed.LaneValues, searching: true} }}

// MayBeNeighbours reports whether the first of some ascending codes lie close enough to try SpellNeighbours.
func MayBeNeighbours(codes []uint32) bool {
	return len(codes) >= leastNeighbours && codes[leastNeighbours-1]-codes[0] < wantedOneIn*leastNeighbours
}

// SpellNeighbours calls visit with the values of the first of some ascending codes, if enough of them lie
// in one block of a group, and returns how many. A code is its entry plus one. The first must be in one of
// the groups. The values are valid only during the call.
func (c *Cursor) SpellNeighbours(groups Range, codes []uint32, visit func(values []string)) int {
	c.enterAt(groups, int(codes[0]-1))
	first := int(codes[0]-1) - c.group.first
	span := min(c.group.entries-first, packed.LaneValues-first%packed.LaneValues)
	wanted := 1
	for wanted < len(codes) && codes[wanted] > codes[wanted-1] && int(codes[wanted]-codes[0]) < span {
		wanted++
	}
	if wanted < leastNeighbours {
		return 0
	}
	s := searchSpellers.Get().(*Speller)
	s.c = c
	s.cutPattern()
	s.spellEntries(first, first+int(codes[wanted-1]-codes[0])+1, func(values []string) {
		for i, code := range codes[:wanted] {
			values[i] = values[code-codes[0]]
		}
		visit(values[:wanted])
	})
	const maxKeptBytes = 64 << 10
	s.c = nil
	if cap(s.text) <= maxKeptBytes {
		searchSpellers.Put(s)
	}
	return wanted
}
