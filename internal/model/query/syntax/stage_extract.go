package syntax

import (
	"regexp"

	"github.com/shardlight/shardlight/internal/model/query"
)

func init() { stages["extract"] = stageSyntax{parse: (*parser).parseExtract} }

// extractOperand ends at the first slash that only a source or another stage follows, so that paths need no escapes.
var extractOperand = regexp.MustCompile(`(?s)^/((?:[^\\]|\\.)*?)/(?:\s*$|\s+from\s|\s+\|\s)`)

func (p *parser) parseExtract(q *Query, _ int) error {
	start := p.at
	parts := extractOperand.FindStringSubmatch(p.rest())
	if parts == nil {
		return p.errorAt(start, `expected an expression between slashes, as in extract /order (?P<order>\S+)/`)
	}
	p.at += len(parts[1]) + len("//")
	s, err := query.NewExtract(parts[1], &p.budget)
	if err != nil {
		return p.errorAt(start, "%v", err)
	}
	s.From, err = p.parseSource(q)
	q.Stages = append(q.Stages, s)
	return err
}
