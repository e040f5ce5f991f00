package query

import (
	"unicode"
	"unicode/utf8"
)

// A character is a code point with the marks that follow it. A word is a run of
// letters and digits, except that in some scripts each character is a word.
// The functions in this file take folded text, or text that showsItsASCII.
//
// Stored indexes are built from these rules, so changing them changes their format.

type class uint8

const (
	separator class = iota
	joining         // part of a run
	single          // a word by itself
	mark            // part of the character before it
)

// unspaced has Hangul, the scripts that are written without spaces, and the
// letters that those share, such as the long vowel sign ー.
var unspaced = []*unicode.RangeTable{
	unicode.Han, unicode.Hangul, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer,
	unicode.Myanmar, unicode.Tibetan, unicode.Bopomofo, unicode.Yi, unicode.Tai_Le, unicode.New_Tai_Lue, unicode.Tai_Tham,
	unicode.Tai_Viet, unicode.Ahom, unicode.Balinese, unicode.Javanese, unicode.Buginese, unicode.Tangut, unicode.Nushu,
	{R16: []unicode.Range16{
		{Lo: 0x3006, Hi: 0x3006, Stride: 1}, {Lo: 0x3031, Hi: 0x3035, Stride: 1}, {Lo: 0x303c, Hi: 0x303c, Stride: 1},
		{Lo: 0x30fc, Hi: 0x30fc, Stride: 1}, {Lo: 0xff70, Hi: 0xff70, Stride: 1}, {Lo: 0xff9e, Hi: 0xff9f, Stride: 1},
	}},
}

func classOf(r rune) class {
	if int(r) < len(smallClasses) {
		return smallClasses[r]
	}
	if r < tabledRunes {
		return factsOf(r).class
	}
	return lookUpClass(r)
}

// smallClasses has the class of each code point of one or two bytes.
var smallClasses = func() (t [0x800]class) {
	for r := range t {
		t[r] = lookUpClass(rune(r))
	}
	return t
}()

func lookUpClass(r rune) class {
	// A decomposed Hangul syllable is its first consonant, with the rest as marks.
	endsSyllable := 0x1160 <= r && r <= 0x11ff || 0xd7b0 <= r && r <= 0xd7ff
	switch {
	case endsSyllable || unicode.IsMark(r):
		return mark
	case unicode.In(r, unspaced...):
		return single
	case unicode.IsLetter(r) || unicode.IsDigit(r):
		return joining
	}
	return separator
}

// nextCharacter returns the class of the character at s[at], and where it ends.
func nextCharacter(s string, at int) (c class, end int) {
	r, size := utf8.DecodeRuneInString(s[at:])
	c, end = classOf(r), at+size
	for end < len(s) && s[end] >= utf8.RuneSelf {
		r, size = utf8.DecodeRuneInString(s[end:])
		if classOf(r) != mark {
			break
		}
		end += size
	}
	return c, end
}

// nextWord returns the bounds of the first word in s[from:], or len(s) twice if
// there is none. from must be 0 or the end of a word.
func nextWord(s string, from int) (start, end int) {
	for start = from; start < len(s); start = end {
		if s[start] < utf8.RuneSelf {
			if asciiWord[s[start]] {
				return start, endOfRun(s, start+1)
			}
			end = start + 1
			continue
		}
		var c class
		c, end = nextCharacter(s, start)
		switch c {
		case single:
			return start, end
		case joining:
			return start, endOfRun(s, end)
		}
	}
	return len(s), len(s)
}

func endOfRun(s string, at int) int {
	for at < len(s) {
		if asciiWord[s[at]] {
			at++
			continue
		}
		r, size := utf8.DecodeRuneInString(s[at:])
		if c := classOf(r); c != joining && c != mark {
			break
		}
		at += size
	}
	return at
}

// isCharacterEdge reports whether offset at lies between two characters of s.
func isCharacterEdge(s string, at int) bool {
	if at == 0 || at == len(s) || s[at] < utf8.RuneSelf {
		return true
	}
	for back := 1; back < utf8.UTFMax && back <= at; back++ {
		_, size := utf8.DecodeRuneInString(s[at-back:])
		if size > back {
			return false
		}
	}
	r, _ := utf8.DecodeRuneInString(s[at:])
	return classOf(r) != mark
}

// isWordEdge reports whether a character's edge is not inside a word.
func isWordEdge(s string, at int) bool {
	after, _ := utf8.DecodeRuneInString(s[at:])
	if classOf(after) != joining {
		return true
	}
	for at > 0 {
		before, size := utf8.DecodeLastRuneInString(s[:at])
		if c := classOf(before); c != mark {
			return c != joining
		}
		at -= size
	}
	return true
}

// isWordStart reports whether a word may start at a character's edge.
func isWordStart(s string, at int) bool {
	if isWordEdge(s, at) {
		return true
	}
	for length := 2; length <= min(at, maxWrittenEscape); length++ {
		if writtenEscapeLen(s[at-length:]) == length {
			return true
		}
	}
	return false
}

const maxWrittenEscape = len("#012")

// writtenEscapeLen returns the length of the %XX, #ooo, \n, \t or \r at the
// start of s, in either letter case, or 0 if there is none.
func writtenEscapeLen(s string) int {
	switch {
	case len(s) >= 3 && s[0] == '%' && allIn(s[1:3], "0123456789abcdefABCDEF"):
		return 3
	case len(s) >= 4 && s[0] == '#' && allIn(s[1:4], "01234567"):
		return 4
	case len(s) >= 2 && s[0] == '\\' && allIn(s[1:2], "ntrNTR"):
		return 2
	}
	return 0
}

// IsSeparator reports whether a character that starts with r divides words.
func IsSeparator(r rune) bool { return classOf(r) == separator }

// IsMark reports whether r is part of the character before it.
func IsMark(r rune) bool { return classOf(r) == mark }
