package query

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The limits on a query. Each is far above what people type or paste.
const (
	MaxLength         = 32 << 10 // bytes
	MaxDepth          = 64       // nested parentheses and negations
	MaxLeaves         = 1024     // a pasted list of a few hundred IDs fits
	MaxExpressionCost = 2000     // steps, over all of a query's expressions
)

// Error is a mistake in a query, and where it is.
type Error struct {
	Offset  int // in bytes, from 0
	Column  int // in characters, from 1
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("bad query at column %d: %s", e.Column, e.Message) }

// Parse reads a query. A blank one matches every line. Errors are of type *Error.
//
//	or    = and { "OR" and }
//	and   = unary { ["AND"] unary }
//	unary = ("NOT" | "-") unary | [field ":"] ( "(" or ")" | leaf )
func Parse(source string) (*Query, error) {
	p := parser{src: source}
	if len(source) > MaxLength {
		return nil, p.errorAt(MaxLength, "a query may be %d bytes long, and this one is %d", MaxLength, len(source))
	}
	for i, r := range source {
		if r == utf8.RuneError && !strings.HasPrefix(source[i:], string(utf8.RuneError)) {
			return nil, p.errorAt(i, "invalid UTF-8")
		}
	}
	if p.skipSpace(); p.rest() == "" {
		return &Query{Source: source, Root: &Node{Op: All}}, nil
	}
	root, err := p.parseOr("")
	if err != nil {
		return nil, err
	}
	if p.rest() != "" {
		return nil, p.errorAt(p.at, `this ")" closes nothing; to search for it, put the text in quotes`)
	}
	return &Query{Source: source, Root: root}, nil
}

// MustParse is Parse for queries that are known to be right.
func MustParse(source string) *Query {
	q, err := Parse(source)
	if err != nil {
		panic(err)
	}
	return q
}

type parser struct {
	src string
	at  int

	depth, leaves, cost int
	// textParens counts the parentheses that are text and still open, having
	// been opened inside a word, as in "connect(fd, addr)".
	textParens int
}

func (p *parser) errorAt(offset int, format string, args ...any) error {
	return &Error{
		Offset:  offset,
		Column:  utf8.RuneCountInString(p.src[:offset]) + 1,
		Message: fmt.Sprintf(format, args...),
	}
}

func (p *parser) rest() string { return p.src[p.at:] }

func (p *parser) skipSpace() {
	p.at = len(p.src) - len(strings.TrimLeftFunc(p.rest(), unicode.IsSpace))
}

func (p *parser) take(prefix string) bool {
	if !strings.HasPrefix(p.rest(), prefix) {
		return false
	}
	p.at += len(prefix)
	return true
}

// endsTerm reports whether a term can end just before s.
func endsTerm(s string) bool {
	r, _ := utf8.DecodeRuneInString(s)
	return s == "" || r == ')' || unicode.IsSpace(r)
}

func (p *parser) atKeyword(word string) bool {
	after, ok := strings.CutPrefix(p.rest(), word)
	return ok && (endsTerm(after) || after[0] == '(' || after[0] == '"')
}

func (p *parser) takeKeyword(word string) bool { return p.atKeyword(word) && p.take(word) }

func (p *parser) atGroupEnd() bool {
	return p.rest() == "" || p.rest()[0] == ')' && p.textParens == 0
}

// parseOr and the functions below it give field to every leaf that names none.
func (p *parser) parseOr(field string) (*Node, error) {
	var children []*Node
	for {
		n, err := p.parseAnd(field)
		if err != nil {
			return nil, err
		}
		if children = append(children, n); !p.takeKeyword("OR") {
			return combine(Or, children), nil
		}
	}
}

func (p *parser) parseAnd(field string) (*Node, error) {
	var children []*Node
	for {
		n, err := p.parseUnary(field)
		if err != nil {
			return nil, err
		}
		children = append(children, n)
		if p.skipSpace(); p.atGroupEnd() || p.atKeyword("OR") {
			return combine(And, children), nil
		}
		p.takeKeyword("AND")
	}
}

// combine joins nodes under And or Or, flattening those of the same kind.
func combine(op Op, nodes []*Node) *Node {
	n := &Node{Op: op}
	for _, c := range nodes {
		switch {
		case c.Op == op:
			n.Children = append(n.Children, c.Children...)
		case c.Op == All && op == Or:
			return c
		case c.Op != All:
			n.Children = append(n.Children, c)
		}
	}
	switch len(n.Children) {
	case 0:
		return &Node{Op: All}
	case 1:
		return n.Children[0]
	}
	return n
}

func (p *parser) parseUnary(field string) (*Node, error) {
	p.skipSpace()
	if p.depth > MaxDepth {
		return nil, p.errorAt(p.at, "parentheses and negations may nest %d deep", MaxDepth)
	}
	p.depth++
	defer func() { p.depth-- }()

	switch {
	case p.atGroupEnd():
		return nil, p.errorAt(p.at, "expected something to search for")
	case p.atKeyword("AND"), p.atKeyword("OR"):
		return nil, p.errorAt(p.at, "AND and OR need a term on each side; to search for the word, put it in quotes")
	case p.takeKeyword("NOT"), p.takeMinus():
		n, err := p.parseUnary(field)
		if err != nil {
			return nil, err
		}
		if n.Op == Not {
			return n.Children[0], nil
		}
		return &Node{Op: Not, Children: []*Node{n}}, nil
	}
	name, err := p.takeFieldName()
	if err != nil {
		return nil, err
	}
	if name != "" {
		field = name
	}
	if p.rest()[0] == '(' {
		return p.parseGroup(field)
	}
	if p.leaves++; p.leaves > MaxLeaves {
		return nil, p.errorAt(p.at, "a query may have %d terms", MaxLeaves)
	}
	return p.parseLeaf(field)
}

// takeMinus takes a "-" that negates. One that stands alone, or starts "--flag"
// or "->", is text.
func (p *parser) takeMinus() bool {
	after, ok := strings.CutPrefix(p.rest(), "-")
	return ok && !endsTerm(after) && after[0] != '-' && after[0] != '>' && p.take("-")
}

func (p *parser) parseGroup(field string) (*Node, error) {
	open, outer := p.at, p.textParens
	p.at++
	p.textParens = 0
	n, err := p.parseOr(field)
	if err != nil {
		return nil, err
	}
	if !p.take(")") {
		return nil, p.errorAt(open, `this "(" is never closed; to search for it, put the text in quotes`)
	}
	p.textParens = outer
	return n, nil
}
