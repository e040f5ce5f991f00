package packed

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

// An Array is stored as blocks of four lanes, and then a header for each block:
//
//	0      8                          12
//	| base | offset in words<<7 | width |
//
// A block's lanes hold each value less the base, which is the block's least.
// So a constant stretch takes no room, and a sorted one takes little.
const (
	// BlockLanes is how many lanes share a base and a width.
	BlockLanes  = 4
	blockValues = BlockLanes * LaneValues
	headerBytes = 12
	widthBits   = 7
)

// Array says where a list of integers is stored. The zero value is an empty list.
type Array struct {
	Len     int
	Lanes   int64
	Headers int64
}

// Walk encodes or decodes the Array's description.
func (a *Array) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &a.Len)
	pb.Uint(c, 2, &a.Lanes)
	pb.Uint(c, 3, &a.Headers)
}

// Range returns where the Array lies.
func (a Array) Range() page.Range {
	return page.Range{From: a.Lanes, To: a.Headers + int64((a.Len+blockValues-1)/blockValues)*headerBytes}
}

// Write stores a list of integers.
func Write[T uint32 | uint64](w *page.Writer, values []T) Array {
	return WriteEach(w, len(values), func(from int, block []uint64) {
		for i, x := range values[from:][:len(block)] {
			block[i] = uint64(x)
		}
	})
}

// WriteEach stores n integers. It calls fill for a few at a time, in order, with the index of the first.
func WriteEach(w *page.Writer, n int, fill func(from int, values []uint64)) Array {
	a := Array{Len: n, Lanes: w.Offset()}
	headers := make([]byte, 0, (n/blockValues+1)*headerBytes)
	var values [blockValues]uint64
	var room [blockValues * 8]byte
	for first := 0; first < n; first += blockValues {
		w.Meter.Spend(blockValues)
		block := values[:min(blockValues, n-first)]
		fill(first, block)
		least, greatest := Bounds(block)
		width := bits.Len64(greatest - least)
		lanes := room[:0]
		for from := 0; from < blockValues; from += LaneValues {
			lanes = AppendLane(lanes, block[min(from, len(block)):min(from+LaneValues, len(block))], least, width)
		}
		words := (w.Write(lanes) - a.Lanes) / 8
		headers = binary.LittleEndian.AppendUint64(headers, least)
		headers = binary.LittleEndian.AppendUint32(headers, uint32(words<<widthBits)|uint32(width))
	}
	a.Headers = w.Write(headers)
	return a
}

// Bounds returns the least and the greatest of some values.
func Bounds(values []uint64) (least, greatest uint64) {
	least = ^uint64(0)
	if hasAVX512 && len(values) >= LaneValues {
		var leasts, greatests [8]uint64
		boundsOfEights(&values[0], len(values)/8, &leasts, &greatests)
		least, greatest, values = slices.Min(leasts[:]), slices.Max(greatests[:]), values[len(values)&^7:]
	}
	for _, x := range values {
		least, greatest = min(least, x), max(greatest, x)
	}
	return least, greatest
}

// Cursor reads an Array. Ascending access is the cheapest.
type Cursor struct {
	array          Array
	headers, lanes page.Window

	// These describe the block that was used last.
	block  int
	base   uint64
	width  int
	offset int64
}

// Open returns a Cursor on the array. The caller closes it.
func (a Array) Open(f *page.File) Cursor {
	return Cursor{array: a, headers: f.Window(), lanes: f.Window(), block: -1}
}

// Close gives up the Cursor's memory. The Cursor can still be used.
func (c *Cursor) Close() {
	c.headers.Close()
	c.lanes.Close()
}

// Len returns the number of values.
func (c *Cursor) Len() int { return c.array.Len }

func (c *Cursor) load(block int) {
	header := c.headers.At(c.array.Headers+int64(block)*headerBytes, headerBytes)
	c.block, c.base = block, binary.LittleEndian.Uint64(header)
	c.width, c.offset = c.placeOf(header)
}

// placeOf returns the width of a block, and where its lanes are.
func (c *Cursor) placeOf(header []byte) (width int, offset int64) {
	place := binary.LittleEndian.Uint32(header[8:])
	return int(place & (1<<widthBits - 1)), c.array.Lanes + 8*int64(place>>widthBits)
}

// Bounds returns two numbers between which all the values of a lane lie, both included.
// Lane number n holds the values from 64n on.
func (c *Cursor) Bounds(lane int) (low, high uint64) {
	if lane/BlockLanes != c.block {
		c.load(lane / BlockLanes)
	}
	return c.base, c.greatest()
}

// greatest returns the most that a value of the current block can be.
func (c *Cursor) greatest() uint64 {
	high, carry := bits.Add64(c.base, 1<<uint(c.width)-1, 0)
	return high | -carry
}

// Lane returns a lane, which is valid until the next call, and the base to add to its values.
func (c *Cursor) Lane(lane int) (Lane, uint64) {
	if lane/BlockLanes != c.block {
		c.load(lane / BlockLanes)
	}
	if c.width == 0 {
		return nil, c.base
	}
	return c.lanes.At(c.offset+int64(lane%BlockLanes*8*c.width), 8*c.width), c.base
}

// Get returns value i.
func (c *Cursor) Get(i int) uint64 {
	lane, base := c.Lane(i / LaneValues)
	return base + lane.Get(i%LaneValues)
}

// Values sets out[i] to value i of a lane, at least for each bit i of the mask.
func (c *Cursor) Values(number int, mask uint64, out *Values) {
	lane, base := c.Lane(number)
	lane.Some(mask, base, out)
}

// searchBytes of headers are quicker to read at once than to bisect with a read for each step.
const searchBytes = 12 << 10

// Search returns the first index whose value is at least x, or else Len. The array must be sorted.
func (c *Cursor) Search(x uint64) int { return c.SearchBetween(x, 0, c.array.Len) }

// SearchBetween is Search for a result that is known to lie from one index to another, both included.
func (c *Cursor) SearchBetween(x uint64, from, to int) int {
	// A sorted block's base is its first value. Find the last block that starts below x.
	low, high := from/blockValues, (to+blockValues-1)/blockValues
	for low < high {
		if (high-low)*headerBytes <= searchBytes {
			c.headers.At(c.array.Headers+int64(low)*headerBytes, (high-low)*headerBytes)
		}
		middle := (low + high) / 2
		if base, _ := c.Bounds(middle * BlockLanes); base < x {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if low == 0 {
		return 0
	}
	if c.block != low-1 {
		c.load(low - 1)
	}
	first, end := (low-1)*blockValues, min(low*blockValues, c.array.Len)
	if x > c.greatest() {
		return end
	}
	// The highest few bits mostly settle it, so little of the block is read. Its padding counts as less.
	all := ^uint64(0)
	less := c.current().less(x-c.base, Masks{all, all, all, all})
	return first + less.Count() - (first + blockValues - end)
}
