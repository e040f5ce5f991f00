package query

import "strings"

// FindsRaw reports whether a Regexp leaf's expression is found in v as it is stored, colours and all.
func (n *Node) FindsRaw(v string) bool {
	if !n.expression.seesEscapes && strings.IndexByte(v, escape) >= 0 {
		return n.expression.re.MatchString(v)
	}
	return n.expression.match(v, nil)
}

// RawSpans returns the start and end of each match that FindsRaw would see.
func (n *Node) RawSpans(v string) [][]int { return n.expression.re.FindAllStringIndex(v, -1) }
