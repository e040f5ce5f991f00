package query

import (
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A word is a run of letters, marks and digits, except that each Han,
// Hiragana, Katakana or Thai character is a word by itself. Everything else
// separates words: punctuation, "_", invalid UTF-8, and the whole of a
// terminal escape such as ESC[31m.
//
// Stored indexes are built from these functions, so changing what they return
// changes the segment format.

const (
	escape = 0x1b
	// maxEscapeParameters, in bytes, bounds the look back from each match.
	maxEscapeParameters = 64
)

type class uint8

const (
	separator class = iota
	joining         // part of a run
	single          // a word by itself
)

var asciiWord = func() (t [256]bool) {
	for c := range utf8.RuneSelf {
		t[c] = unicode.IsLetter(rune(c)) || unicode.IsDigit(rune(c))
	}
	return t
}()

func classOf(r rune) class {
	const firstThai = 0x0e00 // the lowest of the four scripts
	switch {
	case r < utf8.RuneSelf:
		if asciiWord[r] {
			return joining
		}
	case r >= firstThai && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai):
		return single
	case unicode.IsLetter(r) || unicode.IsMark(r) || unicode.IsDigit(r):
		return joining
	}
	return separator
}

// EscapeLen returns the length of the terminal escape (ESC, "[", parameters
// and a final character) at the start of s, or 0 if there is none.
func EscapeLen(s string) int {
	if len(s) < 3 || s[0] != escape || s[1] != '[' {
		return 0
	}
	i := 2
	for i < min(len(s), 2+maxEscapeParameters) && isEscapeParameter(s[i]) {
		i++
	}
	if i < len(s) && '@' <= s[i] && s[i] <= '~' {
		return i + 1
	}
	return 0
}

func isEscapeParameter(c byte) bool { return '0' <= c && c <= '?' }

// NextWord returns the bounds of the first word in s[from:], or len(s) twice
// if there is none. from must be 0 or the end of a word.
func NextWord(s string, from int) (start, end int) {
	for i := from; i < len(s); {
		switch c := s[i]; {
		case asciiWord[c]:
			return i, endOfRun(s, i+1)
		case c == escape:
			i += max(1, EscapeLen(s[i:]))
		case c < utf8.RuneSelf:
			i++
		default:
			r, size := utf8.DecodeRuneInString(s[i:])
			switch classOf(r) {
			case single:
				return i, i + size
			case joining:
				return i, endOfRun(s, i+size)
			}
			i += size
		}
	}
	return len(s), len(s)
}

func endOfRun(s string, i int) int {
	for i < len(s) {
		if asciiWord[s[i]] {
			i++
			continue
		}
		if s[i] < utf8.RuneSelf {
			break
		}
		r, size := utf8.DecodeRuneInString(s[i:])
		if classOf(r) != joining {
			break
		}
		i += size
	}
	return i
}

// Words yields the words of s as they are spelled. Split first, then fold.
func Words(s string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for start, end := NextWord(s, 0); start < end; start, end = NextWord(s, end) {
			if !yield(s[start:end]) {
				return
			}
		}
	}
}

// isBoundary reports whether offset i of s, which starts a character, lies
// neither inside a word nor inside an escape.
func isBoundary(s string, i int) bool {
	if i == 0 || i == len(s) {
		return true
	}
	if start, end := escapeBefore(s, i); start < end {
		return i == end
	}
	before, _ := utf8.DecodeLastRuneInString(s[:i])
	after, _ := utf8.DecodeRuneInString(s[i:])
	return classOf(before) != joining || classOf(after) != joining
}

// escapeBefore returns the bounds of the escape that holds s[i-1], if any.
func escapeBefore(s string, i int) (start, end int) {
	start = i - 1
	if s[start] != escape {
		// s[i-1] may be the final character, a parameter or the bracket.
		for start--; start >= max(0, i-1-maxEscapeParameters) && isEscapeParameter(s[start]); {
			start--
		}
		if start > 0 && s[start] == '[' {
			start--
		}
		if start < 0 || s[start] != escape {
			return 0, 0
		}
	}
	if end = start + EscapeLen(s[start:]); end < i {
		return 0, 0
	}
	return start, end
}

// foldRune returns one fixed member of r's set under Unicode simple folding:
// for ASCII letters, the lower case.
func foldRune(r rune) rune {
	least := r
	for f := unicode.SimpleFold(r); f != r; f = unicode.SimpleFold(f) {
		least = min(least, f)
	}
	if least < utf8.RuneSelf {
		return rune(asciiLower[least])
	}
	return least
}

var asciiLower = func() (t [256]byte) {
	for c := range t {
		t[c] = byte(c)
		if 'A' <= c && c <= 'Z' {
			t[c] += 'a' - 'A'
		}
	}
	return t
}()

// AppendFold appends s with letter case folded away. Invalid UTF-8 is copied.
// The result is never longer than s.
func AppendFold(dst []byte, s string) []byte {
	for i := 0; i < len(s); {
		if c := s[i]; c < utf8.RuneSelf {
			dst = append(dst, asciiLower[c])
			i++
			continue
		}
		r, size := utf8.DecodeRuneInString(s[i:])
		if size == 1 {
			dst = append(dst, s[i])
		} else {
			dst = utf8.AppendRune(dst, foldRune(r))
		}
		i += size
	}
	return dst
}

// Fold is AppendFold for strings.
func Fold(s string) string {
	if IsASCII(s) {
		return strings.ToLower(s)
	}
	return string(AppendFold(nil, s))
}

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

const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

// load64 compiles to one little-endian load.
func load64(s string) uint64 {
	_ = s[7]
	return uint64(s[0]) | uint64(s[1])<<8 | uint64(s[2])<<16 | uint64(s[3])<<24 |
		uint64(s[4])<<32 | uint64(s[5])<<40 | uint64(s[6])<<48 | uint64(s[7])<<56
}
