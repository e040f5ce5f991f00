package pattern

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/text"
)

// Range is the groups of one dictionary: those with First <= number < First+Count.
type Range struct{ First, Count int }

// Cursor reads a Store. It is for one goroutine at a time.
type Cursor struct {
	store *Store
	file  *page.File
	texts *text.Cursor

	groupWindow, slotWindow, textWindow page.Window
	areas                               [areas]page.Window
	// words has all those that slots refer to, if they have been sought and the cache has them.
	words       *intern.List
	wordsSought bool

	// The rest describes the current group.
	group group
	// dictionary is the groups among which AppendEntry found it, if it did.
	dictionary Range
	// block is the one that values were last spelled from, and uses counts them.
	// After a few, all of the block is unpacked.
	block, uses int
	groupMemory
}

// groupMemory is the lists that describe a Cursor's current group.
type groupMemory struct {
	pattern  []byte
	slots    []slot
	limbs    []limb
	unpacked []packed.Values
	cells    []uint64
}

// Open returns a Cursor on the store. The caller closes it, and then texts.
func (s *Store) Open(f *page.File, texts *text.Cursor) Cursor {
	area := f.Window()
	area.Picking = true
	return Cursor{
		store: s, file: f, texts: texts,
		groupWindow: f.Window(), slotWindow: f.Window(), textWindow: f.Window(), areas: [areas]page.Window{area, area},
	}
}

// Reopen is Open, in the memory of a Cursor that is closed or blank.
func (c *Cursor) Reopen(s *Store, f *page.File, texts *text.Cursor) {
	memory := c.groupMemory
	*c = s.Open(f, texts)
	c.groupMemory = memory
}

// Close lets go of the store and the file.
func (c *Cursor) Close() {
	for _, window := range [...]*page.Window{&c.groupWindow, &c.slotWindow, &c.textWindow, &c.areas[near], &c.areas[far]} {
		window.Close()
	}
	const maxKeptBytes, maxKeptLimbs = 4 << 10, 32
	if cap(c.pattern) > maxKeptBytes || len(c.unpacked) > maxKeptLimbs {
		c.groupMemory = groupMemory{}
	}
	*c = Cursor{groupMemory: c.groupMemory}
}

// groups returns rows that are valid until other groups are asked for.
func (c *Cursor) groups(r Range) groupTable {
	return c.groupWindow.At(c.store.Groups+int64(r.First)*groupBytes, r.Count*groupBytes)
}

// enter makes a group the current one.
func (c *Cursor) enter(g group) {
	pattern := append(c.pattern[:0], c.textWindow.At(c.store.Text+int64(g.text), g.textSize)...)
	c.enterSlots(g, bytes.Count(pattern, []byte{slotMark}))
	c.pattern = pattern
}

// enterSlots is enter for a group with so many slots, whose pattern is not needed.
func (c *Cursor) enterSlots(g group, count int) {
	c.group, c.dictionary = g, Range{}
	c.block, c.limbs, c.pattern = -1, c.limbs[:0], c.pattern[:0]
	rows := c.slotWindow.At(c.store.Slots+int64(g.firstSlot)*slotBytes, count*slotBytes)
	c.slots = slices.Grow(c.slots[:0], count)[:count]
	for i := range c.slots {
		c.slots[i].read((*[slotBytes]byte)(rows[i*slotBytes:]))
	}
	c.file.Meter.Spend(g.textSize + count)
}

// lane returns a limb of the 64 entries of one block. It is valid until the next call.
func (c *Cursor) lane(l limb, block int) packed.Lane {
	if l.width == 0 {
		return nil
	}
	return c.areas[l.area].At(c.group.blockOffset(l.area, block), 8*c.group.width[l.area])[8*l.bit:][:8*l.width]
}

// AppendEntry appends the value of an entry, which must be in one of the groups. Ascending entries are the cheapest.
func (c *Cursor) AppendEntry(dst []byte, groups Range, entry int) []byte {
	c.enterAt(groups, entry)
	return c.appendValue(dst, entry-c.group.first)
}

// enterAt makes the group that has an entry the current one.
func (c *Cursor) enterAt(groups Range, entry int) {
	if c.dictionary != groups || !c.group.holds(entry) {
		c.enter(c.groups(groups).lastFrom(entry))
		c.dictionary = groups
	}
}

// appendValue spells entry i of the current group.
func (c *Cursor) appendValue(dst []byte, i int) []byte {
	cells, pattern := c.cellsOf(i), c.pattern
	for k := range c.slots {
		at := bytes.IndexByte(pattern, slotMark)
		dst, pattern = append(dst, pattern[:at]...), pattern[at+1:]
		switch s := &c.slots[k]; s.kind {
		case kindNumber:
			dst, cells = appendNumber(dst, s.base+cells[0], s.digits), cells[1:]
		case kindWord:
			dst, cells = append(dst, c.word(int(s.base+cells[0]))...), cells[1:]
		default:
			s.limbs(func(l limb, _ int) { dst, cells = appendHex(dst, cells[0], l.width/4, s.kind), cells[1:] })
		}
	}
	return append(dst, pattern...)
}

// word returns a word that slots refer to. It is valid until the next call.
func (c *Cursor) word(number int) string {
	if !c.wordsSought {
		// The list saves a block's decoding for each word, and takes that of all their blocks to make.
		const fewWords = 4 << 10
		when := page.VeryLate
		if c.store.Words <= fewWords {
			when = page.Soon
		}
		c.words, c.wordsSought = c.texts.CachedList(c.store.FirstWord, c.store.FirstWord+c.store.earlyWords(), when), true
	}
	if c.words == nil || number >= c.words.Len() {
		return c.texts.Get(c.store.FirstWord + number)
	}
	return c.words.At(number)
}

// cellsOf returns the value of each limb for entry i of the current group.
func (c *Cursor) cellsOf(i int) []uint64 {
	const usesBeforeUnpacking = 3
	if len(c.limbs) == 0 {
		for k := range c.slots {
			c.slots[k].limbs(func(l limb, _ int) { c.limbs = append(c.limbs, l) })
		}
	}
	block, place := i/packed.LaneValues, i%packed.LaneValues
	if block != c.block {
		c.block, c.uses = block, 0
	}
	c.uses++
	if c.uses == usesBeforeUnpacking {
		for len(c.unpacked) < len(c.limbs) {
			c.unpacked = append(c.unpacked, packed.Values{})
		}
		for k, l := range c.limbs {
			c.lane(l, block).Unpack(0, &c.unpacked[k])
		}
	}
	c.cells = c.cells[:0]
	for k, l := range c.limbs {
		if c.uses >= usesBeforeUnpacking {
			c.cells = append(c.cells, c.unpacked[k][place])
		} else {
			c.cells = append(c.cells, c.lane(l, block).Get(place))
		}
	}
	return c.cells
}

// appendNumber appends x, with leading zeros to make so many digits if that is not 0.
func appendNumber(dst []byte, x uint64, digits int) []byte {
	if digits == 0 {
		return strconv.AppendUint(dst, x, 10)
	}
	dst = append(dst, make([]byte, digits)...)
	for i := len(dst) - 1; i >= len(dst)-digits; i-- {
		dst[i] = '0' + byte(x%10)
		x /= 10
	}
	return dst
}

// appendHex appends up to 16 digits, the lowest first.
func appendHex(dst []byte, x uint64, digits int, k kind) []byte {
	end := len(dst) + digits
	for ; len(dst) < end; x >>= 32 {
		dst = binary.LittleEndian.AppendUint64(dst, spellHex(x, k.toLetter()))
	}
	return dst[:end]
}

// toLetter returns how far the letter for ten lies beyond the character after 9.
func (k kind) toLetter() uint64 {
	if k == kindUpperHex {
		return 'A' - '0' - 10
	}
	return 'a' - '0' - 10
}

// spellHex returns the lowest eight digits of x, each in a byte.
func spellHex(x, toLetter uint64) uint64 {
	const lowBits = 0x0101010101010101
	x &= 0xffffffff
	x = (x | x<<16) & 0x0000ffff0000ffff
	x = (x | x<<8) & 0x00ff00ff00ff00ff
	x = (x | x<<4) & (15 * lowBits)
	return x + '0'*lowBits + ((x+6*lowBits)>>4&lowBits)*toLetter
}
