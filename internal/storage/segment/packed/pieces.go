package packed

import "encoding/binary"

// This file has the inner loops of searches for a piece of a number.

// ScaledWithin returns at least the mask of the values for which value*scale - low is at most span. That arithmetic wraps.
func (v *Values) ScaledWithin(scale, low, span uint64) (mask uint64) {
	if hasVectors {
		return scaledWithin(v, scale, low, span)
	}
	for i := 0; i < len(v); i += 4 {
		four := v[i : i+4 : i+4]
		if min(four[0]*scale-low, four[1]*scale-low, four[2]*scale-low, four[3]*scale-low) <= span {
			mask |= 0b1111 << i
		}
	}
	return mask
}

// DigitBits is the width of a hexadecimal digit.
const DigitBits = 4

// FindRun returns the mask of the values that have a run of hexadecimal digits, starting at any digit.
// The lane may be of any width. run has a word for each bit of the digits, which is all ones or all zeros.
func (l Lane) FindRun(run []uint64) (found uint64) {
	places := (l.Width()-len(run))/DigitBits + 1
	if l.Width() < len(run) {
		return 0
	}
	if hasVectors {
		return findRun(&l[0], places, &run[0], len(run))
	}
	// Three digits nearly always rule out all 64 values, so the branch after them is well predicted.
	const sureBits = 3 * DigitBits
	for ; places > 0; places, l = places-1, l[8*DigitBits:] {
		var differ uint64
		for b := 0; b < len(run) && (b < sureBits || differ != ^uint64(0)); b += DigitBits {
			w, want, order := (*[8 * DigitBits]byte)(l[8*b:]), (*[DigitBits]uint64)(run[b:]), binary.LittleEndian
			differ |= (order.Uint64(w[:]) ^ want[0]) | (order.Uint64(w[8:]) ^ want[1]) | (order.Uint64(w[16:]) ^ want[2]) | (order.Uint64(w[24:]) ^ want[3])
		}
		found |= ^differ
	}
	return found
}
