package packed

import (
	"math/bits"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// vectorBits is the widest lane that the vector instructions take at once.
const vectorBits = 16

// Lanes is lanes of one width that start Stride bytes apart. Its methods take a mask for each, and narrow those.
type Lanes struct {
	Data          []byte
	Width, Stride int
}

// At returns lane i.
func (l Lanes) At(i int) Lane { return l.Data[i*l.Stride:][:8*l.Width] }

// first returns the first byte, and panics unless there are so many lanes. The vector code checks no bounds itself.
func (l Lanes) first(lanes int) *byte {
	_ = l.Data[(lanes-1)*l.Stride+8*l.Width-1]
	return &l.Data[0]
}

func (l Lanes) suitVectors() bool { return hasVectors && uint(l.Width-1) < vectorBits }

// KeepEqual keeps the values that equal x, which must fit the width.
func (l Lanes) KeepEqual(x uint64, masks []uint64) {
	if !hasVectors {
		for i, mask := range masks {
			if mask != 0 {
				masks[i] = l.At(i).Equal(x, mask)
			}
		}
		return
	}
	for bit := 0; bit < l.Width; bit += vectorBits {
		part := Lanes{l.Data[8*bit:], min(vectorBits, l.Width-bit), l.Stride}
		keepBetween(part.first(len(masks)), part.Width, part.Stride, &masks[0], len(masks), int(uint16(x>>bit)), 0)
	}
}

// KeepBetween keeps the values with low <= value <= high. low must fit the width.
func (l Lanes) KeepBetween(low, high uint64, masks []uint64) {
	greatest := rowset.Below(l.Width)
	high = min(high, greatest)
	switch {
	case low == high:
		l.KeepEqual(low, masks)
	case l.suitVectors():
		keepBetween(l.first(len(masks)), l.Width, l.Stride, &masks[0], len(masks), int(low), int(high-low))
	case hasVectors:
		l.keepBetweenWide(low, high, masks)
	default:
		l.keepBetweenPlainly(low, high, masks)
	}
}

// keepBetweenWide goes by the highest bits, which settle all but the values near the two ends.
func (l Lanes) keepBetweenWide(low, high uint64, masks []uint64) {
	shift := l.Width - vectorBits
	var room [64]uint64
	for first := 0; first < len(masks); first += len(room) {
		some := masks[first:min(first+len(room), len(masks))]
		whole, inside := Lanes{l.Data[first*l.Stride:], l.Width, l.Stride}, rowset.Set(room[:len(some)])
		top := Lanes{whole.Data[8*shift:], vectorBits, l.Stride}
		top.KeepBetween(low>>shift, high>>shift, some)
		// The range has all the values whose highest bits lie from least up to end.
		least, end := low>>shift+min(low&rowset.Below(shift), 1), high>>shift+1-min(^high&rowset.Below(shift), 1)
		if least >= end {
			whole.keepBetweenPlainly(low, high, some)
			continue
		}
		copy(inside, some)
		top.KeepBetween(least, end-1, inside)
		rowset.Set(some).AndNot(inside)
		whole.keepBetweenPlainly(low, high, some)
		rowset.Set(some).Or(inside)
	}
}

func (l Lanes) keepBetweenPlainly(low, high uint64, masks []uint64) {
	for i, mask := range masks {
		if mask != 0 && high < rowset.Below(l.Width) {
			mask &= l.At(i).Less(high + 1)
		}
		if mask != 0 && low > 0 {
			mask &^= l.At(i).Less(low)
		}
		masks[i] = mask
	}
}

// The vector code looks values up in a page of a set at a time. Past maxPages it is quicker to take each value by itself.
const pageBits, pageWords, maxPages = 1024, pageBits / 64, 32

// Padded returns the set, or a copy of it, in the form that is quickest for KeepIn.
func Padded(set rowset.Set) rowset.Set {
	if !hasVectors || len(set)%pageWords == 0 {
		return set
	}
	padded := make(rowset.Set, (len(set)/pageWords+1)*pageWords)
	copy(padded, set)
	return padded
}

// KeepIn keeps the values that are in the set once base is added. The set must have room for all those in the masks.
func (l Lanes) KeepIn(set rowset.Set, base uint64, masks []uint64) {
	if l.suitVectors() {
		offset, rest := int(base%pageBits), set[base/pageBits*pageWords:]
		reached := (offset+1<<l.Width-1)/pageBits + 1
		pages := min(reached, len(rest)/pageWords)
		if pages <= maxPages && (pages == reached || len(set)%pageWords == 0) {
			keepIn(l.first(len(masks)), l.Width, l.Stride, &masks[0], len(masks), offset, &rest[0], pages)
			return
		}
	}
	if rowset.Set(masks).Empty() {
		return
	}
	var values Values
	for i, mask := range masks {
		if mask != 0 {
			l.At(i).Some(mask, base, &values)
			masks[i] = lookUp(set, &values, mask)
		}
	}
}

// lookUp returns the mask of those values in the mask that are in the set.
func lookUp(set rowset.Set, values *Values, mask uint64) (found uint64) {
	has := func(i int) uint64 { return set[values[i&63]>>6] >> (values[i&63] & 63) & 1 }
	if mask == ^uint64(0) {
		for i := LaneValues - 4; i >= 0; i -= 4 {
			found = found<<4 | has(i+3)<<3 | has(i+2)<<2 | has(i+1)<<1 | has(i)
		}
		return found
	}
	for ; mask != 0; mask &= mask - 1 {
		i := bits.TrailingZeros64(mask) & 63
		found |= has(i) << i
	}
	return found
}
