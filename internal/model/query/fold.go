package query

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/shardlight/shardlight/internal/base/find"
)

// Text is compared in its folded form, and words are found in that form too.
// Stored indexes are built from it, so changing it changes their format.

const (
	escape = 0x1b
	// maxEscapeParameters is the most bytes between a terminal escape's "[" and its last character.
	maxEscapeParameters = 64
	dotAbove            = '\u0307'
)

// EscapeLen returns the length of the terminal escape (ESC, "[", parameters
// and a final character) at the start of s, or 0 if there is none.
func EscapeLen(s string) int {
	if len(s) < 3 || s[0] != escape || s[1] != '[' {
		return 0
	}
	i := 2
	for i < min(len(s), 2+maxEscapeParameters) && '0' <= s[i] && s[i] <= '?' {
		i++
	}
	if i < len(s) && '@' <= s[i] && s[i] <= '~' {
		return i + 1
	}
	return 0
}

// Shown returns s without its terminal escapes.
func Shown(s string) string {
	at := strings.IndexByte(s, escape)
	if at < 0 {
		return s
	}
	out := make([]byte, 0, len(s))
	for ; at >= 0; at = strings.IndexByte(s, escape) {
		length := EscapeLen(s[at:])
		if length == 0 {
			at++
		}
		out = append(out, s[:at]...)
		s = s[at+length:]
	}
	return asString(append(out, s...))
}

// Fold returns s as text is compared: without terminal escapes or variation
// selectors, canonically decomposed, and in lower case. Invalid UTF-8 is kept.
func Fold(s string) string {
	if isBareASCII(s) {
		return strings.ToLower(s)
	}
	return string(AppendFold(nil, s))
}

// AppendFold appends Fold(s).
func AppendFold(dst []byte, s string) []byte { return appendFold(dst, s, nil) }

func appendFold(dst []byte, s string, meter *Meter) []byte {
	origin := len(dst)
	for {
		bare := find.BareASCII(asBytes(s))
		dst, s = find.AppendLower(dst, asBytes(s[:bare])), s[bare:]
		length := EscapeLen(s)
		switch {
		case s == "":
			return dst
		case s[0] != escape:
			// An escape may lie among a character's marks, which are sorted together.
			return appendFoldUnicode(dst, origin, Shown(s), meter)
		case length == 0:
			dst, length = append(dst, escape), 1
		}
		s = s[length:]
	}
}

// appendFoldUnicode folds s, which has lost its escapes, onto the text in dst[origin:].
func appendFoldUnicode(dst []byte, origin int, s string, meter *Meter) []byte {
	for s != "" {
		var length int
		dst, length = appendFoldedRun(dst, origin, s, meter)
		switch {
		case length > 0:
			s = s[length:]
		case len(s) > 1 && s[0] == ' ' && s[1] >= utf8.RuneSelf:
			dst, s = append(dst, ' '), s[1:]
		default:
			length = 1 + find.BareASCII(asBytes(s[1:]))
			dst, s = find.AppendLower(dst, asBytes(s[:length])), s[length:]
		}
	}
	return dst
}

// appendFoldByNorm folds valid characters beyond ASCII onto the text in dst[origin:].
func appendFoldByNorm(dst []byte, origin int, s string, meter *Meter) []byte {
	const workPerCodePoint = 40
	for _, r := range norm.NFD.String(s) {
		meter.Spend(workPerCodePoint)
		dotOfI := r == dotAbove && len(dst) > origin && dst[len(dst)-1] == 'i'
		if !dotOfI && !isVariationSelector(r) {
			dst = utf8.AppendRune(dst, foldRune(r))
		}
	}
	return dst
}

// nonASCIILen returns the length of the valid characters beyond ASCII that s starts with.
func nonASCIILen(s string) int {
	length := 0
	for {
		_, size := utf8.DecodeRuneInString(s[length:])
		if size <= 1 {
			return length
		}
		length += size
	}
}

// HasSelector reports whether v may have a variation selector. Folding removes
// those, and so may join digits that an expression sees apart.
func HasSelector(v string) bool {
	if IsASCII(v) {
		return false
	}
	v = Shown(v)
	return strings.Contains(v, "\xef\xb8") || strings.Contains(v, "\xf3\xa0")
}

func isVariationSelector(r rune) bool {
	return 0xfe00 <= r && r <= 0xfe0f || 0xe0100 <= r && r <= 0xe01ef
}

// foldRune goes through the upper case, which joins ς with σ, and ı with i.
func foldRune(r rune) rune { return unicode.ToLower(unicode.ToUpper(r)) }

// canonicallyEqual reports whether a and b differ at most in how their accents are encoded.
func canonicallyEqual(a, b string) bool {
	return a == b || utf8.ValidString(a) && utf8.ValidString(b) && norm.NFD.String(a) == norm.NFD.String(b)
}
