package block

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
)

// Column is one number for each line of a group.
type Column struct {
	// Fixed has the bytes that are the same in every number, and zeros elsewhere.
	Fixed uint64
	// offset is where its planes lie in their page, one after another.
	offset uint32
	// Varying has bit i set if byte i of the numbers has a plane.
	Varying uint8
}

// Ceiling is at least as large as every number in the column.
func (c *Column) Ceiling() uint64 { return c.Fixed | byteMasks[c.Varying] }

// byteMasks spreads each bit of its index over a byte.
var byteMasks = func() (t [256]uint64) {
	for i := range t {
		for bit := range 8 {
			t[i] |= uint64(i>>bit&1) * 0xff << (8 * bit)
		}
	}
	return t
}()

// NonzeroBytes has bit i set if byte i of v is not zero.
func NonzeroBytes(v uint64) uint8 {
	const low7 = 0x7f7f7f7f7f7f7f7f
	return uint8((v&low7 + low7 | v) &^ low7 >> 7 * 0x0102040810204080 >> 56)
}

// Slack is how far past the end of a plane it is safe to read.
const Slack = 64

// page is the planes of some parts, which are read from disk together.
type page struct {
	data   atomic.Pointer[[]byte] // size bytes, then Slack
	size   int
	extent extent
}

// place puts a column of so many lines at the end of the page, and returns its size.
func (p *page) place(c *Column, lines int) (size int) {
	c.offset, size = uint32(p.size), lines*bits.OnesCount8(c.Varying)
	p.size += size
	return size
}

// extent is a section of a stored block, counted from the end of its head.
type extent struct{ offset, size int }

// Cells is a part's columns, ready to read. Column 0 is each line's index into
// Choices, and column 1+i is its cell for slot i.
type Cells struct {
	Columns []Column
	// Lines is the size of the group. A line's index here is its place less the
	// group's Start.
	Lines int
	data  []byte
}

// Get returns line i's number in a column.
func (c *Cells) Get(column, i int) uint64 {
	col := &c.Columns[column]
	v, at := col.Fixed, int(col.offset)+i
	for left := col.Varying; left != 0; left &= left - 1 {
		v |= uint64(c.data[at]) << (8 * bits.TrailingZeros8(left) & 63)
		at += c.Lines
	}
	return v
}

// Line fills dst with line i's cells, and returns it.
func (c *Cells) Line(dst []uint64, i int) []uint64 {
	dst = dst[:len(c.Columns)-1]
	for slot := range dst {
		dst[slot] = c.Get(1+slot, i)
	}
	return dst
}

// All returns every line's number in a column, in dst's memory if it fits.
func (c *Cells) All(dst []uint64, column int) []uint64 {
	col := &c.Columns[column]
	dst = sized(dst, c.Lines)
	gather(dst, c.planes(col), col.Fixed, col.Varying)
	return dst
}

// Shorts is All for a column whose numbers fit 16 bits. Slack follows the numbers.
func (c *Cells) Shorts(dst []uint16, column int) []uint16 {
	col := &c.Columns[column]
	dst = sized(dst, c.Lines+Slack)
	low, high := c.data[col.offset:], c.data[col.offset:]
	varying := col.Varying & 3
	if varying == 3 {
		high = high[c.Lines:]
	}
	const four = 0x0001000100010001
	keep, fixed := byteMasks[varying]*four, col.Fixed*four
	for i := 0; i < c.Lines && varying != 0; i += 4 {
		v := (widen(low[i:])|widen(high[i:])<<8)&keep | fixed
		out := dst[i : i+4]
		out[0], out[1], out[2], out[3] = uint16(v), uint16(v>>16), uint16(v>>32), uint16(v>>48)
	}
	for i := 0; varying == 0 && i < c.Lines; i++ {
		dst[i] = uint16(col.Fixed)
	}
	return dst
}

// widen spreads four bytes over 16 bits each.
func widen(b []byte) uint64 {
	v := uint64(binary.LittleEndian.Uint32(b))
	v = (v | v<<16) & 0x0000ffff0000ffff
	return (v | v<<8) & 0x00ff00ff00ff00ff
}

func (c *Cells) planes(col *Column) []byte {
	return c.data[col.offset:][:c.Lines*bits.OnesCount8(col.Varying)]
}

// Plane returns byte n of a column's numbers, which must vary, and then Slack.
func (c *Cells) Plane(column, n int) []byte {
	col := &c.Columns[column]
	start := int(col.offset) + c.Lines*bits.OnesCount8(col.Varying&(1<<n-1))
	return c.data[start : start+c.Lines+Slack]
}

// Columns returns a part's columns, without loading their planes.
func (b *Block) Columns(p *Part) []Column {
	return b.columns[p.firstColumn : p.firstColumn+1+uint32(p.Slots)]
}

func (b *Block) cellsIn(p *Part, data []byte) Cells {
	g := &b.Groups[p.Group]
	return Cells{b.Columns(p), int(g.End - g.Start), data}
}

// setData makes data the block's only page.
func (b *Block) setData(data []byte) {
	padded := make([]byte, len(data)+Slack)
	copy(padded, data)
	b.pages = make([]page, 1)
	b.pages[0].size = len(data)
	b.pages[0].data.Store(&padded)
}
