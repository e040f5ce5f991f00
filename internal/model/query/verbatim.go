package query

import "strings"

// Verbatim returns an Exact or Regexp leaf that takes a value as its bytes. It does not look at an array's elements, at
// other spellings of a character, or across a colour code. Any other node is returned as it is.
//
// An expression that does not name ESC must also match with the colour codes taken out, since the index has only that text.
func (n *Node) Verbatim() *Node {
	if n.Op != Exact && n.Op != Regexp {
		return n
	}
	verbatim := *n
	verbatim.verbatim = true
	return &verbatim
}

func (n *Node) matchVerbatim(v string, meter *Meter) bool {
	if n.Op == Exact {
		return v == n.Value
	}
	e := n.expression
	if !e.match(v, meter) {
		return false
	}
	return e.seesEscapes || strings.IndexByte(v, escape) < 0 || e.re.MatchReader(&meteredReader{v, e.cost, meter})
}
