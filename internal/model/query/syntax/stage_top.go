package syntax

import (
	"strconv"

	"github.com/shardlight/shardlight/internal/model/query"
)

func init() { stages["top"] = stageSyntax{onRows: true, parse: (*parser).parseTop} }

func (p *parser) parseTop(q *Query, _ int) error {
	word := firstWord(p.rest())
	n, err := strconv.Atoi(word)
	if err != nil || n < 1 || n > query.MaxTop {
		return p.errorAt(p.at, "top takes a number from 1 to %d", query.MaxTop)
	}
	p.at += len(word)
	q.Table = append(q.Table, &query.Top{N: n})
	return nil
}
