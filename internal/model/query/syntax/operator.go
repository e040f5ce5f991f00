package syntax

import (
	"slices"
	"strings"
	"unicode"

	"github.com/shardlight/shardlight/internal/model/query"
)

// AND, OR and NOT are always operators. and, or and not are also English, so they
// are operators only where the terms beside them cannot be a pasted sentence.

// shape is how much a term looks like syntax.
type shape uint8

const (
	noShape     shape = iota // there is no term
	wordShape                // timeout
	markedShape              // "timeout", /timeout/, (timeout)
	filterShape              // level:error, level=error
)

// shapeOf judges the term at the start of s, past any negations.
func (p *parser) shapeOf(s string) shape {
	least := wordShape
	for range MaxDepth {
		rest := strings.TrimLeft(s, "-!+(")
		if strings.Contains(s[:len(s)-len(rest)], "(") {
			least, rest = markedShape, trimSpace(rest)
		}
		s = rest
		if !startsKeyword(s, "NOT") && !startsKeyword(s, "not") {
			break
		}
		s = trimSpace(s[len("not"):])
	}
	_, isExpression := p.cutExpression(s)
	_, _, isSingleQuoted := p.cutSingleQuoted(s)
	switch head, isFilter := cutHead(s); {
	case endsTerm(s):
		return noShape
	case isFilter && (head.operator != ":" || !head.spaced || startsComparison(s[head.length:])):
		return filterShape
	case startsQuote(s) || isExpression || isSingleQuoted:
		return markedShape
	}
	return least
}

func startsKeyword(s, word string) bool {
	after, ok := strings.CutPrefix(s, word)
	return ok && (endsTerm(after) || after[0] == '(' || after[0] == '"')
}

var symbols = map[string]string{"AND": "&&", "OR": "||"}

func startsJoiner(s string) bool {
	return startsKeyword(s, "AND") || startsKeyword(s, "OR") || startsKeyword(s, "&&") || startsKeyword(s, "||")
}

// operatorLen returns the length of the operator that comes next, in any of its
// spellings, or 0 if it does not. field is that of the enclosing group.
func (p *parser) operatorLen(operator, field string) int {
	rest := p.rest()
	if symbol := symbols[operator]; symbol != "" && startsKeyword(rest, symbol) {
		return len(symbol)
	}
	word := rest[:min(len(rest), len(operator))]
	if !strings.EqualFold(word, operator) || !startsKeyword(rest, word) {
		return 0
	}
	if word == operator || p.readsAsOperator(operator, field) {
		return len(word)
	}
	return 0
}

// readsAsOperator judges the and, or or not that comes next.
func (p *parser) readsAsOperator(operator, field string) bool {
	next := trimSpace(p.rest()[len(operator):])
	before, after := p.previous, p.shapeOf(next)
	switch {
	case after == noShape || startsJoiner(next) || operator == "NOT" && p.isEnglishNot():
		return false
	case query.IsFilterField(field):
		return true
	case operator == "NOT":
		return after == filterShape && before != wordShape
	}
	return min(before, after) >= markedShape && max(before, after) == filterShape
}

var (
	verbsBeforeNot = strings.Fields("am are be can could did do does had has have is may might must need shall should was were will would")
	wordsAfterNot  = strings.Fields("a allowed an authorized available defined enough exist found implemented permitted ready responding set supported valid yet")
)

// isEnglishNot reports whether the not that comes next is part of a common phrase.
func (p *parser) isEnglishNot() bool {
	before := strings.TrimRightFunc(p.src[:p.at], unicode.IsSpace)
	before = before[len(strings.TrimRightFunc(before, unicode.IsLetter)):]
	after := trimSpace(p.rest()[len("not"):])
	word := after[:len(after)-len(strings.TrimLeftFunc(after, unicode.IsLetter))]
	return slices.Contains(verbsBeforeNot, strings.ToLower(before)) ||
		slices.Contains(wordsAfterNot, strings.ToLower(word)) && p.shapeOf(after) == wordShape
}

func (p *parser) takeOperator(operator, field string) bool {
	length := p.operatorLen(operator, field)
	if length > 0 {
		p.at, p.previous = p.at+length, noShape
	}
	return length > 0
}

// takeNegation takes a "-" or "!" that negates. A "-" that stands alone, or starts
// "--flag" or "->", is text, and so is a "!" before a mere word.
func (p *parser) takeNegation() bool {
	if after, ok := strings.CutPrefix(p.rest(), "!"); ok {
		return p.shapeOf(after) > wordShape && p.take("!")
	}
	after, ok := strings.CutPrefix(p.rest(), "-")
	if !ok || endsTerm(after) || after[0] == '-' || after[0] == '>' {
		return false
	}
	p.suspectMinus()
	return p.take("-")
}
