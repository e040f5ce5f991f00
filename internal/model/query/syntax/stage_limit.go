package syntax

import (
	"cmp"
	"regexp"

	"github.com/shardlight/shardlight/internal/model/query"
)

func init() {
	stages["limit"] = stageSyntax{parse: (*parser).parseLimit, shape: regexp.MustCompile(`^limit\s+\d+` + stageEnd)}
}

func (p *parser) parseLimit(q *Query, _ int) error {
	n, err := p.parseCount("limit", query.MaxLimit)
	if q.Aggregate == nil {
		q.Limit = min(n, cmp.Or(q.Limit, n))
	} else {
		q.Table = append(q.Table, &query.Limit{N: n})
	}
	return err
}
