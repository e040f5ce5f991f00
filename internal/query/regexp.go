package query

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"
)

// newRegexp compiles an expression, unless its program has more than budget
// instructions. Matching time grows with that number, which it returns.
func newRegexp(field, expr string, budget int) (n *Node, cost int, err error) {
	tree, err := syntax.Parse(expr, syntax.Perl)
	if bad := (*syntax.Error)(nil); errors.As(err, &bad) {
		return nil, 0, fmt.Errorf("bad expression: %s: %q", bad.Code, bad.Expr)
	} else if err != nil {
		return nil, 0, err
	}
	if cost = expressionCost(tree); cost > budget {
		return nil, 0, fmt.Errorf("the expressions are too costly: a query's may have %d steps, once repeats are written out", MaxExpressionCost)
	}
	re, err := regexp.Compile(expr)
	if err != nil {
		return nil, 0, err
	}
	n = &Node{Op: Regexp, Field: field, Value: expr, re: re, cost: cost}
	longest := ""
	for _, literal := range requiredLiterals(nil, tree) {
		// An expression's U+FFFD also matches invalid UTF-8, and one that ignores
		// case does so inside escapes too. Text matching does neither.
		for piece := range strings.FieldsFuncSeq(literal, func(r rune) bool { return r == utf8.RuneError || r == escape }) {
			n.Needles = append(n.Needles, Fold(piece))
			n.Terms = append(n.Terms, termsOf(piece, false, false)...)
			if len(piece) > len(longest) {
				longest = piece
			}
		}
	}
	if longest != "" {
		n.text = newTextMatcher(longest, false, false)
	}
	return n, cost, nil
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

// requiredLiterals appends strings that every match of re contains.
func requiredLiterals(dst []string, re *syntax.Regexp) []string {
	switch re.Op {
	case syntax.OpLiteral:
		return append(dst, string(re.Rune))
	case syntax.OpRepeat:
		if re.Min == 0 {
			return dst
		}
		fallthrough
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		for _, sub := range re.Sub {
			dst = requiredLiterals(dst, sub)
		}
	}
	return dst
}
