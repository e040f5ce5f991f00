// Package packed stores integers bit-sliced, so that they are compared 64 at a
// time without being unpacked.
//
// A lane holds 64 values of one width, as one little-endian word for each bit.
// Bit i of word b is bit b of value i. With the values 5, 2 and 7:
//
//	word 0   ...101
//	word 1   ...110
//	word 2   ...101
//
// The values equal to 5 are then word0 & ^word1 & word2.
package packed

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// LaneValues is how many values a lane holds.
const LaneValues = 64

// Values are the contents of one lane.
type Values [LaneValues]uint64

// Lane is 64 values of len/8 bits each. An empty lane is 64 zeros.
type Lane []byte

// Width returns the number of bits in each value.
func (l Lane) Width() int { return len(l) / 8 }

// Get returns value i.
func (l Lane) Get(i int) uint64 {
	if hasVectors && l.Width() > 0 {
		return getValue(&l[0], l.Width(), i)
	}
	var x uint64
	for b := 0; len(l) >= 8; b, l = b+1, l[8:] {
		x |= binary.LittleEndian.Uint64(l) >> (i & 63) & 1 << (b & 63)
	}
	return x
}

// Equal returns those of the values in the mask among that equal x, which must fit the lane.
func (l Lane) Equal(x, among uint64) uint64 {
	// Twelve bits nearly always rule out all 64 values, so the branch is well predicted.
	const bitsAtOnce = 12
	for len(l) >= 8*bitsAtOnce && among != 0 {
		words := (*[8 * bitsAtOnce]byte)(l)
		for b := 0; b < bitsAtOnce; b += 4 {
			among &^= (binary.LittleEndian.Uint64(words[8*b:]) ^ -(x & 1)) |
				(binary.LittleEndian.Uint64(words[8*b+8:]) ^ -(x >> 1 & 1)) |
				(binary.LittleEndian.Uint64(words[8*b+16:]) ^ -(x >> 2 & 1)) |
				(binary.LittleEndian.Uint64(words[8*b+24:]) ^ -(x >> 3 & 1))
			x >>= 4
		}
		l = l[8*bitsAtOnce:]
	}
	if among == 0 {
		return 0
	}
	for ; len(l) >= 8; l = l[8:] {
		among &^= binary.LittleEndian.Uint64(l) ^ -(x & 1)
		x >>= 1
	}
	return among
}

// Less returns the mask of the values that are less than x.
func (l Lane) Less(x uint64) uint64 {
	if bits.Len64(x) > l.Width() {
		return ^uint64(0)
	}
	var less uint64
	for ; len(l) >= 8; l = l[8:] {
		zeros := ^binary.LittleEndian.Uint64(l)
		less = zeros&less | -(x&1)&(zeros|less)
		x >>= 1
	}
	return less
}

// fewValues is how many values of a lane are quicker to take one by one than by unpacking it.
func fewValues() int {
	if hasVectors {
		return 6
	}
	return 2
}

// Some sets out[i] to base plus value i, at least for each bit i of the mask.
func (l Lane) Some(mask, base uint64, out *Values) {
	if bits.OnesCount64(mask) > fewValues() {
		l.Unpack(base, out)
		return
	}
	for ; mask != 0; mask &= mask - 1 {
		i := bits.TrailingZeros64(mask)
		out[i&63] = base + l.Get(i)
	}
}

// Unpack sets out to base plus each value.
func (l Lane) Unpack(base uint64, out *Values) {
	switch {
	case l.Width() == 0:
		for i := range out {
			out[i] = base
		}
	case hasVectors:
		unpackWide(&l[0], l.Width(), base, out)
	default:
		l.unpackByTransposing(base, out)
	}
}

func (l Lane) unpackByTransposing(base uint64, out *Values) {
	side := squareSide(l.Width())
	var m Values
	for b := range l.Width() {
		m[b&63] = binary.LittleEndian.Uint64(l[8*b:])
	}
	transpose(&m, side)
	mask := uint64(1)<<uint(side) - 1
	for j := range side {
		word := m[j&63]
		for i := j; i < LaneValues; i += side {
			out[i&63] = base + word&mask
			word >>= side & 63
		}
	}
}

// AppendLane appends a lane of up to 64 values, each less base, and pads it with zeros.
func AppendLane(dst []byte, values []uint64, base uint64, width int) []byte {
	if width == 0 {
		return dst
	}
	if hasAVX512 && len(values) == LaneValues {
		dst = slices.Grow(dst, 8*((width+7)&^7))
		packLane(&values[0], base, width, &dst[:len(dst)+1][len(dst)])
		return dst[:len(dst)+8*width]
	}
	side := squareSide(width)
	var m Values
	for i, x := range values {
		m[i&(side-1)&63] |= (x - base) << (i &^ (side - 1) & 63)
	}
	transpose(&m, side)
	for _, word := range m[:width] {
		dst = binary.LittleEndian.AppendUint64(dst, word)
	}
	return dst
}

// squareSide returns the least power of two that is at least width.
func squareSide(width int) int { return 1 << bits.Len(uint(max(width, 1)-1)) }

// swapMasks[k] has the lower 2^k bits of every 2^(k+1).
var swapMasks = [...]uint64{
	0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f,
	0x00ff00ff00ff00ff, 0x0000ffff0000ffff, 0x00000000ffffffff,
}

// transpose treats the first side words as 64/side squares of bits that stand
// next to each other, and flips each about its diagonal.
func transpose(m *Values, side int) {
	for level, mask := range swapMasks[:bits.TrailingZeros(uint(side))] {
		step := 1 << (level & 7)
		for k := 0; k < side; k = (k + step + 1) &^ step {
			low, high := &m[k&63], &m[(k+step)&63]
			differ := (*low>>(step&63) ^ *high) & mask
			*high ^= differ
			*low ^= differ << (step & 63)
		}
	}
}
