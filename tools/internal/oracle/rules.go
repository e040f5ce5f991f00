package oracle

import (
	"bytes"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Rules say what a filter means to a store. Each store is held to its own.
type Rules uint8

const (
	// Current is docs/queries.md.
	Current Rules = iota
	// FirstRelease knows no written-out escapes, and colour codes separate words.
	FirstRelease
	// VictoriaLogs looks for text in the message alone, in its letter case, and
	// "_" is part of a word. A named field must equal the text.
	VictoriaLogs
	// ClickHouse looks in the message alone, for the same words in a row with any
	// separators. All beyond ASCII is part of a word. A named field must equal the text.
	ClickHouse
)

func (r Rules) ofAPeer() bool { return r == VictoriaLogs || r == ClickHouse }

var colour = regexp.MustCompile("\x1b\\[[0-?]{0,64}[@-~]")

// shown is the value that an expression is tried on.
func (r Rules) shown(value string) string {
	if r != Current || strings.IndexByte(value, 0x1b) < 0 {
		return value
	}
	return colour.ReplaceAllString(value, "")
}

// fold does all of folding but the lower-casing of plain ASCII.
func (r Rules) fold(value string) string {
	if r == FirstRelease && strings.IndexByte(value, 0x1b) >= 0 {
		value = colour.ReplaceAllString(value, "\x1b")
	}
	value = r.shown(value)
	switch {
	case r.ofAPeer() || utf8.RuneCountInString(value) == len(value):
		return value
	case r == FirstRelease:
		return strings.Map(foldRune, value)
	}
	return strings.ReplaceAll(strings.Map(foldRune, norm.NFD.String(value)), "i\u0307", "i")
}

func foldRune(r rune) rune {
	if unicode.Is(unicode.Variation_Selector, r) && !unicode.Is(unicode.Mongolian, r) {
		return -1
	}
	return unicode.ToLower(unicode.ToUpper(r))
}

// foldAll is fold, with the ASCII in lower case too.
func (r Rules) foldAll(value string) []byte {
	folded := []byte(r.fold(value))
	for i, c := range folded {
		folded[i] = asciiLower[c]
	}
	return folded
}

// contains finds part in text: anywhere, or only between the edges of words.
func (r Rules) contains(text, part []byte, wholeWords bool) bool {
	for from := 0; from <= len(text); from++ {
		i := bytes.Index(text[from:], part)
		if i < 0 {
			break
		}
		from += i
		end := from + len(part)
		next, _ := utf8.DecodeRune(text[end:])
		if r == Current && unicode.IsMark(next) {
			continue
		}
		starts := !r.insideWord(text, from) || r == Current && followsEscape(text, from)
		if !wholeWords || starts && !r.insideWord(text, end) {
			return true
		}
	}
	return false
}

func (r Rules) insideWord(text []byte, at int) bool {
	before, size := utf8.DecodeLastRune(text[:at])
	after, _ := utf8.DecodeRune(text[at:])
	for r == Current && unicode.IsMark(before) {
		at -= size
		before, size = utf8.DecodeLastRune(text[:at])
	}
	return r.joins(before) && r.joins(after)
}

// joins says whether c makes one word with a neighbour that does too.
func (r Rules) joins(c rune) bool {
	switch {
	case c < utf8.RuneSelf:
		return asciiWord[c] != 0 || c == '_' && r == VictoriaLogs
	case r == VictoriaLogs:
		return unicode.IsLetter(c) || unicode.IsDigit(c)
	case r == Current && unicode.In(c, unicode.Hangul, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.Tibetan), r == Current && c == 'ー':
		return false
	}
	return unicode.In(c, unicode.Letter, unicode.Mark, unicode.Digit) &&
		!unicode.In(c, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai)
}

// escapeLength is that of the %xx, #ooo, \n, \t or \r with which folded text begins, or 0.
func escapeLength(text []byte) int {
	length, digits := 0, ""
	switch text[0] {
	case '%':
		length, digits = 3, "0123456789abcdef"
	case '#':
		length, digits = 4, "01234567"
	case '\\':
		length, digits = 2, "ntr"
	}
	if length == 0 || len(text) < length || len(bytes.TrimLeft(text[1:length], digits)) > 0 {
		return 0
	}
	return length
}

func followsEscape(text []byte, at int) bool {
	for length := 2; length <= min(at, 4); length++ {
		if escapeLength(text[at-length:]) == length {
			return true
		}
	}
	return false
}

// spacedTokens rewrites text as its ClickHouse tokens, each between two spaces.
func spacedTokens(dst, text []byte) []byte {
	dst = append(dst, ' ')
	for _, c := range text {
		if asciiWord[c] != 0 || c >= utf8.RuneSelf {
			dst = append(dst, c)
		} else if dst[len(dst)-1] != ' ' {
			dst = append(dst, ' ')
		}
	}
	if dst[len(dst)-1] != ' ' {
		dst = append(dst, ' ')
	}
	return dst
}
