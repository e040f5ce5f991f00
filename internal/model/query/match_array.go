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
		return n.matchElements(v, "", meter) || !isArray(v)
	case n.findsElementsInText() && strings.IndexByte(v, '\\') < 0:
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
	return longest == "" || find.Index(asBytes(v), longest[:min(len(longest), maxWordBytes)]) >= 0 || strings.Contains(v, `\u`) || !showsItsASCII(v)
}

// mayHaveMember is false if v lacks the last part of the leaf's dotted name.
func (n *Node) mayHaveMember(v string) bool {
	return strings.Contains(v, n.Field[strings.LastIndexByte(n.Field, '.')+1:]) || strings.IndexByte(v, '\\') >= 0
}

// matchElements reads v as far as it is an array, and reports whether an element under the path matches.
func (n *Node) matchElements(v, path string, meter *Meter) bool {
	return anyElement(v, path, func(element string) bool { return n.matchOne(element, meter) })
}
