package query

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// localhost:8080 is spelled like a filter, and "got -5" like a negation. Each keeps
// that meaning, and also matches the lines that say just what was typed.

// ownFields are the fields that are filters wherever they are typed. Nearly every line has them.
var ownFields = []string{MessageField, "level", "host", "service"}

// minusStarts is what comes before a minus that starts an option or a number. The one in web-5 or kube-proxy does not.
const minusStarts = `(?:^|[^\pL\pM\pN_-])`

// isOnlyField reports whether a filter with this head never matches as text.
func (h head) isOnlyField() bool {
	return !h.mayBeText() && (h.quoted || slices.Contains(ownFields, h.name))
}

// orAsTyped returns the node for the lines that match n, or all of the conditions.
func (p *parser) orAsTyped(n *Node, conditions ...*Node) *Node {
	for _, c := range conditions {
		p.addedLeaves++
		if c.Op == Regexp {
			p.addedCost += c.expression.cost
		}
	}
	typed := combine(And, conditions)
	typed.asTyped = true
	return combine(Or, []*Node{n, typed})
}

// orWithoutField lets name:value, which was read as n from an offset, match as text in lines that lack the field.
func (p *parser) orWithoutField(n *Node, h head, start int) *Node {
	isGroup := p.src[start+h.length] == '('
	if h.isOnlyField() || isGroup || n.Op != Text && n.Op != Prefix {
		return n
	}
	typed := p.src[start:p.at]
	if n.Op == Prefix {
		typed = strings.TrimRight(typed, "*")
	}
	return p.orAsTyped(n, negate(&Node{Op: Present, Field: h.name}), newText("", typed, true, n.Ends))
}

// orUnnegated lets the negation that was read as n, from an offset, match the lines that have its "-" or NOT as text.
// A negative number is enough for that. Anything else must come with the word that was typed beside it.
func (p *parser) orUnnegated(n *Node, field string, start int, followsTerm bool) *Node {
	typed := p.src[start:p.at]
	term, isMinus := strings.CutPrefix(typed, "-")
	if !isMinus {
		term = trimSpace(strings.TrimPrefix(typed, "NOT"))
	}
	if isFilterField(field) || term == typed || !mayBePastedWord(term) {
		return n
	}
	if isMinus && (KindOf(term) == Number || KindOf(term) == Duration) && !strings.HasSuffix(term, ".") {
		return p.orAsTyped(n, newText(field, typed, true, true), literalLeaf(field, minusStarts+`%s\b`, typed))
	}
	before, after := strings.TrimLeft(lastWord(p.src[:start]), "("), strings.TrimRight(firstWord(trimSpace(p.rest())), ")")
	switch {
	case followsTerm && mayBePastedWord(before):
		typed = p.src[strings.LastIndex(p.src[:start], before):p.at]
	case mayBePastedWord(after):
		typed = p.src[start : p.at+strings.Index(p.rest(), after)+len(after)]
	default:
		return n
	}
	if len(typed) > maxHabitLength {
		return n
	}
	conditions := []*Node{newText(field, typed, true, true)}
	if !isMinus {
		conditions = append(conditions, literalLeaf(field, "%s", typed)) // not the English "not"
	}
	if typed[0] == '-' {
		conditions = append(conditions, literalLeaf(field, minusStarts+"(?i:%s)", typed))
	}
	return p.orAsTyped(n, conditions...)
}

// mayBePastedWord reports whether s is one word with no sign of being meant as syntax.
func mayBePastedWord(s string) bool {
	if s == "" || len(s) > maxHabitLength || !utf8.ValidString(s) || strings.ContainsFunc(s, unicode.IsSpace) || strings.ContainsAny(s, "\"“()*|") {
		return false
	}
	h, isFilter := cutHead(strings.TrimPrefix(s, "-"))
	return !startsJoiner(s) && s != "NOT" && (!isFilter || !h.isOnlyField() && !strings.Contains(s, ":="))
}

// lastWord returns the last word of s, or more than maxHabitLength bytes of it.
func lastWord(s string) string {
	s = strings.TrimRightFunc(s, unicode.IsSpace)
	s = s[max(0, len(s)-maxHabitLength-1):]
	return s[len(strings.TrimRightFunc(s, func(r rune) bool { return !unicode.IsSpace(r) })):]
}

// literalLeaf returns the leaf for text in its own letter case, put into an expression.
// It is tried only on lines that have the text, so it does not count as one of the query's expressions.
func literalLeaf(field, format, text string) *Node {
	n, _, err := newRegexp(field, fmt.Sprintf(format, escapeSlashes(regexp.QuoteMeta(text))), MaxExpressionCost)
	if err != nil {
		panic(err) // the text is valid UTF-8, and short
	}
	return n
}

var pathPart = regexp.MustCompile(`^[\pL\d][\pL\d_.-]*$`)

// doubtExpression judges the expression that comes next, which may be a directory such as /api/.
func (p *parser) doubtExpression(field, expr string) {
	if p.doubting && pathPart.MatchString(expr) && (field == MessageField || !slices.Contains(ownFields, field)) {
		typed := "/" + expr + "/"
		p.doubt(len(typed), Quote(typed), "A word between slashes was read as an expression, which matches without the slashes. A path goes in quotes.")
	}
}
