package block

import (
	"encoding/binary"
	"math/bits"
)

// From this many planes up, moving 8 by 8 bytes at once beats a pass a plane.
const minTransposed = 4

// spread writes the varying bytes of values as planes, one after another.
func spread(planes []byte, values []uint64, varying uint8) {
	done := 0
	for wide := bits.OnesCount8(varying) >= minTransposed; wide && done+8 <= len(values); done += 8 {
		m := [8]uint64(values[done:])
		transpose(&m)
		for left, at := varying, done; left != 0; left, at = left&(left-1), at+len(values) {
			binary.LittleEndian.PutUint64(planes[at:], m[bits.TrailingZeros8(left)&7])
		}
	}
	for rest := values[done:]; varying != 0 && len(rest) > 0; varying &= varying - 1 {
		plane, shift := planes[done:][:len(rest)], 8*bits.TrailingZeros8(varying)&63
		for i, v := range rest {
			plane[i] = byte(v >> shift)
		}
		planes = planes[len(values):]
	}
}

// gather is the inverse of spread. fixed has the bytes that do not vary.
func gather(values []uint64, planes []byte, fixed uint64, varying uint8) {
	done := 0
	if bits.OnesCount8(varying) < minTransposed {
		gatherFew(values, planes, fixed, varying)
		return
	}
	for ; done+8 <= len(values); done += 8 {
		m := (*[8]uint64)(values[done:])
		*m = [8]uint64{}
		for left, at := varying, done; left != 0; left, at = left&(left-1), at+len(values) {
			m[bits.TrailingZeros8(left)&7] = binary.LittleEndian.Uint64(planes[at:])
		}
		transpose(m)
		for i := 0; i < len(m) && fixed != 0; i++ {
			m[i] |= fixed
		}
	}
	for ; done < len(values); done++ {
		v := fixed
		for left, at := varying, done; left != 0; left, at = left&(left-1), at+len(values) {
			v |= uint64(planes[at]) << (8 * bits.TrailingZeros8(left) & 63)
		}
		values[done] = v
	}
}

func gatherFew(values []uint64, planes []byte, fixed uint64, varying uint8) {
	for i := range values {
		values[i] = fixed
	}
	for ; varying != 0; varying &= varying - 1 {
		shift := 8 * bits.TrailingZeros8(varying) & 63
		for i, b := range planes[:len(values)] {
			values[i] |= uint64(b) << shift
		}
		planes = planes[len(values):]
	}
}

// transpose swaps byte j of m[i] with byte i of m[j].
func transpose(m *[8]uint64) {
	const halves, pairs, bytes = 0x00000000ffffffff, 0x0000ffff0000ffff, 0x00ff00ff00ff00ff
	a, e := exchange(m[0], m[4], 32, halves)
	b, f := exchange(m[1], m[5], 32, halves)
	c, g := exchange(m[2], m[6], 32, halves)
	d, h := exchange(m[3], m[7], 32, halves)
	a, c = exchange(a, c, 16, pairs)
	b, d = exchange(b, d, 16, pairs)
	e, g = exchange(e, g, 16, pairs)
	f, h = exchange(f, h, 16, pairs)
	m[0], m[1] = exchange(a, b, 8, bytes)
	m[2], m[3] = exchange(c, d, 8, bytes)
	m[4], m[5] = exchange(e, f, 8, bytes)
	m[6], m[7] = exchange(g, h, 8, bytes)
}

// exchange swaps the bits of y that are in mask with those of x that are shift higher.
func exchange(x, y uint64, shift uint, mask uint64) (uint64, uint64) {
	differ := (x>>shift ^ y) & mask
	return x ^ differ<<shift, y ^ differ
}
