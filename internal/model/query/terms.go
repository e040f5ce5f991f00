package query

import (
	"strings"
	"unicode/utf8"
)

// This file is the contract with an index. For each of a leaf's Terms, every
// value that the leaf matches has a word among its IndexWords that fits the term.

// Term is a folded word, or a piece of one.
type Term struct {
	Word string
	// Starts and Ends report whether the value's word is known to start and to
	// end where Word does.
	Starts, Ends bool
	// Digits is how many digits at least follow Word, in a phrase or in a term that starts its word, as in /5\d\d/.
	Digits int
	// NoMoreDigits says that no digit follows those, unless HasSelector is true of the value.
	NoMoreDigits bool
	// GoesOn, with NoMoreDigits, says that some character does follow, as in /5\d\D/.
	GoesOn bool
	// notNext has bit i set if the first of those digits cannot be i.
	notNext uint16
}

// AllowsAfter reports whether a word that starts with the term may go on so.
func (t Term) AllowsAfter(rest string) bool {
	digits := 0
	for digits <= t.Digits && digits < len(rest) && rest[digits]-'0' <= 9 {
		digits++
	}
	return digits == t.Digits || digits > t.Digits && !t.NoMoreDigits
}

// AllowsNext reports whether an ASCII digit may follow Word.
func (t Term) AllowsNext(digit byte) bool { return t.notNext>>(digit-'0')&1 == 0 }

// Whole reports whether the term is a whole word of every matching value.
func (t Term) Whole() bool { return t.Starts && t.Ends }

// IndexWords yields every folded word by which a leaf may find v: its own words,
// those that start after a written-out escape, and those of an array's elements.
// A word may come more than once, and is valid only until yield returns.
// The words are kept in scratch, which grows as needed.
func IndexWords(v string, scratch *[]byte, yield func(word []byte)) {
	IndexTexts(v, scratch, func(folded []byte) { FoldedWords(folded, yield) })
}

// IndexTexts yields, in scratch, each folded text in which a leaf may find its Phrases: that of v, and those of an array's elements.
func IndexTexts(v string, scratch *[]byte, yield func(folded []byte)) {
	fold := func(text string) bool {
		*scratch = AppendFold((*scratch)[:0], text)
		yield(*scratch)
		return false
	}
	fold(v)
	if !spellsItsElements(v) && isArray(v) {
		anyElement(v, "", fold)
	}
}

// spellsItsElements reports whether, if v is an array, each element stands in its text as it is, between separators.
func spellsItsElements(v string) bool { return strings.IndexByte(v, '\\') < 0 && isBareASCII(v) }

// FoldedWords yields the IndexWords of one of the IndexTexts.
func FoldedWords(folded []byte, yield func(word []byte)) {
	s := asString(folded)
	for start, end := nextWord(s, 0); start < end; start, end = nextWord(s, end) {
		yield(folded[start:end])
		if start == 0 {
			continue
		}
		after := start - 1 + writtenEscapeLen(s[start-1:])
		if start < after && after < end && isCharacterEdge(s, after) {
			yield(folded[after:end])
		}
	}
}

// termsOf lists the words of folded text. starts and ends say whether the text's
// own two ends lie at the edges of words in a matching value.
func termsOf(folded string, starts, ends bool) []Term {
	var terms []Term
	// Marks at the start may belong to a letter before the text, whose word goes on.
	first := 0
	if c, end := nextCharacter(folded, 0); c == mark {
		first = end
	}
	for start, end := nextWord(folded, 0); start < end; start, end = nextWord(folded, end) {
		r, _ := utf8.DecodeRuneInString(folded[start:])
		terms = append(terms, Term{
			Word:   folded[start:end],
			Starts: starts || start > first || classOf(r) == single,
			Ends:   ends || end < len(folded),
		})
	}
	return terms
}

// require notes folded text that every value which matches as text contains.
func (n *Node) require(folded string, starts, ends bool) {
	terms := termsOf(folded, starts, ends)
	n.TextTerms = append(n.TextTerms, terms...)
	n.Phrases = append(n.Phrases, Term{Word: folded, Starts: starts, Ends: ends})
	if n.Kind == Untyped && folded != "" {
		n.Terms = append(n.Terms, terms...)
		n.Needles = append(n.Needles, folded)
	}
}

// IsOneTerm reports whether a value matches as text exactly when one of its words fits the leaf's one term.
func (n *Node) IsOneTerm() bool { return len(n.TextTerms) == 1 && n.TextTerms[0].Word == n.Folded }

// MatchesByLine reports whether the leaf matches every value of which it matches one Plain line, unless that value is an array or has an ESC.
func (n *Node) MatchesByLine() bool {
	return n.Kind == Untyped && (n.Folded != "" || n.Op == Regexp && !n.expression.seesEnds)
}
