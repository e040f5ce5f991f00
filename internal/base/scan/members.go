package scan

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Specials has a bit for each byte of a JSON text that a string cannot hold as it is.
// Finding them all at once is quicker than looking for each string's end in turn,
// since no search then waits for the one before. The zero value is ready to use.
type Specials struct{ bits []byte }

// windowBits is how many marks one load is sure to give.
const windowBits = 56

// MaxPlainName is the longest name that AppendPlainMembers reads.
const MaxPlainName = 64

// Find marks a text.
func (m *Specials) Find(text string) {
	size := len(text)/8 + 1
	m.bits = slices.Grow(m.bits[:0], size+8)[:size+8]
	binary.LittleEndian.PutUint64(m.bits[size-1:], 0)
	m.bits[size+7] = 0
	markSpecials(m.bits, text)
}

// markByWords is markSpecials in plain Go.
func markByWords(marks []byte, text string) {
	const ones, highs, lows = 0x0101010101010101, 0x8080808080808080, 0x7f7f7f7f7f7f7f7f
	for at := 0; at < len(text); at += 8 {
		eight := [8]byte{'x', 'x', 'x', 'x', 'x', 'x', 'x', 'x'}
		copy(eight[:], text[at:])
		w := binary.LittleEndian.Uint64(eight[:])
		plain := ((w^ones*2)&lows + ones*(0x80-0x21)) & ((w^ones*'\\')&lows + lows)
		marks[at/8] = byte(^(plain | w) & highs >> 7 * 0x0102040810204080 >> 56)
	}
}

// window returns the marks from an offset on, the first one lowest.
func (m *Specials) window(at int) uint64 {
	return binary.LittleEndian.Uint64(m.bits[at>>3:]) >> (at & 7)
}

// AppendPlainMembers reads members for as long as they are written "name":"value", with
// no space and no escape, until dst has limit. Nearly every member of a log line is written so.
// marks must be those of j's text. It reports whether it stopped after a value, and not before a name.
func AppendPlainMembers[M ~struct{ Name, Value string }](dst []M, limit int, j *JSON, marks *Specials) (_ []M, afterValue bool) {
	s, at := j.text, j.at
	for len(dst) < limit && at < len(s) && s[at] == '"' {
		w := marks.window(at)
		w &= w - 1
		middle := at + bits.TrailingZeros64(w)
		if w == 0 || middle+3 > len(s) || s[middle:middle+3] != `":"` {
			break
		}
		w &= w - 1
		w &= w - 1
		end := at + bits.TrailingZeros64(w)
		for from := middle + 3; w == 0 && from < len(s); from += windowBits {
			w = marks.window(from)
			end = from + bits.TrailingZeros64(w)
		}
		if w == 0 || s[end] != '"' {
			break
		}
		dst = append(dst, M{s[at+1 : middle], s[middle+3 : end]})
		if end+1 == len(s) || s[end+1] != ',' {
			j.at = end + 1
			return dst, true
		}
		at = end + 2
	}
	j.at = at
	return dst, false
}
