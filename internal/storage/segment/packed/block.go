package packed

import (
	"encoding/binary"
	"math/bits"
)

// Masks has a bit for each value of a block, lane by lane.
type Masks [BlockLanes]uint64

// Count returns how many bits are set.
func (m *Masks) Count() int {
	return bits.OnesCount64(m[0]) + bits.OnesCount64(m[1]) + bits.OnesCount64(m[2]) + bits.OnesCount64(m[3])
}

// block is four lanes of one width, one after the other. Comparing them side by
// side keeps the processor busy, since each lane's steps depend on each other.
type block []byte

// slices returns word b of each lane.
func (k block) slices(b int) (w0, w1, w2, w3 uint64) {
	lane := len(k) / BlockLanes
	rest := k[8*b:]
	w3 = binary.LittleEndian.Uint64(rest[3*lane:])
	return binary.LittleEndian.Uint64(rest), binary.LittleEndian.Uint64(rest[lane:]), binary.LittleEndian.Uint64(rest[2*lane:]), w3
}

func (k block) width() int { return len(k) / (8 * BlockLanes) }

// equal returns those of the values in among that equal x, which must fit the width.
func (k block) equal(x uint64, among Masks) Masks {
	m0, m1, m2, m3 := among[0], among[1], among[2], among[3]
	for b := 0; b < k.width() && m0|m1|m2|m3 != 0; b++ {
		w0, w1, w2, w3 := k.slices(b)
		want := -(x >> (b & 63) & 1)
		m0, m1, m2, m3 = m0&^(w0^want), m1&^(w1^want), m2&^(w2^want), m3&^(w3^want)
	}
	return Masks{m0, m1, m2, m3}
}

// less returns those of the values in among that are less than x, which must fit the width.
// It starts with the highest bit, and stops once no value is still equal to x so far.
func (k block) less(x uint64, among Masks) (less Masks) {
	m0, m1, m2, m3 := among[0], among[1], among[2], among[3]
	for b := k.width() - 1; b >= 0 && m0|m1|m2|m3 != 0; b-- {
		w0, w1, w2, w3 := k.slices(b)
		one := -(x >> (b & 63) & 1)
		less[0] |= m0 &^ w0 & one
		less[1] |= m1 &^ w1 & one
		less[2] |= m2 &^ w2 & one
		less[3] |= m3 &^ w3 & one
		m0, m1, m2, m3 = m0&^(w0^one), m1&^(w1^one), m2&^(w2^one), m3&^(w3^one)
	}
	return less
}

// between returns those of the values in among with low <= value <= high. low must fit the width.
func (k block) between(low, high uint64, among Masks) Masks {
	if low == high {
		return k.equal(low, among)
	}
	if high < 1<<uint(k.width())-1 {
		among = k.less(high+1, among)
	}
	if low > 0 {
		below := k.less(low, among)
		for i := range among {
			among[i] &^= below[i]
		}
	}
	return among
}

// tally adds to counts[value] how many of the values in the masks are each value.
// It halves the masks by one bit after another, from bit b down, and drops the empty halves.
func (k block) tally(b int, m0, m1, m2, m3 uint64, counts []uint32) {
	for ; b >= 0; b-- {
		w0, w1, w2, w3 := k.slices(b)
		if m0&w0|m1&w1|m2&w2|m3&w3 != 0 {
			k.tally(b-1, m0&w0, m1&w1, m2&w2, m3&w3, counts[1<<(b&63):])
		}
		m0, m1, m2, m3 = m0&^w0, m1&^w1, m2&^w2, m3&^w3
		if m0|m1|m2|m3 == 0 {
			return
		}
	}
	counts[0] += uint32(bits.OnesCount64(m0) + bits.OnesCount64(m1) + bits.OnesCount64(m2) + bits.OnesCount64(m3))
}
