package pattern

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/text"
)

// Leaf is one leaf of a query, prepared for matching. It is safe for concurrent use.
type Leaf struct {
	*query.Node
	// Words are the leaf's TextTerms, each once, with the most telling first.
	Words []query.Term
	// Search looks for the Words in the index of the text.
	Search *text.Search
	// ChoiceSearches has one for each of the leaf's Choices.
	ChoiceSearches []*text.Search

	// pieces has each of the Words again, unless pattern is set.
	pieces []piece
	// shortest is the size of the shortest of those that is worth looking for before a walk.
	shortest int
	// choices, if there are any, has pieces of which a plain value that matches has at least one.
	choices []piece
	// impossible says that no plain value matches as text.
	impossible bool
	// pattern and variables are the leaf's text, split as a value is. They are
	// set for a leaf whose text is made of whole words.
	pattern   string
	variables []piece
	// id is the longest of the variables that the index of grams can look up, or nil.
	id *piece
	// literal is the longest text that the pattern of every matching value has, if there is one.
	literal string
	// outlines has those of each phrase that has any.
	outlines [][]outline
	// runners has idle automata of the leaf.
	runners sync.Pool
}

// maxWords bounds the work on a long pasted line. Its longest words leave few candidates.
const maxWords = 8

// NewLeaf prepares a leaf.
func NewLeaf(node *query.Node) *Leaf {
	l := &Leaf{Node: node, Words: Telling(node.TextTerms), impossible: node.IsColoured()}
	l.Search = text.NewSearch(node, l.Words)
	for _, terms := range node.Choices {
		l.ChoiceSearches = append(l.ChoiceSearches, text.NewChoiceSearch(node, Telling(terms)))
	}
	for _, t := range l.Words {
		l.impossible = l.impossible || !query.IsASCII(t.Word)
		if !couldBeVariable(t) && len(t.Word) > len(l.literal) {
			l.literal = t.Word
		}
	}
	for _, p := range node.Phrases {
		outlines := outlinesOf(p)
		if outlines != nil && len(l.outlines) < maxWords {
			l.outlines = append(l.outlines, outlines)
		}
	}
	whole := ""
	switch {
	case node.Op == query.Text:
		whole = node.Folded
	case node.Op == query.Exact && query.Plain(node.Value):
		whole = strings.ToLower(node.Value)
	}
	l.impossible = l.impossible || !query.IsASCII(node.Folded)
	if whole != "" && !l.impossible {
		l.pattern = string(Append(nil, whole))
		for start, end, class := NextWord(whole, 0); start < end; start, end, class = NextWord(whole, end) {
			if isVariable(end-start, class) {
				l.variables = append(l.variables, newPiece(query.Term{Word: whole[start:end], Starts: true, Ends: true}))
			}
		}
		for i := range l.variables {
			if v := &l.variables[i]; v.isHex && len(v.Word) >= minIndexedDigits && (l.id == nil || len(v.Word) > len(l.id.Word)) {
				l.id = v
			}
		}
		return l
	}
	for _, t := range l.Words {
		l.pieces = append(l.pieces, newPiece(t))
		l.shortest = min(max(l.shortest, len(t.Word), 2), tellingBytes)
	}
	l.choices = choicesOf(node)
	return l
}

// choicesOf returns the longest piece of each of a leaf's choices, or nil if one tells nothing.
func choicesOf(node *query.Node) (choices []piece) {
	for _, terms := range node.Choices {
		t := slices.MaxFunc(terms, func(a, b query.Term) int { return len(a.Word) - len(b.Word) })
		if len(t.Word) < tellingBytes || !query.IsASCII(t.Word) {
			return nil
		}
		choices = append(choices, newPiece(query.Term{Word: t.Word, Ends: t.Ends}))
	}
	return choices
}

// Telling returns the most telling few of some terms, each once and in that order.
func Telling(terms []query.Term) []query.Term {
	terms = slices.Clone(terms)
	slices.SortFunc(terms, func(a, b query.Term) int {
		return cmp.Or(cmp.Compare(weight(b), weight(a)), strings.Compare(a.Word, b.Word))
	})
	terms = slices.Compact(terms)
	return terms[:min(len(terms), maxWords)]
}

// newRunner returns an automaton that is the caller's alone, or nil if the leaf has none.
func (l *Leaf) newRunner(meter *query.Meter) *runner {
	r, idle := l.runners.Get().(*runner)
	if !idle {
		automaton := l.NewAutomaton()
		if automaton == nil {
			return nil
		}
		r = &runner{Automaton: automaton, reached: map[reachKey][]query.State{}}
	}
	r.Meter = meter
	return r
}

// weight guesses how few values have a term. A whole word is also far cheaper to look for than a piece.
func weight(t query.Term) int {
	if t.Whole() {
		return 1<<20 + len(t.Word)
	}
	return len(t.Word)
}

// couldBeVariable reports whether the word that fits a term may be in a slot.
func couldBeVariable(t query.Term) bool {
	return !t.Whole() || isVariable(len(t.Word), ClassOf(t.Word))
}

// MatchesAt reports whether the leaf's text, which starts at this offset of a plain value, lies inside it and between the edges that it asks for.
func (l *Leaf) MatchesAt(v []byte, at int) bool {
	end := at + len(l.Folded)
	return end <= len(v) && (!l.Starts || isEdge(v, at)) && (!l.Ends || isEdge(v, end))
}

// isOneVariable reports whether a value matches exactly if one of its slots has the leaf's only word.
func (l *Leaf) isOneVariable() bool {
	return l.pattern == oneSlot && l.Op == query.Text && l.Kind == query.Untyped
}

// Variables returns how many variable words the leaf's text has.
func (l *Leaf) Variables() int { return len(l.variables) }
