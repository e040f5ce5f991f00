package packed

import (
	"encoding/binary"
	"math/bits"
)

// This file has the inner loops of searches for a piece of a number.

// Reciprocal is the first 96 bits of the binary fraction 1/m. It finds remainders without dividing.
type Reciprocal struct{ first64, next32 uint64 }

// ReciprocalOf returns the reciprocal of m, which must be above 1.
func ReciprocalOf(m uint64) Reciprocal {
	first, rest := bits.Div64(1, 0, m)
	next, _ := bits.Div64(rest, 0, m)
	return Reciprocal{first, next >> 32}
}

// FractionError is well above what Fraction can be short by.
const FractionError = 1 << 34

// Fraction returns (x mod m) / m, times 2^64. It may be a little short, and then wraps around at 0.
func (r Reciprocal) Fraction(x uint64) uint64 { return x*r.first64 + x>>32*r.next32 }

// Fractions asks that a number's Fraction lie from Low to Low+Span, which may wrap, for one of some reciprocals.
type Fractions struct {
	Reciprocals []Reciprocal
	Low, Span   uint64
}

// KeepFractions keeps the values that pass once base is added. There must be at least one reciprocal.
func (l Lanes) KeepFractions(f *Fractions, base uint64, masks []uint64) {
	if hasAVX512 && l.Width > 0 {
		_ = f.Reciprocals[0]
		keepFractions(l.first(len(masks)), l.Width, l.Stride, &masks[0], len(masks), base, f)
		return
	}
	l.narrowRoughly(f, base, masks)
	var values Values
	for i, mask := range masks {
		if mask != 0 {
			l.At(i).Unpack(base, &values)
			masks[i] &= f.passing(&values)
		}
	}
}

// roughReciprocal gives about the first 16 bits of a Fraction, less some bound, by arithmetic of 16 bits. Each number stands twice, to be loaded as 32.
type roughReciprocal struct {
	// start is the result for a value of 0.
	start [2]uint16
	// factors has, for each 16 bits of a value, the first and second 16 of the fraction that their lowest brings.
	factors [4][2][2]uint16
}

// narrowRoughly keeps at least the values that KeepFractions does. AVX2 takes four times as many numbers of 16 bits as of 64, and can multiply them.
func (l Lanes) narrowRoughly(f *Fractions, base uint64, masks []uint64) {
	// A rough fraction is short by under 1 for the base and 2 for each 16 bits. Past maxSpan, most lanes would keep a value.
	const slack, maxSpan = 12, 1 << 53
	if !hasVectors || l.Width == 0 || l.Width == 64 || base >= 1<<63 || f.Span > maxSpan {
		return
	}
	twice := func(x uint64) [2]uint16 { return [2]uint16{uint16(x), uint16(x)} }
	rough := make([]roughReciprocal, 0, 20)
	for _, r := range f.Reciprocals {
		next := roughReciprocal{start: twice((r.Fraction(base)-f.Low)>>48 + slack)}
		for i := range next.factors {
			factor := r.Fraction(1 << (16 * i))
			next.factors[i] = [2][2]uint16{twice(factor >> 48), twice(factor >> 32)}
		}
		rough = append(rough, next)
	}
	_ = rough[0]
	keepRoughly(l.first(len(masks)), l.Width, l.Stride, &masks[0], len(masks), rough, int(f.Span>>48)+slack+2)
}

func (f *Fractions) passing(values *Values) (passed uint64) {
	if hasVectors {
		_ = f.Reciprocals[0]
		return passingFractions(f, values)
	}
	low, span := f.Low, f.Span
	for _, r := range f.Reciprocals {
		for i, x := range values {
			if r.Fraction(x)-low <= span {
				passed |= 1 << i
			}
		}
	}
	return passed
}

// DigitBits is the width of a hexadecimal digit.
const DigitBits = 4

// Digit is a lane of 64 equal hexadecimal digits.
type Digit [DigitBits]uint64

// DigitOf returns the Digit with a value below 16.
func DigitOf(value uint64) Digit {
	return Digit{-(value & 1), -(value >> 1 & 1), -(value >> 2 & 1), -(value >> 3 & 1)}
}

// IDs is lanes of hexadecimal IDs, whose first digits are in Head and whose others, if any, are in Tail. Those may be of any width.
type IDs struct{ Head, Tail Lanes }

// check panics unless there are so many lanes.
func (ids *IDs) check(lanes int) {
	ids.Head.first(lanes)
	if ids.Tail.Width > 0 {
		ids.Tail.first(lanes)
	}
}

// KeepWith keeps the IDs in which some digits start at a place with from <= place < to. They must have room at each.
func (ids *IDs) KeepWith(digits []Digit, from, to int, masks []uint64) {
	if from < 0 || from >= to || DigitBits*(to-1+len(digits)) > ids.Head.Width+ids.Tail.Width {
		panic("packed: the digits do not fit the IDs")
	}
	if hasVectors {
		ids.check(len(masks))
		keepWithDigits(ids, &digits[0], len(digits), from, to, &masks[0], len(masks))
		return
	}
	for i, mask := range masks {
		if mask != 0 {
			masks[i] &= withDigits(ids.Head.At(i), ids.Tail.At(i), digits, from, to)
		}
	}
}

func withDigits(head, tail Lane, digits []Digit, from, to int) (found uint64) {
	// Three digits nearly always rule out all 64 values, so the branch after them is well predicted.
	const sureDigits, digitBytes = 3, 8 * DigitBits
	for place := from; place < to; place++ {
		var differ uint64
		for k := 0; k < len(digits) && (k < sureDigits || differ != ^uint64(0)); k++ {
			part, at := head, digitBytes*(place+k)
			if at >= len(head) {
				part, at = tail, at-len(head)
			}
			w, want, order := (*[digitBytes]byte)(part[at:]), &digits[k], binary.LittleEndian
			differ |= (order.Uint64(w[:]) ^ want[0]) | (order.Uint64(w[8:]) ^ want[1]) | (order.Uint64(w[16:]) ^ want[2]) | (order.Uint64(w[24:]) ^ want[3])
		}
		found |= ^differ
	}
	return found
}
