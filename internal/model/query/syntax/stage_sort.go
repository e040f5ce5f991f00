package syntax

import (
	"regexp"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

func init() {
	stages["sort"] = stageSyntax{
		parse: (*parser).parseSort,
		shape: regexp.MustCompile(`^sort\s+(?i:by)\s+` + stageName + `(?:\s+(?i:asc|desc))?(?:\s*,|` + stageEnd + `)`),
	}
}

// parseSort reads what follows the word sort.
//
//	"by" field [ "asc" | "desc" ] { "," field [ "asc" | "desc" ] }
func (p *parser) parseSort(q *Query, _ int) error {
	if !p.takeKeyword("by") || strings.HasPrefix(p.rest(), "(") {
		return p.errorAt(p.at, `expected "by" and fields with no parentheses, as in %s`, helpOf("sort").Form)
	}
	s := new(query.Sort)
	err := p.parseList("sort", func() error {
		p.sortKeys++
		if p.sortKeys > query.MaxSortKeys {
			return p.errorAt(p.at, "a query may sort by %d fields", query.MaxSortKeys)
		}
		if strings.HasPrefix(p.rest(), "-") {
			return p.errorAt(p.at, "for the highest first, write desc, as in %s", helpOf("sort").Form)
		}
		name, err := p.parseOperandName(q, p.parseName, true)
		s.Keys = append(s.Keys, query.SortKey{Name: name, Descending: !p.takeKeyword("asc") && p.takeKeyword("desc")})
		return err
	})
	q.add(s)
	return err
}
