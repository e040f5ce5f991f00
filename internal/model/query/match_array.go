package query

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/find"
)

// An array matches if one of its elements does, or if its text does and the leaf readsArrayText. Any other value matches if its text does.
// Searching text is fifty times as quick as parsing it, and mostly settles the matter whether or not the value is an array.

// matchBracketed tests a value that looksLikeArray.
func (n *Node) matchBracketed(v string, meter *Meter) bool {
	asText := n.matchOne(v, meter)
	switch {
	case asText && n.readsArrayText():
		return true
	case asText:
		found, valid := n.readElements(v, "", meter)
		return found || !valid
	case n.findsElementsInText() && !n.mayHideInEscapes(v):
		return false
	}
	return n.mayMatchElement(v) && n.matchElements(v, "", meter) && isArray(v)
}

// readsArrayText reports whether a leaf also tests an array's JSON text. A filter
// does so only if it has JSON's punctuation, lest exit:1 find [-1].
func (n *Node) readsArrayText() bool {
	return !n.namesField() || n.Op != Regexp && strings.ContainsAny(n.Value, `["`)
}

// findsElementsInText reports whether the leaf matches the text of any array that has a matching element with no escape.
func (n *Node) findsElementsInText() bool {
	if n.Op == Regexp {
		return !n.expression.seesEnds && !n.expression.seesLines
	}
	// An element may start with a mark, which in the text belongs to the quote.
	return n.Kind == Untyped && n.Folded != "" && isCharacterEdge(`"`+n.Folded[:min(len(n.Folded), 4)], 1)
}

// mayHideInEscapes reports whether an element may match only once it is decoded. Text that has no escaped character
// stands in the array as it is, and between the edges that it has in the element, unless \u, \b or \f is near.
func (n *Node) mayHideInEscapes(v string) bool {
	at := strings.IndexByte(v, '\\')
	if at < 0 {
		return false
	}
	has := func(escape string) bool { return find.Index(asBytes(v[at:]), escape) >= 0 }
	if n.Op == Regexp || n.hasEscaped || has(`\u`) || has(`\b`) || has(`\f`) || strings.IndexByte(n.Folded, '/') >= 0 && has(`\/`) {
		return true
	}
	// A mark would make a word of an escape's letter.
	return !isBareASCII(v[at:]) && (has(`\n`) || has(`\r`) || has(`\t`))
}

// isEscaped reports whether JSON must escape a character.
func isEscaped(r rune) bool { return r < ' ' || r == '"' || r == '\\' }

// mayMatchElement is false if v, should it be an array, lacks a word that a matching element has.
// Of JSON's escapes, only \u can stand for a part of a word.
func (n *Node) mayMatchElement(v string) bool {
	// A longer word could be compared at length at every offset.
	const maxWordBytes = 32
	longest := ""
	for _, t := range n.Terms {
		if len(t.Word) > len(longest) && IsASCII(t.Word) {
			longest = t.Word
		}
	}
	return longest == "" || find.Index(asBytes(v), longest[:min(len(longest), maxWordBytes)]) >= 0 || find.Index(asBytes(v), `\u`) >= 0 || !n.showsTerms(v)
}

// showsTerms reports whether v, if it has a match, has the leaf's ASCII terms as it is stored.
func (n *Node) showsTerms(v string) bool {
	if n.Op == Regexp {
		return n.expression.showsNeedles(v)
	}
	return showsItsASCII(v)
}

// mayHaveMember is false if v lacks the last part of the leaf's dotted name.
func (n *Node) mayHaveMember(v string) bool {
	return strings.Contains(v, n.Field[strings.LastIndexByte(n.Field, '.')+1:]) || strings.IndexByte(v, '\\') >= 0
}

// matchElements reads v as far as it is an array, and reports whether an element under the path matches.
func (n *Node) matchElements(v, path string, meter *Meter) bool {
	found, _ := n.readElements(v, path, meter)
	return found
}

// readElements is matchElements. If it finds none, it also reports whether v is an array.
func (n *Node) readElements(v, path string, meter *Meter) (found, valid bool) {
	r := arrayReader{text: v, everyMember: path == "", scratch: foldBuffers.Get().(*[]byte)}
	defer foldBuffers.Put(r.scratch)
	valid = r.value(0, path, func(element string) bool { return n.matchOne(element, meter) }) && r.at == len(v)
	return r.found, valid
}
