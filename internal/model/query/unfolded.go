package query

import (
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/base/find"
)

// ASCII text can be sought in nearly any value as it is stored. Folding turns é into an e and a mark, but
// a match never ends before a mark, so that e is part of none. And it leaves each character in its class.
// The few code points of which either is untrue are said to hide ASCII, and so is a terminal escape.

func hidesASCII(r rune) bool {
	switch r {
	case 'İ', 'ı', 'ſ', '\u212a', '\u037e', '\u1fef': // The last three look like K, ; and `.
		return true
	case dotAbove, '\u0345': // One vanishes after an i, and the other becomes a letter.
		return true
	}
	return isVariationSelector(r)
}

// mayStartHiding has the first bytes of those code points.
var mayStartHiding = [256]bool{0xc4: true, 0xc5: true, 0xcc: true, 0xcd: true, 0xe1: true, 0xe2: true, 0xef: true, 0xf3: true}

// showsItsASCII reports whether ASCII text matches v just where it matches Fold(v).
func showsItsASCII(v string) bool {
	for at := 0; ; {
		at += find.BareASCII(asBytes(v[at:]))
		if at == len(v) {
			return true
		}
		// Scripts with spaces have short stretches of ASCII, which are not worth a call.
		for end := min(at+16, len(v)); at < end; at++ {
			c := v[at]
			if c == escape {
				return false
			}
			if c < utf8.RuneSelf {
				continue
			}
			end = min(at+16, len(v))
			if mayStartHiding[c] {
				if r, _ := utf8.DecodeRuneInString(v[at:]); hidesASCII(r) {
					return false
				}
			}
		}
	}
}
