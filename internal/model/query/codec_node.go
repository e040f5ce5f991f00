package query

import (
	"errors"
	"slices"
)

// wireNode is what a Node is made from. The rest, such as its Terms, is worked out again by the constructors.
type wireNode struct {
	op           Op
	children     []*Node
	field, value string
	flags        uint8
	relation     string
	pieces       []Piece
}

// The flags of a wireNode. Those from flagLiteral to flagEndsWord are a Literal's.
const (
	flagSpelled = 1 << iota
	flagWhole
	flagLiteral
	flagAnyCase
	flagStartsToken
	flagEndsWord
	flagVerbatim
)

func flagIf(set bool, flag uint8) uint8 {
	if set {
		return flag
	}
	return 0
}

func wireNodeOf(n *Node) wireNode {
	w := wireNode{op: n.Op, children: n.Children, field: n.Field, value: n.Value, flags: flagIf(n.spelled, flagSpelled), relation: n.relation}
	switch {
	case n.Op == Pattern:
		w.value, w.pieces, w.flags = "", n.pattern.pieces, w.flags|flagIf(n.pattern.whole, flagWhole)
	case n.Op == In:
		w.value = n.members
	case n.literal != nil:
		l := n.literal
		w.value, w.flags = l.Text, flagLiteral|flagIf(l.AnyCase, flagAnyCase)|flagIf(l.StartsToken, flagStartsToken)|flagIf(l.EndsWord, flagEndsWord)
	}
	w.flags |= flagIf(n.verbatim, flagVerbatim)
	return w
}

var errBadNode = errors.New("a node lacks what its operator needs")

// build uses only what the operator takes. Anything more makes the plan's encoding differ from the decoded bytes.
func (w *wireNode) build(budget *Budget) (*Node, error) {
	has := func(flag uint8) bool { return w.flags&flag != 0 }
	spell := func(n *Node) (*Node, error) {
		if has(flagSpelled) {
			n = n.Spelled()
		}
		return n, nil
	}
	switch op := w.op; {
	case slices.Contains(w.children, nil):
	case op == All:
		return Everything(), nil
	case (op == And || op == Or) && len(w.children) > 0, op == Not && len(w.children) == 1:
		return &Node{Op: op, Children: w.children}, nil
	case op == OrInName && len(w.children) == 1 && w.children[0].IsLeaf():
		return NewOrInName(w.children[0]), nil
	case op == InText && len(w.children) == 1 && w.children[0].Op == Regexp && w.children[0].verbatim && w.children[0].Field == "":
		return NewInText(w.children[0]), nil
	case op == Text || op == Prefix || op == Suffix || op == Substring:
		return spell(NewText(w.field, w.value, op == Text || op == Prefix, op == Text || op == Suffix))
	case op == Pattern && arePieces(w.pieces):
		return spell(NewPattern(w.field, w.pieces, has(flagWhole)))
	case op == Exact:
		return NewExact(w.field, w.value), nil
	case op == Regexp && has(flagLiteral):
		return NewLiteral(w.field, Literal{w.value, has(flagAnyCase), has(flagStartsToken), has(flagEndsWord)})
	case op == Regexp:
		return NewRegexp(w.field, w.value, budget)
	case op == Compare && slices.Contains([]string{"<", "<=", ">", ">="}, w.relation) && KindOf(w.value) != Untyped:
		return NewCompare(w.field, w.relation, w.value), nil
	case op == Present && IsFilterField(w.field):
		return NewPresent(w.field), nil
	case op == In && w.field != "" && len(w.value)%memberBytes == 0:
		return &Node{Op: In, Field: w.field, members: w.value}, nil
	case op == OfPattern:
		return NewOfPattern(w.value), nil
	}
	return nil, errBadNode
}

// arePieces reports whether NewPattern takes the pieces.
func arePieces(pieces []Piece) bool {
	for i, p := range pieces {
		isText := p.Wildcard == 0
		if isText && i > 0 && pieces[i-1].Wildcard == 0 || !isText && (p.Text != "" || p.Wildcard != '*' && p.Wildcard != '?') {
			return false
		}
	}
	return len(pieces) > 0
}
