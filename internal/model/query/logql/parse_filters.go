package logql

import (
	"regexp"

	"github.com/shardlight/shardlight/internal/model/query"
)

func (p *parser) selector() *Logs {
	l := new(Logs)
	p.named, p.budget, p.checked = nil, query.Budget{}, query.Budget{}
	p.expect("{")
	if !p.at("}") {
		p.list(func() { l.stages = append(l.stages, stage{labels: &labelFilter{matcher: p.matcher(p.label())}}) })
	}
	p.expect("}")
	l.matchers = len(l.stages)
	return l
}

func (p *parser) matcher(label string) *matcher {
	p.countFilter()
	m := &matcher{label: label, op: p.expect("=", "!=", "=~", "!~"), value: p.quoted()}
	if (m.op == "=~" || m.op == "!~") && !isChoice(m.value) {
		p.checkExpression(m.value)
	}
	return m
}

func (p *parser) countFilter() {
	p.filters++
	if p.filters > maxFilters {
		p.fail("a query may have %d filters", maxFilters)
	}
}

// expression returns the leaf that finds a regular expression in a line.
func (p *parser) expression(expr string) *query.Node {
	leaf, err := query.NewRegexp(query.MessageField, expr, &p.budget)
	p.check(err)
	return leaf
}

// checkExpression is for one that is compiled later, in another form.
func (p *parser) checkExpression(expr string) {
	_, err := query.NewRegexp(query.MessageField, expr, &p.checked)
	p.check(err)
}

func (p *parser) lineFilter() *query.Node {
	op := p.take()
	var leaves []*query.Node
	for more := true; more; more = p.accept("or") {
		p.countFilter()
		if p.at("ip") {
			p.fail("ip() is not supported")
		}
		leaves = append(leaves, p.lineLeaf(op[1], p.quoted()).Verbatim())
	}
	if op[0] == '!' {
		return query.Negate(query.AnyOf(leaves...))
	}
	return query.AnyOf(leaves...)
}

func (p *parser) lineLeaf(kind byte, text string) *query.Node {
	switch {
	case kind == '>':
		return p.expression(p.patternAsExpression(text))
	case text == "":
		return query.Everything()
	case kind == '~':
		return p.expression(text)
	}
	leaf, err := query.NewLiteral(query.MessageField, query.Literal{Text: text})
	p.check(err)
	return leaf
}

// patternAsExpression is for a filter, whose pattern must fit the whole line, with some text for each <_>.
func (p *parser) patternAsExpression(text string) string {
	pattern := p.pattern(text)
	expr := regexp.QuoteMeta(pattern.Prefix)
	for _, capture := range pattern.Captures {
		if capture.Label != "" {
			p.fail("a pattern that filters lines takes no names: write <_>")
		}
		expr += ".+" + regexp.QuoteMeta(capture.Until)
	}
	return anchored(expr)
}

func anchored(expr string) string { return "^(?s:" + expr + ")$" }

func (p *parser) labelFilter() *labelFilter {
	f := p.allLabelFilters()
	for p.accept("or") {
		f = &labelFilter{join: "or", left: f, right: p.oneLabelFilter()}
		if p.acceptAnd() { // Loki's manual reads this from left to right, and its grammar does not.
			p.fail("a or b and c needs parentheses: write (a or b) and c, or else a or (b and c)")
		}
	}
	return f
}

func (p *parser) allLabelFilters() *labelFilter {
	f, allSpelled := p.oneLabelFilter(), true
	for spelled := p.at("and"); p.acceptAnd(); spelled = p.at("and") {
		allSpelled = allSpelled && spelled
		f = &labelFilter{join: "and", left: f, right: p.oneLabelFilter()}
	}
	if !allSpelled && p.at("or") { // In Loki's grammar, a comma or a space takes all that follows it.
		p.fail("a, b or c needs parentheses: write (a and b) or c, or else a and (b or c)")
	}
	return f
}

// acceptAnd reports whether another filter follows, after "and", a comma or a space.
func (p *parser) acceptAnd() bool {
	return p.accept("and", ",") || p.at("(") || isName(p.token) && !p.at("or", "unless")
}

func (p *parser) oneLabelFilter() *labelFilter {
	if p.accept("(") {
		p.countOperand()
		return closed(p, p.labelFilter())
	}
	label := p.label()
	switch {
	case p.peek() == "ip":
		p.fail("ip() is not supported")
	case isString(p.peek()) || p.at("=~", "!~"):
		return &labelFilter{matcher: p.matcher(label)}
	case !p.at("=") && query.Relations[p.token] == nil:
		p.fail("%.60s is not a supported stage, and no comparison follows it", label)
	}
	p.countFilter()
	test := &query.LabelTest{Label: label, Relation: p.take()}
	if test.Relation == "=" {
		test.Relation = "=="
	}
	negative := p.accept("-")
	test.Bound, test.Unit = p.amount()
	if negative {
		test.Bound = -test.Bound
	}
	p.take()
	return &labelFilter{comparison: test}
}

// amount reads the token as a number, a duration or a size.
func (p *parser) amount() (float64, query.Unit) {
	if isAmount(p.token) {
		if number, err := query.NoUnit.Read(p.token); err == nil {
			return number, query.NoUnit
		}
		if d, ok := ParseDuration(p.token); ok {
			return d.Seconds(), query.Seconds
		}
		if size, err := query.Bytes.Read(p.token); err == nil {
			return size, query.Bytes
		}
	}
	p.unexpected("a quoted string, a number, a duration or a size")
	return 0, 0
}
