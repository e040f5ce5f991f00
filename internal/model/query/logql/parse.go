package logql

import (
	"fmt"
	"slices"
	"strings"
)

// The limits on a query. Each selection is a request to every shard.
const maxQueryBytes, maxOperands, maxFilters, MaxSelections = 16 << 10, 128, 256, 16

// Parse reads a query. A mistake is an *Error.
func Parse(text string) (e Expr, err error) {
	if len(text) > maxQueryBytes {
		return nil, fmt.Errorf("a query may be %d bytes long", maxQueryBytes)
	}
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case *Error:
			e, err = nil, failure
		default:
			panic(failure)
		}
	}()
	p := &parser{text: text}
	p.take()
	e = p.expr(0)
	if p.token != "" {
		p.unexpected("the end of the query")
	}
	if len(Selections(e)) > MaxSelections {
		p.fail("a query may have %d selectors", MaxSelections)
	}
	nameInside(e, nil)
	return e, nil
}

// The precedences of the operators.
const (
	ofOr = iota + 1
	ofAnd
	ofComparison
	ofSum
	ofProduct
	ofPower
)

var precedence = map[string]int{
	"or": ofOr, "and": ofAnd, "unless": ofAnd,
	"==": ofComparison, "!=": ofComparison, "<": ofComparison, "<=": ofComparison, ">": ofComparison, ">=": ofComparison,
	"+": ofSum, "-": ofSum, "*": ofProduct, "/": ofProduct, "%": ofProduct, "^": ofPower,
}

// expr reads operands for as long as the operators between them have more than some precedence.
func (p *parser) expr(above int) Expr {
	left := p.operand()
	for precedence[strings.ToLower(p.token)] > above {
		b := &Binary{left: p.asMetric(left), op: strings.ToLower(p.take()), matching: grouping{without: true}}
		matches := p.modifiers(b)
		b.right = p.asMetric(p.expr(min(precedence[b.op], ofProduct))) // so ^ groups from the right
		x, leftIsScalar := b.left.(Scalar)
		y, rightIsScalar := b.right.(Scalar)
		switch {
		case (leftIsScalar || rightIsScalar) && (matches || precedence[b.op] <= ofAnd):
			p.fail("and, or, unless, on and ignoring need series on both sides: write vector(0) for 0")
		case leftIsScalar && rightIsScalar:
			b.asBool = true
			value, _ := b.apply(float64(x), float64(y))
			left = Scalar(value)
		default:
			left = b
		}
	}
	return left
}

// modifiers reports whether there was an on or an ignoring.
func (p *parser) modifiers(b *Binary) bool {
	b.asBool = p.accept("bool")
	if b.asBool && precedence[b.op] != ofComparison {
		p.fail("only a comparison takes bool")
	}
	if !p.at("on", "ignoring") {
		return false
	}
	b.matching = *p.grouping()
	if p.at("group_left", "group_right") {
		if precedence[b.op] <= ofAnd {
			p.fail("%s takes no %s", b.op, p.token)
		}
		b.many = strings.ToLower(p.take())
		if p.at("(") {
			b.included = p.labelList()
		}
	}
	return true
}

func (p *parser) asMetric(e Expr) Expr {
	if _, isLogs := e.(*Logs); isLogs {
		p.fail("a metric is needed here, and not lines: write, say, count_over_time({…}[5m])")
	}
	return e
}

// series reads an expression that gives series.
func (p *parser) series() Expr {
	e := p.asMetric(p.expr(0))
	if _, isScalar := e.(Scalar); isScalar {
		p.fail("series are needed here, and not a number: write vector(1) for 1")
	}
	return e
}

func (p *parser) operand() Expr {
	p.countOperand()
	word := strings.ToLower(p.token)
	switch {
	case p.at("{"):
		l := p.selector()
		p.pipeline(l, nil)
		return l
	case p.accept("-"):
		return Scalar(-p.number())
	case p.accept("+") || isAmount(word):
		return Scalar(p.number())
	case p.accept("("):
		return closed(p, p.expr(0))
	case p.accept("vector"):
		p.expect("(")
		return closed(p, Vector(p.number()))
	case p.accept("label_replace"):
		return p.labelReplace()
	case overTime[word].reduce != nil:
		return p.rangeFunction()
	case overSeries[word] != nil || p.at("topk", "bottomk", "sort", "sort_desc"):
		return p.aggregation()
	case isName(word) && p.peek() == "(":
		p.fail("the function %.60s is not supported", word)
	}
	p.unexpected(`a selector such as {app="web"}, or a function`)
	return nil
}

// closed reads the parenthesis after something.
func closed[T any](p *parser, inside T) T {
	p.expect(")")
	return inside
}

func (p *parser) countOperand() {
	p.operands++
	if p.operands > maxOperands {
		p.fail("a query may have %d operands and parentheses", maxOperands)
	}
}

func (p *parser) labelReplace() Expr {
	p.expect("(")
	r := &LabelReplace{of: p.series()}
	for _, argument := range []*string{&r.label, &r.replacement, &r.source, &r.match} {
		p.expect(",")
		*argument = p.quoted()
	}
	if !isName(r.label) {
		p.fail("%.60q cannot be a label", r.label)
	}
	p.checkExpression(r.match)
	return closed(p, r)
}

// optionalGrouping returns nil if there is none.
func (p *parser) optionalGrouping() *grouping {
	if !p.at("by", "without") {
		return nil
	}
	return p.grouping()
}

func (p *parser) grouping() *grouping {
	without := p.at("without", "ignoring")
	p.take()
	return &grouping{without: without, labels: p.labelList()}
}

func (p *parser) labelList() (labels []string) {
	p.expect("(")
	if !p.at(")") {
		p.list(func() { labels = append(labels, p.label()) })
	}
	return closed(p, labels)
}

func (p *parser) aggregation() Expr {
	a := &Aggregation{function: strings.ToLower(p.take())}
	by := p.optionalGrouping()
	p.expect("(")
	if a.function == "topk" || a.function == "bottomk" {
		k := p.number()
		a.k = int(k)
		if a.k < 1 || float64(a.k) != k {
			p.fail("%s takes a whole number above zero", a.function)
		}
		p.expect(",")
	}
	a.of = closed(p, p.series())
	if by == nil {
		by = p.optionalGrouping()
	}
	if by != nil {
		a.grouping = *by
		if strings.HasPrefix(a.function, "sort") {
			p.fail("%s takes no by or without", a.function)
		}
	}
	// The nodes can make such a sum, and then send far fewer series.
	if r, ok := a.of.(*Range); ok && a.function == "sum" && r.grouping == nil && overTime[r.function].adds {
		r.grouping = &grouping{slices.DeleteFunc(a.grouping.labels, func(label string) bool { return label == r.unwrapped }), a.grouping.without}
		return r
	}
	return a
}

func (p *parser) rangeFunction() Expr {
	r := &Range{function: strings.ToLower(p.take())}
	p.expect("(")
	if r.function == "quantile_over_time" {
		r.quantile = p.number()
		p.expect(",")
	}
	p.logsInRange(r)
	f := overTime[r.function]
	switch {
	case r.window == 0:
		p.unexpected("a range above zero such as [5m]")
	case r.unwrapped == "" && f.takes == values:
		p.fail("%s needs | unwrap LABEL", r.function)
	case r.unwrapped != "" && !slices.Contains([]input{values, linesOrValues}, f.takes):
		p.fail("%s takes no unwrap", r.function)
	}
	p.expect(")")
	r.grouping = p.optionalGrouping()
	if r.grouping != nil && (f.adds || f.takes != values) {
		p.fail("%s takes no by or without: put sum by (…) around it", r.function)
	}
	if r.function == absentOverTime {
		r.grouping = new(grouping)
	}
	return r
}

// logsInRange reads a selector, and then a pipeline and a range in either order.
func (p *parser) logsInRange(r *Range) {
	if p.accept("(") {
		p.countOperand()
		p.logsInRange(r)
		p.expect(")")
	} else {
		r.Logs = p.selector()
	}
	p.pipeline(r.Logs, r)
	if r.window != 0 || !p.accept("[") {
		return
	}
	r.window = p.duration()
	p.expect("]")
	if p.accept("offset") {
		ahead := p.accept("-")
		r.offset = p.duration()
		if ahead {
			r.offset = -r.offset
		}
	}
	p.pipeline(r.Logs, r)
}
