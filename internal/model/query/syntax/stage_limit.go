package syntax

import (
	"cmp"
	"regexp"

	"github.com/shardlight/shardlight/internal/model/query"
)

func init() {
	stages["limit"] = stageSyntax{parse: (*parser).parseLimit, shape: regexp.MustCompile(`^limit\s+\d+(?i:\s+per\s+step)?` + stageEnd)}
}

func (p *parser) parseLimit(q *Query, _ int) error {
	n, err := p.parseCount("limit", query.MaxLimit)
	if err != nil {
		return err
	}
	end := p.at
	p.skipSpace()
	if start := p.at; p.takeKeyword("per") {
		if q.Aggregate == nil || !p.takeKeyword("step") {
			return p.errorAt(start, "limit can go only per step, and only after stats, as in stats count() by host | limit 3 per step")
		}
		q.Table = append(q.Table, &query.StepLimit{N: n})
		return nil
	}
	p.at = end
	if q.Aggregate == nil {
		q.Limit = min(n, cmp.Or(q.Limit, n))
	} else {
		q.Table = append(q.Table, &query.Limit{N: n})
	}
	return nil
}

// LimitsLines reports whether the query itself says how many lines it wants.
func (q *Query) LimitsLines() bool {
	_, ok := q.firstOnLines("limit")
	return ok
}
