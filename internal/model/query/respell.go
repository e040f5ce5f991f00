package query

import "strings"

// Respell returns the text of a query that has root in place of q's, and q's stages but for stats.
// Its filters are spelled as Node.String does, so no guess at what was typed decides their meaning.
func (q *Query) Respell(root *Node) string {
	parts := []string{root.String()}
	for _, s := range q.Stages {
		if s.Op == Where {
			parts = append(parts, "| where "+s.Filter.String())
		} else {
			parts = append(parts, s.typed)
		}
	}
	return strings.Join(parts, " ")
}
