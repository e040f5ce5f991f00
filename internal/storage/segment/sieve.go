package segment

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Sieve keeps most values of a field like an ID out of a count, since a bucket costs twenty times
// as much as a hash. Values are told apart only by their hash's slot, so each passes with all its lines or none.
//
// A Sieve for the commonest values takes two counts. The first only adds up each slot's lines.
// After Settle, the second counts the values whose slots have the most.
type Sieve struct {
	// slots stop at their greatest number, which always passes.
	slots   []uint16
	filling bool
	floor   uint16
}

const sieveSlots = 4 << 20

// NewSieve returns a Sieve for the commonest values.
func NewSieve() *Sieve { return &Sieve{slots: make([]uint16, sieveSlots), filling: true} }

// NewSieveOf returns a Sieve that passes these values, and few others. It takes at most 2 MiB, since any number of counts may have one.
func NewSieveOf(values []string) *Sieve {
	const slotsEach, maxSlots = 512, 1 << 20
	s := &Sieve{slots: make([]uint16, min(1<<bits.Len(uint(slotsEach*len(values))), maxSlots))}
	for _, value := range values {
		*s.slot(table.HashValue(value)) = 1
	}
	return s
}

// Filling reports whether the Sieve has yet to be settled.
func (s *Sieve) Filling() bool { return s != nil && s.filling }

// Settle ends the first count. All values will pass if they fill at most few slots, and otherwise
// those of about keep slots. It returns the most lines that a value which does not pass can have.
func (s *Sieve) Settle(few, keep int) (floor uint64) {
	slotsWith := make([]int, math.MaxUint16+1)
	for _, lines := range s.slots {
		slotsWith[lines]++
	}
	s.filling = false
	passing := len(s.slots) - slotsWith[0]
	if passing <= few {
		return 0
	}
	// Slots with equal lines pass or fail together, so it stops before it would keep far too few.
	for s.floor < math.MaxUint16-1 && passing > keep && (passing > few || passing-slotsWith[s.floor+1] >= keep/8) {
		s.floor++
		passing -= slotsWith[s.floor]
	}
	return uint64(s.floor)
}

func (s *Sieve) slot(hash uint32) *uint16 { return &s.slots[int(hash)&(len(s.slots)-1)] }

// passes is told of some lines of a value, and reports whether to count them.
func (s *Sieve) passes(hash, lines uint32) bool {
	slot := s.slot(hash)
	if s.filling {
		*slot = uint16(min(uint32(*slot)+lines, math.MaxUint16))
		return false
	}
	return *slot > s.floor
}

// sifts reports whether the count's Sieve, if it has one, keeps out some lines of a value.
func (c *Counts) sifts(value string, lines uint32) bool {
	if c.Sieve == nil || c.Sieve.passes(table.HashValue(value), lines) {
		return false
	}
	c.Sifted += uint64(lines)
	return true
}

// siftedCells returns the cells of the values that pass the count's Sieve.
func (n *counter) siftedCells(c table.Cursor, sets *rowset.Arena, rows rowset.Set) (cells []cell) {
	counts, lines := n.counts, make([]uint32, 1+c.Columns()[n.column].Entries)
	streams, hasStreams := c.(table.Streams)
	switch {
	case n.column == table.Message:
		for row := range rows.All {
			lines[row+1] = 1
		}
	case hasStreams && streams.ByStream(n.column): // A second pass finds the first one's tally remembered.
		for _, cell := range n.cellsOf(c, sets, rows, tallyKey{by: counts.By}, n.column) {
			lines[cell.code] = cell.lines
		}
	default:
		c.Tally(n.column, rows, lines)
	}
	for i, hash := range hashesOf(c, n.column, lines[1:], rows.Count()) {
		if own := lines[i+1]; own > 0 && !counts.Sieve.passes(uint32(hash), own) {
			counts.Sifted += uint64(own)
			lines[i+1] = 0
		}
	}
	switch {
	case counts.Sieve.filling:
		return nil
	case counts.Step > 0:
		cells = tally(c, sets, rows, rows.Count(), c.Steps(n.span, counts.Step, 0), n.column)
		return slices.DeleteFunc(cells, func(cell cell) bool { return lines[cell.code] == 0 })
	}
	for code, own := range lines {
		if own > 0 {
			cells = append(cells, cell{code: uint32(code), lines: own})
		}
	}
	return cells
}

// hashesOf returns the hash of at least each entry that has lines. The caller must not change them.
func hashesOf(c table.Cursor, column int, lines []uint32, rows int) []uint64 {
	if hashes := keptHashes(c, column, rows); hashes != nil {
		return hashes
	}
	return table.HashEntries(c, column, func(entry int) bool { return lines[entry] > 0 })
}

// hashesOfRows is hashesOf for the entries that some rows have.
func hashesOfRows(c table.Cursor, column int, rows rowset.Set) []uint64 {
	if hashes := keptHashes(c, column, rows.Count()); hashes != nil {
		return hashes
	}
	lines := make([]uint32, 1+c.Columns()[column].Entries)
	c.Tally(column, rows, lines)
	return table.HashEntries(c, column, func(entry int) bool { return lines[entry+1] > 0 })
}

// keptHashes returns the hashes of all of a column's entries, if so many rows make them worth keeping, and the cache does. Otherwise it returns nil.
func keptHashes(c table.Cursor, column, rows int) []uint64 {
	if keeper, ok := c.(table.Hashes); ok && rows > c.Columns()[column].Entries/8 {
		return keeper.Hashes(column)
	}
	return nil
}
