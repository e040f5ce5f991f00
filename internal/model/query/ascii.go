package query

import (
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/shardlight/shardlight/internal/base/find"
)

// Most values are plain ASCII. This file tells so, eight bytes at a time.

const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

var asciiWord = func() (t [256]bool) {
	for c := range utf8.RuneSelf {
		t[c] = '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'z'
	}
	return t
}()

// Plain reports whether v is ASCII with no ESC, is not a JSON array, and has no written-out
// escape that a letter or a digit follows. The words of such a value are its runs of letters
// and digits, and text matches it by ASCII letter case and the edges of those runs alone.
func Plain(v string) bool {
	if isArray(v) {
		return false
	}
	at := 0
	for ; at+8 <= len(v); at += 8 {
		w := load64(v[at:])
		signs := (w ^ '%'*lowBits - lowBits) | (w ^ '#'*lowBits - lowBits) | (w ^ '\\'*lowBits - lowBits)
		if (notBare(w)|signs)&highBits != 0 && !arePlain(v, at, at+8) {
			return false
		}
	}
	return arePlain(v, at, len(v))
}

// arePlain reports whether v[from:to] is bare ASCII in which no escape starts that splits a word.
func arePlain(v string, from, to int) bool {
	for i := from; i < to; i++ {
		c := v[i]
		if c == escape || c >= utf8.RuneSelf || (c == '%' || c == '#' || c == '\\') && splitsWord(v[i:]) {
			return false
		}
	}
	return true
}

// splitsWord reports whether s starts with a written-out escape and then a letter or a digit, as %20to does.
func splitsWord(s string) bool {
	length := writtenEscapeLen(s)
	return length > 0 && length < len(s) && asciiWord[s[length]]
}

// notBare sets some byte's high bit if, and only if, w has an ESC or a byte above 127.
func notBare(w uint64) uint64 { return w | (w ^ escape*lowBits - lowBits) }

// isBareASCII reports whether s has no ESC and no byte above 127, so that only
// the case of its letters tells it from its folded form.
func isBareASCII(s string) bool { return find.BareASCII(asBytes(s)) == len(s) }

// IsASCII reports whether s has no byte above 127.
func IsASCII(s string) bool {
	var bits uint64
	for ; len(s) >= 8; s = s[8:] {
		bits |= load64(s)
	}
	for i := range len(s) {
		bits |= uint64(s[i])
	}
	return bits&highBits == 0
}

// load64 compiles to one little-endian load.
func load64(s string) uint64 {
	_ = s[7]
	return uint64(s[0]) | uint64(s[1])<<8 | uint64(s[2])<<16 | uint64(s[3])<<24 |
		uint64(s[4])<<32 | uint64(s[5])<<40 | uint64(s[6])<<48 | uint64(s[7])<<56
}

// asString returns b as a string, which is valid for as long as b is unchanged.
func asString(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// asBytes returns the bytes of s, which must not be changed.
func asBytes(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

func allIn(s, set string) bool {
	for i := range len(s) {
		if strings.IndexByte(set, s[i]) < 0 {
			return false
		}
	}
	return true
}
