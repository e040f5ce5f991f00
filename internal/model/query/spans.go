package query

import (
	"sort"
)

// Span is a range of bytes.
type Span struct{ Start, End int }

// Spans returns the parts of v that a leaf looks for, in order, for highlighting.
// It looks in v's own text, and not in the decoded elements of an array.
func (n *Node) Spans(v string) []Span {
	var spans []Span
	switch {
	case v == "" || !n.matchOne(v, nil):
	case n.Op == Regexp:
		for _, found := range n.expression.re.FindAllStringIndex(v, -1) {
			if found[0] < found[1] {
				spans = append(spans, Span{found[0], found[1]})
			}
		}
	case n.Op == Exact || n.Kind != Untyped && KindOf(v) == n.Kind:
		spans = []Span{{0, len(v)}}
	case n.Op == Pattern || n.Folded != "":
		spans = n.textSpans(v)
	}
	return spans
}

func (n *Node) textSpans(v string) []Span {
	folded, places := foldWithPlaces(v)
	placeOf := func(at int) Span {
		return places[sort.Search(len(places), func(i int) bool { return places[i].foldedEnd > at })].Span
	}
	var spans []Span
	for from := 0; from < len(folded); {
		start, end, found := n.nextMatch(folded, from)
		if !found || start == end {
			break
		}
		spans, from = append(spans, Span{placeOf(start).Start, placeOf(end - 1).End}), end
	}
	return spans
}

func (n *Node) nextMatch(folded string, from int) (start, end int, found bool) {
	if n.Op == Pattern {
		return n.findPattern(folded, from, nil)
	}
	start = n.find(folded, from, nil)
	return start, start + len(n.Folded), start >= 0
}

// place is where a character lies in a value, and where it ends in the folded value.
type place struct {
	Span
	foldedEnd int
}

func foldWithPlaces(v string) (string, []place) {
	var folded []byte
	var places []place
	for at := 0; at < len(v); {
		end := at + EscapeLen(v[at:])
		if end == at {
			_, end = nextCharacter(v, at)
			folded = AppendFold(folded, v[at:end])
			places = append(places, place{Span{at, end}, len(folded)})
		}
		at = end
	}
	return asString(folded), places
}
