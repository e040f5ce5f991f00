package query

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
)

// NewInText returns LogQL's line filter, for a verbatim Regexp leaf with no field. It tests the text that
// was pushed. Where that is not known, it tests the message and each field's value.
func NewInText(leaf *Node) *Node { return &Node{Op: InText, Children: []*Node{leaf}} }

var textBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (n *Node) matchInText(r *line.Record, meter *Meter) bool {
	buffer := textBuffers.Get().(*[]byte)
	defer textBuffers.Put(buffer)
	if text, known := pushed.Text(r, buffer); known {
		return n.Children[0].MatchMetered(text, meter)
	}
	return n.Children[0].match(r, meter)
}

// Bounds returns two filters that an index can serve, for an InText or an OrInName with its names left aside.
// The node matches every line that sure does. Of the others, it can match only those that doubtful does.
func (n *Node) Bounds() (sure, doubtful *Node) {
	leaf, whole := n.Children[0], NewPresent(pushed.TextField)
	if n.Op == OrInName {
		return leaf, AnyOf(leaf.besideNull(pushed.SkeletonField), leaf.besideNull(pushed.TextField))
	}
	known, plain := NewPresent(pushed.SkeletonField), NewExact(pushed.SkeletonField, "").Verbatim()
	settledByMessage := plain
	if leaf.isUnescapedText() {
		settledByMessage = known
	}
	sure = AnyOf(AllOf(Negate(known), leaf), AllOf(settledByMessage, leaf.OfField(MessageField)))
	return AnyOf(leaf.OfField(pushed.TextField), AllOf(Negate(whole), sure)),
		AllOf(known, Negate(plain), Negate(whole), leaf.piecesNeeded())
}

// Alike takes a doubtful line that an InText matches. It returns a filter for doubtful lines that match for the same reason, or nil.
func (n *Node) Alike(r *line.Record) *Node {
	leaf := n.Children[0]
	if n.Op != InText || leaf.fixedText() == "" {
		return nil
	}
	for _, f := range r.Fields {
		part, text := pushed.Surroundings(r, f.Name)
		if !leaf.MatchValue(text) {
			continue
		}
		f = line.Field{Name: strings.Clone(f.Name), Value: strings.Clone(f.Value)} // A cache may keep the leaves.
		value := NewExact(f.Name, f.Value).Verbatim()
		if leaf.isUnescapedText() && leaf.MatchValue(f.Value) {
			part, value = pushed.Slot(f.Name), leaf.OfField(f.Name)
		}
		if inSkeleton, err := NewLiteral(pushed.SkeletonField, Literal{Text: part}); err == nil {
			return AllOf(value, inSkeleton.Verbatim())
		}
	}
	return nil
}

// besideNull returns a filter for the lines in whose field the leaf may match the key of a null, which may be spelled with escapes.
func (n *Node) besideNull(field string) *Node {
	if n.Folded == "" {
		return NewText(field, "null", true, true)
	}
	return AllOf(NewText(field, "null", true, true), AnyOf(NewText(field, n.Value, false, false), NewText(field, `\`, false, false)))
}

// OfField returns a Regexp leaf for another field.
func (n *Node) OfField(field string) *Node {
	moved := *n
	moved.Field = field
	return &moved
}

// isUnescapedText reports whether a Regexp leaf is fixed text, which a skeleton's slot would spell no differently.
func (n *Node) isUnescapedText() bool {
	text := n.fixedText()
	return text != "" && !strings.ContainsAny(text, pushed.Escaped)
}

// fixedText returns the text that a Regexp leaf looks for, letter case aside, or "" if it is more than that.
func (n *Node) fixedText() string {
	tree, err := syntax.Parse(n.Value, syntax.Perl)
	if err != nil || tree.Op != syntax.OpLiteral {
		return ""
	}
	return string(tree.Rune)
}

// piecesNeeded returns a filter for the lines whose stored values have each piece of text that a Regexp leaf needs.
func (n *Node) piecesNeeded() *Node {
	tree, err := syntax.Parse(n.Value, syntax.Perl)
	if err != nil {
		return Everything()
	}
	room := maxChoices
	return piecesOf(tree, &room)
}

// piecesOf takes one from room for each piece, and asks for none once that is spent.
func piecesOf(re *syntax.Regexp, room *int) *Node {
	var parts []*Node
	switch {
	case re.Op == syntax.OpLiteral:
		for _, piece := range longestPieces(string(re.Rune)) {
			leaf, err := NewLiteral("", Literal{Text: piece, AnyCase: re.Flags&syntax.FoldCase != 0})
			if err == nil && *room > 0 {
				*room--
				leaf = leaf.Verbatim()
				parts = append(parts, AnyOf(leaf.OfField(pushed.SkeletonField), leaf, leaf.OfField(pushed.TimeField)))
			}
		}
	case re.Op == syntax.OpConcat, re.Op == syntax.OpAlternate, re.Op == syntax.OpCapture, re.Op == syntax.OpPlus, re.Op == syntax.OpRepeat && re.Min > 0:
		for _, sub := range re.Sub {
			parts = append(parts, piecesOf(sub, room))
		}
	}
	if re.Op == syntax.OpAlternate {
		return AnyOf(parts...)
	}
	return AllOf(parts...)
}

// pieceEnds finds what may stand beside a slot, or be part of an escape. The text "nat" may be a value's newline and "at".
var pieceEnds = regexp.MustCompile(`(?i:(?:^|\\)[nrt]|(?:^|\d)z)|["\\:,}\s]`)

// longestPieces returns some stretches of a text, each of which lies in one stored value wherever a rebuilt line has that text.
func longestPieces(text string) []string {
	const mostPieces = 3
	pieces := slices.DeleteFunc(pieceEnds.Split(text, -1), func(piece string) bool { return piece == "" })
	slices.SortStableFunc(pieces, func(a, b string) int { return len(b) - len(a) })
	return pieces[:min(len(pieces), mostPieces)]
}
