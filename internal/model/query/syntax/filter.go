package syntax

import (
	"strings"

	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
)

// name:value is a filter in any line that has the field. Other spellings, such as order=88-4123
// and "error: disk full", are also what such lines say. They match the field or the text.

// parseFilter reads a filter, or returns nil and takes nothing if none comes next.
// outer is the field of the enclosing group.
func (p *parser) parseFilter(outer string) (*query.Node, error) {
	h, ok := cutHead(p.rest())
	if !ok || h.mayBeText() && outer != "" || h.spaced && p.startsOtherTerm(p.rest()[h.length:]) {
		return nil, nil
	}
	if err := p.refuseForeignFilter(h); err != nil {
		return nil, err
	}
	if err := pushed.CheckName(h.name); err != nil {
		return nil, p.errorAt(p.at, "%v", err)
	}
	before, subqueries := p.progress, p.subqueries
	p.noteEscapedName(h)
	p.mentions = append(p.mentions, mention{Field: Field{h.name, h.mayBeText()}, Span: query.Span{Start: p.at, End: p.at + h.nameLength}})
	p.at += h.length
	n, err := p.parseTail(h, before.at)
	p.mentions[len(before.mentions)].termEnd = p.at
	if p.subqueries > subqueries { // That is no pasted text, whatever the field's name.
		return n, err
	}
	if !h.mayBeText() {
		if err == nil && outer == "" {
			n = p.orWithoutField(n, h, before.at)
		}
		return n, err
	}
	if err != nil || !endsTerm(p.rest()) {
		if err == nil { // It is text only because more is stuck to it, as in host="w-1"*0.
			before.ambiguities = p.ambiguities
		}
		p.progress = before
		return nil, p.keepRefusal(h, err)
	}
	switch {
	case h.name == query.ClusterField && h.operator == "!=":
		return query.Negate(n), nil
	case h.name == query.ClusterField: // No line's text may pass for its origin.
		return n, nil
	case h.operator == "!=":
		asLogged := textLeaf("", splitWildcards(h.name+"="+p.src[before.at+h.length:p.at], false))
		return query.Negate(query.AnyOf(n, asLogged)), nil
	}
	return query.AnyOf(n, p.asText(h, before)), nil
}

// keepRefusal returns the error of a reading that was given up, if the text
// could not have been pasted: a range that has bounds of the wrong kind.
func (p *parser) keepRefusal(h head, err error) error {
	if bracketRange.MatchString(p.rest()[h.length:]) && !h.spaced {
		return err
	}
	return nil
}

// startsOtherTerm reports whether what follows "name: " is a term in its own right.
func (p *parser) startsOtherTerm(s string) bool {
	word := firstWord(s)
	isNegation := strings.HasPrefix(s, "-") && query.KindOf(strings.TrimRight(word, ")")) == query.Untyped
	return isNegation || word == "|" || strings.HasSuffix(word, ":") || !strings.HasPrefix(s, "(") && p.shapeOf(s) == filterShape
}

// parseTail reads what follows a filter's head, which started at an offset.
func (p *parser) parseTail(h head, start int) (*query.Node, error) {
	switch {
	case h.name == "":
		return nil, p.errorAt(start, "a field's name cannot be empty")
	case endsTerm(p.rest()):
		return nil, p.errorAt(p.at, "expected a value for the field %q", h.name)
	case h.operator == ":":
		if !h.spaced && strings.HasPrefix(p.rest(), "in(") {
			if n, err := p.parseSubquery(h.name); n != nil || err != nil {
				return n, err
			}
		}
		return p.parseOperand(h.name)
	case strings.HasSuffix(h.operator, "~") || strings.HasPrefix(p.rest(), "(") || h.operator == "==" && strings.HasPrefix(p.rest(), "="):
		return nil, p.errorAt(p.at, "expected a value; for a group, write %s:(a OR b)", spellName(h.name))
	}
	p.leaves++
	if startsComparison(h.operator) {
		return p.parseCompare(h.name, h.operator)
	}
	if n, err := p.parseRange(h.name); n != nil || err != nil {
		return n, err
	}
	p.suspectWholeValue(h, start)
	valueStart := p.at
	pieces, err := p.takePieces(h.name)
	if err != nil {
		return nil, err
	}
	if len(pieces) == 1 && pieces[0].Wildcard == '*' {
		return textLeaf(h.name, pieces), nil
	}
	return p.noteSpelling(query.NewPattern(h.name, pieces, true), valueStart), nil
}

// asText returns the filter that was just read, from before, as text.
func (p *parser) asText(h head, before progress) *query.Node {
	after := p.progress
	defer func() { p.progress = after }()
	typed := p.src[before.at:after.at]
	if h.spaced {
		// The words of "error: disk" may lie apart, as any terms may.
		p.at, p.textParens = before.at+h.length, before.textParens
		operand, err := p.parseOperand("")
		if err == nil && p.at == after.at {
			terms := []*query.Node{query.NewText("", h.name, true, true), query.NewText("", h.operator, true, true), operand}
			if typed[:h.operatorEnd] == h.name+h.operator {
				terms = []*query.Node{query.NewText("", typed[:h.operatorEnd], true, true), operand}
			}
			return query.AllOf(terms...)
		}
	}
	return textLeaf("", splitWildcards(typed, false))
}
