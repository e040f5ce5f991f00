package syntax

import (
	"slices"
	"strings"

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
		p.noteOtherColumn(q, m)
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

// noteOtherColumn judges a filter on rows. In began!=ended, the name of a like column would be taken as text.
func (p *parser) noteOtherColumn(q *Query, m mention) {
	const message = "A filter cannot compare two columns. Compute their difference first, as in | math a - b as more. To test for this text, put it in quotes."
	if q.Aggregate == nil {
		return
	}
	like := q.Columns().Values
	if !slices.Contains(like, m.Name) {
		like = q.Columns().By
	}
	tail := p.src[m.End:m.termEnd]
	value := strings.TrimLeft(tail, "!= \t")
	isEquality := strings.Contains(strings.TrimSuffix(tail, value), "=")
	if isEquality && value != m.Name && slices.Contains(like, value) && query.KindOf(value) == query.Untyped {
		p.noteAmbiguity(m.termEnd-len(value), len(value), value, query.Quote(value), message)
	}
}
