package syntax

import "slices"

func init() { stages["where"] = stageSyntax{parse: (*parser).parseWhere} }

func (p *parser) parseWhere(q *Query, start int) error {
	known := len(p.mentions)
	p.textParens, p.textBars, p.previous, p.inWhere = 0, 0, noShape, true
	filter, err := p.parseOr("")
	if err != nil {
		return err
	}
	for _, m := range p.mentions[known:] {
		if q.MayMake(m.Name) && !m.MayBeText {
			q.made = append(q.made, MadeField{Name: m.Name, Before: p.src[:start]})
		}
	}
	stored := slices.DeleteFunc(p.mentions[known:], func(m mention) bool { return q.MayMake(m.Name) })
	p.mentions = p.mentions[:known+len(stored)]
	q.AddFilter(filter)
	return nil
}
