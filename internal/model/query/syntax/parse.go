// Package syntax reads our own query language, and builds a query.Plan. Text that is pasted from a log needs no
// escaping, so much of it is about telling syntax from text. Where a query may not mean what it seems to, it gives hints.
package syntax

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/query"
)

// The limits on a query. Each is far above what people type or paste.
const (
	MaxLength = 32 << 10 // bytes
	MaxDepth  = 64       // nested parentheses and negations
	MaxLeaves = 1024     // a pasted list of a few hundred IDs fits
)

// maxSteps bounds the work on text that is read twice, once as a filter and once as text.
const maxSteps = 4 * MaxLeaves

// maxScanned bounds the bytes that are searched for the ends of quotes and expressions. Each that is never closed takes the rest of the query.
const maxScanned = 128 * MaxLength

// Error is a mistake in a query, and where it is.
type Error struct {
	Offset  int // in bytes, from 0
	Column  int // in characters, from 1
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("bad query at column %d: %s", e.Column, e.Message) }

// Query is a plan, with the text that it was read from. It is immutable, and safe for concurrent use.
type Query struct {
	*query.Plan
	Source string

	// staged says that the text has a stage, even one that became a part of the Filter.
	staged bool
	typed  []typedStage
	// implied spells, with its bar, any stage on lines that the first stats needs and the text lacks.
	implied string
	// These say where the "|" of the first stats is, and that of the first top that follows another
	// stage on rows, and where a subquery starts. The last two are 0 if there is none.
	statsAt, lateTopAt, subqueryAt int

	mentions []mention
	// ofColumns has the filters on rows, which mentions lacks.
	ofColumns []mention
	made      []MadeField
	amounts   []amount
	timed     []string
	// asTyped has the nodes that are a term's second reading, as pasted text.
	asTyped     []*query.Node
	ambiguities []ambiguity
}

// Parse reads a query. A blank one matches every line. Errors are of type *Error.
//
//	query = [ or ] { "|" stage }
//	or    = and { "OR" and }
//	and   = unary { ["AND"] unary }
//	unary = ("NOT" | "-") unary | filter | "(" or ")" | leaf
func Parse(source string) (*Query, error) {
	p := parser{src: source}
	q, err := p.parse()
	return q, withQuotesOffered(err, source)
}

func (p *parser) parse() (*Query, error) {
	source := p.src
	if len(source) > MaxLength {
		return nil, p.errorAt(MaxLength, "a query may be %d bytes long, and this one is %d", MaxLength, len(source))
	}
	for i, r := range source {
		if r == utf8.RuneError && !strings.HasPrefix(source[i:], string(utf8.RuneError)) {
			return nil, p.errorAt(i, `invalid UTF-8; write such a byte as in $"\xff"`)
		}
	}
	p.skipSpace()
	if err := p.refuseLogQL(); err != nil {
		return nil, err
	}
	q, err := p.parseQuery()
	if err != nil {
		return nil, err
	}
	if p.rest() != "" {
		return nil, p.errorAt(p.at, `this ")" closes nothing; to search for it, put the text in quotes`)
	}
	q.ofColumns = p.ofColumns
	q.mentions, q.amounts, q.asTyped, q.subqueryAt = append(p.mentions, p.inner...), p.amounts, p.asTyped, p.subqueryAt
	q.ambiguities = p.ambiguities
	slices.SortStableFunc(q.mentions, func(a, b mention) int { return a.Start - b.Start })
	return q, nil
}

// parseQuery reads a filter and its stages.
func (p *parser) parseQuery() (q *Query, err error) {
	q = &Query{Plan: &query.Plan{Filter: query.Everything()}, Source: p.src}
	if !p.atStageEnd() {
		q.Filter, err = p.parseOr("")
	}
	if err == nil {
		err = p.parseStages(q)
	}
	return q, err
}

// MustParse is Parse for queries that are known to be right.
func MustParse(source string) *Query {
	q, err := Parse(source)
	if err != nil {
		panic(err)
	}
	return q
}

// MustEncode returns the encoded plan of a query that is known to be right.
func MustEncode(source string) query.Encoded {
	encoded, err := MustParse(source).Encode()
	if err != nil {
		panic(err)
	}
	return encoded
}

type parser struct {
	src        string
	suspicious bool // whether to look for other tools' habits
	// plainHabits adds the habits that look like plain text.
	plainHabits bool
	// sawOption says that a negation looks like a command's option.
	sawOption bool
	// forRule is as in ParseRule.
	forRule bool
	scope
	progress
	// ofColumns is that of the Query.
	ofColumns []mention
	// inner has the mentions inside subqueries.
	inner                  []mention
	subqueries, subqueryAt int

	depth int
	// These count work, even that of a reading which was given up.
	steps, scanned int
	budget         query.Budget
	asTyped        []*query.Node
}

// scope is the part of a parser that a subquery has for itself.
type scope struct {
	// start is where the query or the subquery starts.
	start int
	// inStages says that some stage has begun, and inWhere that a where stage or a function's condition has.
	inStages, inWhere bool
	// columns are those of the rows so far. It is nil before stats.
	columns  []string
	sortKeys int
}

// progress is the part of a parser that is put back when a reading is given up.
type progress struct {
	at, leaves int
	// previous is the shape of the last term, if it is in the same group.
	previous shape
	// textParens counts the parentheses that are text and still open, having
	// been opened inside a word, as in "connect(fd, addr)".
	textParens int
	// textBars counts the bars that are text.
	textBars int
	// amounts are the unquoted numbers, durations and addresses that filters look for.
	amounts     []amount
	mentions    []mention
	suspicions  []suspicion
	ambiguities []ambiguity
}

func (p *parser) errorAt(offset int, format string, args ...any) error {
	return &Error{
		Offset:  offset,
		Column:  utf8.RuneCountInString(p.src[:offset]) + 1,
		Message: fmt.Sprintf(format, args...),
	}
}

func (p *parser) rest() string { return p.src[p.at:] }

func (p *parser) skipSpace() { p.at = len(p.src) - len(trimSpace(p.rest())) }

func trimSpace(s string) string { return strings.TrimLeftFunc(s, unicode.IsSpace) }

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

func (p *parser) atGroupEnd() bool {
	return p.rest() == "" || p.rest()[0] == ')' && p.textParens == 0 || p.nextStage() != ""
}

// parseOr and the functions below it give field to every leaf that names none.
func (p *parser) parseOr(field string) (*query.Node, error) {
	var children []*query.Node
	for {
		n, err := p.parseAnd(field)
		if err != nil {
			return nil, err
		}
		children = append(children, n)
		if !p.takeOperator("OR", field) {
			return query.AnyOf(children...), nil
		}
	}
}

func (p *parser) parseAnd(field string) (*query.Node, error) {
	var children []*query.Node
	for {
		p.skipSpace()
		start := p.rest()
		n, err := p.parseUnary(field)
		if err != nil {
			return nil, err
		}
		children = append(children, n)
		p.previous = p.shapeOf(start)
		p.skipSpace()
		if p.atGroupEnd() || p.operatorLen("OR", field) > 0 {
			return query.AllOf(children...), nil
		}
		p.takeOperator("AND", field)
	}
}

func (p *parser) parseUnary(field string) (*query.Node, error) {
	p.skipSpace()
	if p.depth > MaxDepth {
		return nil, p.errorAt(p.at, "parentheses and negations may nest %d deep", MaxDepth)
	}
	p.depth++
	defer func() { p.depth-- }()

	start, followsTerm := p.at, p.previous != noShape
	p.steps++
	switch {
	case p.leaves >= MaxLeaves || p.steps > maxSteps:
		return nil, p.errorAt(p.at, "a query may have %d terms", MaxLeaves)
	case p.scanned > maxScanned:
		return nil, p.errorAt(p.at, "too many quotes or brackets are never closed; to search for them, put the text in double quotes")
	case p.atGroupEnd():
		return nil, p.errorAt(p.at, "expected something to search for")
	case startsJoiner(p.rest()):
		return nil, p.errorAt(p.at, "AND and OR need a term on each side; to search for the word, put it in quotes")
	case p.takeOperator("NOT", field), p.takeNegation():
		p.steps--
		n, err := p.parseUnary(field)
		if err != nil {
			return nil, err
		}
		return p.orUnnegated(query.Negate(n), field, start, followsTerm), nil
	}
	if strings.HasPrefix(p.rest(), "+") && p.shapeOf(p.rest()[1:]) > wordShape {
		p.at++ // Lucene's "must match", which every term here must
	}
	if err := p.refuseForeignTerm(); err != nil {
		return nil, err
	}
	if p.plainHabits && field == "" {
		p.suspectHabits(plainHabits, field)
	}
	p.suspectHabits(wideHabits, field)
	p.noteObject(field)
	if n, err := p.parseFilter(field); n != nil || err != nil {
		return n, err
	}
	return p.parseOperand(field)
}

// parseOperand reads a group or a leaf.
func (p *parser) parseOperand(field string) (*query.Node, error) {
	if strings.HasPrefix(p.rest(), "(") {
		return p.parseGroup(field)
	}
	p.leaves++
	return p.parseLeaf(field)
}

func (p *parser) parseGroup(field string) (*query.Node, error) {
	open, outer := p.at, p.textParens
	p.at++
	p.textParens, p.previous = 0, noShape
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
