package query

import (
	"strconv"
	"strings"
	"unicode"
)

// parseLeaf reads what follows a field's name, or a term with no name.
func (p *parser) parseLeaf(field string) (*Node, error) {
	if field != "" {
		if p.take("=") {
			return p.parseExact(field)
		}
		for _, relation := range []string{">=", "<=", ">", "<"} {
			if p.take(relation) {
				return p.parseCompare(field, relation)
			}
		}
	}
	if expr, ok := cutExpression(p.rest()); ok {
		n, cost, err := newRegexp(field, expr, MaxExpressionCost-p.cost)
		if err != nil {
			return nil, p.errorAt(p.at, "%v", err)
		}
		p.at += len(expr) + len("//")
		p.cost += cost
		return n, nil
	}
	return p.parseText(field)
}

func (p *parser) parseExact(field string) (*Node, error) {
	if endsTerm(p.rest()) {
		return nil, p.errorAt(p.at, `expected a value after ":="; an empty one is written ""`)
	}
	value, err := p.takeValue()
	if err != nil {
		return nil, err
	}
	n := &Node{Op: Exact, Field: field, Value: value, Terms: termsOf(value, true, true)}
	if value != "" {
		n.Needles = []string{Fold(value)}
	}
	return n, nil
}

func (p *parser) parseCompare(field, relation string) (*Node, error) {
	p.skipSpace()
	start := p.at
	value, err := p.takeValue()
	if err != nil {
		return nil, err
	}
	bound, ok := parseNumber(value)
	if !ok {
		return nil, p.errorAt(start, "expected a number after %q; to search for text, put it in quotes", relation)
	}
	return &Node{Op: Compare, Field: field, Value: value, relation: relation, bound: bound}, nil
}

func (p *parser) parseText(field string) (*Node, error) {
	var text string
	var openStart, openEnd bool
	if strings.HasPrefix(strings.TrimPrefix(p.rest(), "*"), `"`) {
		openStart = p.take("*")
		var err error
		if text, err = p.takeQuoted(); err != nil {
			return nil, err
		}
		openEnd = p.take("*")
	} else {
		word := p.takeWord()
		text = strings.Trim(word, "*")
		openStart, openEnd = strings.HasPrefix(word, "*"), strings.HasSuffix(word, "*")
	}
	n := &Node{Op: Text, Field: field, Value: text}
	switch {
	case text == "" && (openStart || openEnd):
		if field == "" || field == MessageField {
			return &Node{Op: All}, nil
		}
		return &Node{Op: Present, Field: field}, nil
	case openStart && openEnd:
		n.Op = Substring
	case openStart:
		n.Op = Suffix
	case openEnd:
		n.Op = Prefix
	}
	n.text = newTextMatcher(text, !openStart, !openEnd)
	n.Terms = termsOf(text, !openStart, !openEnd)
	if text != "" {
		n.Needles = []string{n.text.folded}
	}
	return n, nil
}

func (p *parser) takeValue() (string, error) {
	if strings.HasPrefix(p.rest(), `"`) {
		return p.takeQuoted()
	}
	return p.takeWord(), nil
}

// takeWord takes unquoted text, up to a space or the ")" that ends a group.
func (p *parser) takeWord() string {
	rest := p.rest()
	end := len(rest)
scan:
	for i, r := range rest {
		switch {
		case r == '(':
			p.textParens++
		case r == ')' && p.textParens > 0:
			p.textParens--
		case r == ')' || unicode.IsSpace(r):
			end = i
			break scan
		}
	}
	p.at += end
	return rest[:end]
}

// takeQuoted takes text in double quotes. Inside them \" is a quote and \\ a
// backslash. Any other backslash stands for itself, as in "C:\temp\new".
func (p *parser) takeQuoted() (string, error) {
	var text strings.Builder
	for i := p.at + 1; i < len(p.src); i++ {
		if p.src[i] == '"' {
			p.at = i + 1
			return text.String(), nil
		}
		if strings.HasPrefix(p.src[i:], `\"`) || strings.HasPrefix(p.src[i:], `\\`) {
			i++
		}
		text.WriteByte(p.src[i])
	}
	return "", p.errorAt(p.at, "this quote is never closed")
}

var quoteEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// Quote spells any valid UTF-8 as a field name or a value in a query.
func Quote(s string) string { return `"` + quoteEscaper.Replace(s) + `"` }

// String spells the node as a query with the same meaning and no ambiguity.
func (n *Node) String() string {
	var parts []string
	for _, c := range n.Children {
		parts = append(parts, c.String())
	}
	field := ""
	if n.Field != "" {
		field = Quote(n.Field) + ":"
	}
	switch n.Op {
	case All, Present:
		return field + "*"
	case And:
		return "(" + strings.Join(parts, " AND ") + ")"
	case Or:
		return "(" + strings.Join(parts, " OR ") + ")"
	case Not:
		return "NOT " + parts[0]
	case Text:
		return field + Quote(n.Value)
	case Prefix:
		return field + Quote(n.Value) + "*"
	case Suffix:
		return field + "*" + Quote(n.Value)
	case Substring:
		return field + "*" + Quote(n.Value) + "*"
	case Exact:
		return field + "=" + Quote(n.Value)
	case Regexp:
		return field + "/" + n.Value + "/"
	case Compare:
		return field + n.relation + n.Value
	}
	return "op" + strconv.Itoa(int(n.Op))
}
