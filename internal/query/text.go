package query

import (
	"math/bits"
	"strings"
	"unicode"
	"unicode/utf8"
)

// textMatcher finds a string in a value, ignoring letter case. Terminal
// escapes in the string must be in the value exactly as they are.
type textMatcher struct {
	text         string // as typed
	folded       string
	starts, ends bool // whether the match must start, or end, at a word boundary

	caseless  bool // no character of text has another case
	ascii     bool // folded is ASCII
	lookalike bool // folded has "k" or "s", to which U+212A and U+017F also fold
	escapes   bool // text has an ESC
}

func newTextMatcher(text string, starts, ends bool) *textMatcher {
	folded := Fold(text)
	return &textMatcher{
		text: text, folded: folded, starts: starts, ends: ends,
		caseless:  !strings.ContainsFunc(text, func(r rune) bool { return unicode.SimpleFold(r) != r }),
		ascii:     IsASCII(folded),
		lookalike: strings.ContainsAny(folded, "ks"),
		escapes:   strings.IndexByte(text, escape) >= 0,
	}
}

func (m *textMatcher) match(v string, meter *Meter) bool {
	switch {
	case m.folded == "":
		// Every value has the empty substring, but "" asks for an empty value.
		return v == "" || !m.starts || !m.ends
	case len(v) < len(m.folded):
		return false
	case m.caseless:
		return m.matchCaseless(v, meter)
	case m.ascii:
		return m.matchASCII(v, meter) || m.lookalike && !IsASCII(v) && m.matchUnicode(v, meter)
	}
	return !IsASCII(v) && m.matchUnicode(v, meter)
}

// accepts reports whether an occurrence at v[start:end] is a match.
func (m *textMatcher) accepts(v string, start, end int) bool {
	return (!m.starts || isBoundary(v, start)) && (!m.ends || isBoundary(v, end)) &&
		(!m.escapes || sameEscapes(m.text, v[start:end]))
}

// sameEscapes reports whether two strings that fold alike have the same escapes.
func sameEscapes(a, b string) bool {
	for {
		i, j := strings.IndexByte(a, escape), strings.IndexByte(b, escape)
		if i < 0 || j < 0 {
			return true
		}
		a, b = a[i:], b[j:]
		if a[:EscapeLen(a)] != b[:EscapeLen(b)] {
			return false
		}
		a, b = a[1:], b[1:]
	}
}

func (m *textMatcher) matchCaseless(v string, meter *Meter) bool {
	for at := 0; ; at++ {
		i := strings.Index(v[at:], m.folded)
		if i < 0 {
			return false
		}
		meter.Spend(len(m.folded))
		if at += i; m.accepts(v, at, at+len(m.folded)) {
			return true
		}
	}
}

// matchASCII tests eight offsets at a time for the string's first and last
// bytes, with the case bit forced on, and compares in full only where both fit.
func (m *textMatcher) matchASCII(v string, meter *Meter) bool {
	const caseBits = 0x20 * lowBits
	n := len(m.folded)
	first := uint64(m.folded[0])*lowBits | caseBits
	last := uint64(m.folded[n-1])*lowBits | caseBits
	at := 0
	for ; at+n+7 <= len(v); at += 8 {
		differ := (load64(v[at:]) | caseBits ^ first) | (load64(v[at+n-1:]) | caseBits ^ last)
		for zero := (differ - lowBits) &^ differ & highBits; zero != 0; zero &= zero - 1 {
			if m.matchASCIIAt(v, at+bits.TrailingZeros64(zero)/8, meter) {
				return true
			}
		}
	}
	for ; at+n <= len(v); at++ {
		if asciiLower[v[at]] == m.folded[0] && m.matchASCIIAt(v, at, meter) {
			return true
		}
	}
	return false
}

func (m *textMatcher) matchASCIIAt(v string, at int, meter *Meter) bool {
	meter.Spend(len(m.folded))
	candidate := v[at : at+len(m.folded)]
	for i := range len(candidate) {
		if asciiLower[candidate[i]] != m.folded[i] {
			return false
		}
	}
	return m.accepts(v, at, at+len(candidate))
}

func (m *textMatcher) matchUnicode(v string, meter *Meter) bool {
	first, _ := utf8.DecodeRuneInString(m.folded)
	var buf [4]rune // no character has more cases
	cases := append(buf[:0], first)
	for f := unicode.SimpleFold(first); f != first; f = unicode.SimpleFold(f) {
		cases = append(cases, f)
	}
	for at, r := range v {
		for _, c := range cases {
			if r != c {
				continue
			}
			meter.Spend(len(m.folded))
			if n := foldedPrefixLen(v[at:], m.folded); n > 0 && m.accepts(v, at, at+n) {
				return true
			}
		}
	}
	return false
}

// foldedPrefixLen returns the length of the prefix of v that folds to folded, or 0.
func foldedPrefixLen(v, folded string) int {
	n := 0
	for _, want := range folded {
		r, size := utf8.DecodeRuneInString(v[n:])
		if r == utf8.RuneError && size <= 1 || r != want && foldRune(r) != want {
			return 0
		}
		n += size
	}
	return n
}

// termsOf lists the words of text, which matching values contain. starts and
// ends say whether text's own two ends lie at word boundaries there.
func termsOf(text string, starts, ends bool) []Term {
	var terms []Term
	// Without a boundary, text may begin in the middle of an escape, as "31mERROR"
	// does, or end in one. Those parts promise nothing about the value's words.
	from, to := 0, len(text)
	if !starts {
		from = escapeTailLen(text)
	}
	if i := strings.LastIndexByte(text, escape); !ends && i >= from && EscapeLen(text[i:]) == 0 {
		to = i
	}
	previous := 0
	for start, end := NextWord(text[:to], from); start < end; start, end = NextWord(text[:to], end) {
		r, _ := utf8.DecodeRuneInString(text[start:])
		alone := classOf(r) == single
		t := Term{
			Word:   Fold(text[start:end]),
			Starts: starts || alone || start > from,
			Ends:   ends || alone || end < len(text),
			Joined: len(terms) > 0,
		}
		if t.Joined {
			t.Gap = Fold(text[previous:start])
		}
		terms, previous = append(terms, t), end
	}
	return terms
}

// escapeTailLen returns the length of the longest prefix of text that could be
// the end of an escape.
func escapeTailLen(text string) int {
	i := 0
	if strings.HasPrefix(text, "[") {
		i++
	}
	for i < len(text) && isEscapeParameter(text[i]) {
		i++
	}
	if r, size := utf8.DecodeRuneInString(text[i:]); '@' <= foldRune(r) && foldRune(r) <= '~' {
		i += size
	}
	return i
}
