package query

import (
	"strconv"
	"strings"
)

// String spells the node as a query with the same meaning and no ambiguity.
func (n *Node) String() string {
	var parts []string
	for _, c := range n.Children {
		parts = append(parts, c.String())
	}
	field := ""
	if n.Field != "" {
		field = Quote(n.Field) + ":"
	}
	switch n.Op {
	case All, Present:
		return field + "*"
	case And:
		return "(" + strings.Join(parts, " AND ") + ")"
	case Or:
		return "(" + strings.Join(parts, " OR ") + ")"
	case Not:
		return "NOT " + parts[0]
	case Text:
		return field + n.spellText(n.Value)
	case Prefix:
		return field + Quote(n.Value) + "*"
	case Suffix:
		return field + "*" + Quote(n.Value)
	case Substring:
		return field + "*" + Quote(n.Value) + "*"
	case Exact:
		return field + "=" + Quote(n.Value)
	case Pattern:
		if n.pattern.whole {
			field = Quote(n.Field) + "=="
		}
		return field + joinPieces(n.pattern.pieces, n.spellText)
	case OfPattern:
		return SpellPattern(n.Value)
	case Regexp:
		return field + "/" + n.Value + "/"
	case Compare:
		return field + n.relation + n.Value
	}
	return "op" + strconv.Itoa(int(n.Op))
}

// spellText leaves an amount unquoted if any spelling of it matches.
func (n *Node) spellText(text string) string {
	if n.Kind != Untyped && !n.spelled && text == n.Value && KindOf(text) == n.Kind {
		return text
	}
	return Quote(text)
}
