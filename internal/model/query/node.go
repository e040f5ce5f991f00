package query

// The constructors of the other leaves are beside their matchers: NewText, NewPattern, NewExact, NewRegexp, NewLiteral and NewOfPattern.

// Everything returns the node that matches every line.
func Everything() *Node { return &Node{Op: All} }

// AllOf returns the node for the lines that match each of some.
func AllOf(nodes ...*Node) *Node { return combine(And, nodes) }

// AnyOf returns the node for the lines that match at least one of some, of which there must be one.
func AnyOf(nodes ...*Node) *Node { return combine(Or, nodes) }

// combine joins nodes under And or Or, flattening those of the same kind.
func combine(op Op, nodes []*Node) *Node {
	n := &Node{Op: op}
	for _, c := range nodes {
		switch {
		case c.Op == op:
			n.Children = append(n.Children, c.Children...)
		case c.Op == All && op == Or:
			return c
		case c.Op != All:
			n.Children = append(n.Children, c)
		}
	}
	switch len(n.Children) {
	case 0:
		return Everything()
	case 1:
		return n.Children[0]
	}
	return n
}

// Negate returns the node for the lines that n does not match.
func Negate(n *Node) *Node {
	if n.Op == Not {
		return n.Children[0]
	}
	return &Node{Op: Not, Children: []*Node{n}}
}

// NewOrInName returns the node for the lines that a leaf with no field matches, or that have a field whose name it matches.
// Only a delete asks for that, and no query spells it.
func NewOrInName(leaf *Node) *Node { return &Node{Op: OrInName, Children: []*Node{leaf}} }

// IsFilterField reports whether field names one field other than the message.
func IsFilterField(field string) bool { return field != "" && field != MessageField }

// NewPresent returns the leaf for the lines that have a field, for which IsFilterField must hold.
func NewPresent(field string) *Node { return &Node{Op: Present, Field: field} }

// NewCompare returns the leaf for a field that is "<", "<=", ">" or ">=" a bound. It is of no use if its Kind is Untyped.
func NewCompare(field, relation, bound string) *Node {
	o := parseOperand(bound)
	return &Node{Op: Compare, Field: field, Value: bound, Kind: o.kind, relation: relation, operand: o}
}

// WholeValue returns the operand of name:value or name=value, or "" if it has a wildcard or the leaf is of another kind.
func (n *Node) WholeValue() string {
	switch {
	case n.Op == Text:
		return n.Value
	case n.Op == Pattern && len(n.pattern.pieces) == 1:
		return n.pattern.pieces[0].Text
	}
	return ""
}

// MatchesAnySpelling reports whether the leaf looks for one number, duration or address, however that is spelled.
func (n *Node) MatchesAnySpelling() bool {
	return n.Kind != Untyped && !n.spelled && KindOf(n.WholeValue()) == n.Kind
}

// Spelled returns a leaf that matches its number, duration or address only as it spells that, letter case aside.
func (n *Node) Spelled() *Node {
	if !n.MatchesAnySpelling() {
		return n
	}
	spelled := *n
	spelled.spelled = true
	return &spelled
}
