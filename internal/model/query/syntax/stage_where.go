package syntax

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
)

func init() { stages["where"] = stageSyntax{parse: (*parser).parseWhere} }

func (p *parser) parseWhere(q *Query, start int) error {
	filter, err := p.parseCondition(q, start)
	switch {
	case err != nil:
	case q.Aggregate == nil:
		q.AddFilter(filter)
	default:
		q.Table = append(q.Table, &query.Where{Filter: filter})
	}
	return err
}

// parseCondition reads a filter on the lines or rows that reach the stage which starts at an offset.
func (p *parser) parseCondition(q *Query, start int) (*query.Node, error) {
	known, amounts, offset := len(p.mentions), len(p.amounts), p.at
	p.textParens, p.textBars, p.previous, p.inWhere = 0, 0, noShape, true
	filter, err := p.parseOr("")
	if err != nil {
		return nil, err
	}
	for _, m := range p.mentions[known:] {
		p.noteLostLevel(q, filter, m)
		switch {
		case q.Aggregate != nil:
			if err := p.checkColumn(m.Name, m.Start); err != nil {
				return nil, err
			}
			p.ofColumns = append(p.ofColumns, m)
		case q.MayMake(m.Name) && !m.MayBeText:
			q.made = append(q.made, MadeField{Name: m.Name, Before: p.src[p.start:start]})
		}
	}
	stored := slices.DeleteFunc(p.mentions[known:], func(m mention) bool { return q.Aggregate != nil || q.MayMake(m.Name) })
	p.mentions = p.mentions[:known+len(stored)]
	if q.Aggregate != nil {
		p.amounts = p.amounts[:amounts]
	}
	return p.respellAmounts(q, filter, offset)
}
