package query

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/base/find"
)

// expression is the operand of a Regexp leaf.
type expression struct {
	re *regexp.Regexp
	// cost is the work of matching one byte of text.
	cost int
	// parseCost is what parseCostOf says of it.
	parseCost int
	// seesEscapes says that the expression names ESC, and so reads values with their colours.
	seesEscapes bool
	// seesEnds says that the expression has a ^ or a $ that stands for an end of the whole value.
	seesEnds bool
	// seesLines says that it has one that stands for an end of a line.
	seesLines bool
	// parts are what every match passes through, unless seesEscapes is set.
	parts []*syntax.Regexp
	// plain is set if the expression is only text and gaps.
	plain *gappedText
	// composes says that the expression has a character beyond ASCII. The needles of /é/ have an e, which a matching value may lack.
	composes bool
	// needles stand in this order in every match, letter case aside.
	needles []string
	// program is compiled at the first match. automata has idle automata of it.
	program  func() *syntax.Prog
	automata sync.Pool
	// alphabet is worked out when an extract stage first needs it.
	alphabet func() *alphabet
}

// MaxExpressionCost bounds the steps of all of a plan's expressions.
const MaxExpressionCost = 2000

// Budget adds up the cost of one plan's expressions. Its zero value has spent nothing.
type Budget struct{ steps, parseCost int }

// NewRegexp returns the leaf for an RE2 expression, if the budget has room for it.
func NewRegexp(field, expr string, budget *Budget) (*Node, error) {
	budget.parseCost += parseCostOf(expr)
	if budget.parseCost > maxParseCost {
		return nil, errors.New(`the expressions are too costly: they have too many classes such as \pL, or ignore the case of very wide ranges`)
	}
	n, cost, err := newRegexp(field, expr, MaxExpressionCost-budget.steps)
	budget.steps += cost
	return n, err
}

// newRegexp compiles an expression, unless its program has more than budget
// instructions. Matching time grows with that number, which it returns.
func newRegexp(field, expr string, budget int) (n *Node, cost int, err error) {
	tree, err := syntax.Parse(expr, syntax.Perl)
	if bad, ok := errors.AsType[*syntax.Error](err); ok {
		return nil, 0, fmt.Errorf("bad expression: %s: %q", bad.Code, bad.Expr)
	} else if err != nil {
		return nil, 0, err
	}
	cost = expressionCost(tree)
	if cost > budget {
		return nil, 0, fmt.Errorf("the expressions are too costly: a query's may have %d steps, once repeats are written out", MaxExpressionCost)
	}
	re, err := regexp.Compile(withoutLargeTables(expr, tree, cost))
	if err != nil {
		return nil, 0, err
	}
	e := &expression{re: re, cost: cost, parseCost: parseCostOf(expr), seesEscapes: namesEscape(tree)}
	e.seesEnds, e.seesLines = hasOp(tree, syntax.OpBeginText, syntax.OpEndText), hasOp(tree, syntax.OpBeginLine, syntax.OpEndLine)
	e.program = sync.OnceValue(func() *syntax.Prog { return compile(tree) })
	e.alphabet = sync.OnceValue(func() *alphabet { return newAlphabet(e.program()) })
	n = &Node{Op: Regexp, Field: field, Value: expr, expression: e}
	if !e.seesEscapes {
		e.parts = sequenceOf(nil, tree)
		e.plain, e.composes = gappedTextOf(tree), slices.ContainsFunc(e.parts, spellsBeyondASCII)
		n.requireLiterals(e.parts)
		n.requireChoice(e.parts)
	}
	// The automaton itself skips to the expression's prefix.
	if prefix, _ := re.LiteralPrefix(); len(n.Needles) > 1 || len(n.Needles) == 1 && len(n.Needles[0]) > len(prefix) {
		e.needles = needlesToSeek(n.Needles)
	}
	return n, cost, nil
}

func (e *expression) match(v string, meter *Meter) bool {
	if !e.seesEscapes {
		v = Shown(v)
	}
	return e.matchBytes(v, meter)
}

// needlesToSeek returns the first few needles that are ASCII. Each is cut short, since it could be compared at length at every offset.
func needlesToSeek(all []string) (needles []string) {
	const mostNeedles, mostBytes = 4, 24
	for _, needle := range all {
		if IsASCII(needle) && len(needles) < mostNeedles {
			needles = append(needles, needle[:min(len(needle), mostBytes)])
		}
	}
	return needles
}

// lacksNeedles reports whether v surely has no match. A search for text takes a fiftieth of the time of an automaton's steps.
func (e *expression) lacksNeedles(v string) bool {
	rest := asBytes(v)
	for _, needle := range e.needles {
		at := find.Index(rest, needle)
		if at < 0 {
			return e.showsNeedles(v)
		}
		rest = rest[at+len(needle):]
	}
	return false
}

// showsNeedles reports whether v, if it has a match, has the ASCII of the leaf's needles and terms as it is stored.
func (e *expression) showsNeedles(v string) bool {
	return showsItsASCII(v) && (!e.composes || IsASCII(v))
}

// matchBytes is match with any colour codes left in.
func (e *expression) matchBytes(v string, meter *Meter) bool {
	if e.plain != nil && (!e.plain.anyCase || showsItsASCII(v)) {
		return e.plain.match(v, meter)
	}
	if e.lacksNeedles(v) {
		return false
	}
	a, ok := e.automata.Get().(*Automaton)
	if !ok {
		a = newAutomaton(e.program())
	}
	a.Meter = meter
	verdict := a.match(v)
	a.Meter = nil
	if a.Keep(0) {
		e.automata.Put(a)
	}
	if verdict != Overflowed {
		return verdict == Accepted
	}
	if work := len(v) * e.cost; meter == nil || work <= maxUnbroken {
		meter.Spend(work)
		return e.re.MatchString(v)
	}
	return e.re.MatchReader(&meteredReader{v, e.cost, meter})
}

// expressionCost estimates the size of the compiled program without building
// it. The parser bounds nested repeats, so this cannot overflow.
func expressionCost(re *syntax.Regexp) int {
	cost := 0
	for _, sub := range re.Sub {
		cost += expressionCost(sub)
	}
	switch re.Op {
	case syntax.OpLiteral:
		return len(re.Rune)
	case syntax.OpConcat:
		return cost
	case syntax.OpRepeat:
		return cost*max(re.Min, re.Max, 1) + 1
	}
	return cost + 1
}

// withoutLargeTables returns an expression that means the same, and that takes little memory once compiled. For one that
// starts with ^, package regexp gives each step its own table of the characters that may follow: 17 MB for /^\pL{990}$/.
func withoutLargeTables(expr string, tree *syntax.Regexp, cost int) string {
	const maxTableRunes = 16 << 10
	if cost*runesIn(tree) > maxTableRunes {
		return "(?:)" + expr
	}
	return expr
}

func runesIn(re *syntax.Regexp) int {
	runes := len(re.Rune)
	for _, sub := range re.Sub {
		runes += runesIn(sub)
	}
	return runes
}

func namesEscape(re *syntax.Regexp) bool {
	return re.Op == syntax.OpLiteral && slices.Contains(re.Rune, escape) || slices.ContainsFunc(re.Sub, namesEscape)
}

func spellsBeyondASCII(re *syntax.Regexp) bool { return isLiteral(re) && !IsASCII(string(re.Rune)) }

func hasOp(re *syntax.Regexp, ops ...syntax.Op) bool {
	return slices.Contains(ops, re.Op) || slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return hasOp(sub, ops...) })
}
