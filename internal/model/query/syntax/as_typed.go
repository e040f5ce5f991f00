package syntax

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/query"
)

// localhost:8080 is spelled like a filter, and "got -5" like a negation. Each keeps
// that meaning, and also matches the lines that say just what was typed.

// ownFields are the fields that are filters wherever they are typed. Nearly every line has them.
var ownFields = []string{query.MessageField, "level", "host", "service"}

// isOnlyField reports whether a filter with this head never matches as text.
func (h head) isOnlyField() bool {
	return !h.mayBeText() && (h.quoted || slices.Contains(ownFields, h.name))
}

// orAsTyped returns the node for the lines that match n, or all of the conditions.
func (p *parser) orAsTyped(n *query.Node, conditions ...*query.Node) *query.Node {
	typed := query.AllOf(conditions...)
	p.asTyped = append(p.asTyped, typed)
	return query.AnyOf(n, typed)
}

// orWithoutField lets name:value, which was read as n from an offset, match as text in lines that lack the field.
func (p *parser) orWithoutField(n *query.Node, h head, start int) *query.Node {
	isGroup := p.src[start+h.length] == '('
	if h.isOnlyField() || isGroup || n.Op != query.Text && n.Op != query.Prefix {
		return n
	}
	typed := p.src[start:p.at]
	if n.Op == query.Prefix {
		typed = strings.TrimRight(typed, "*")
	}
	return p.orAsTyped(n, query.Negate(query.NewPresent(h.name)), query.NewText("", typed, true, n.Ends))
}

// orUnnegated lets the negation that was read as n, from an offset, match the lines that have its "-" or NOT as text.
// A negative number is enough for that. Anything else must come with the word that was typed beside it.
func (p *parser) orUnnegated(n *query.Node, field string, start int, followsTerm bool) *query.Node {
	typed := p.src[start:p.at]
	term, isMinus := strings.CutPrefix(typed, "-")
	if !isMinus {
		term = trimSpace(strings.TrimPrefix(typed, "NOT"))
	}
	if query.IsFilterField(field) || term == typed || !mayBePastedWord(term) {
		return n
	}
	if isMinus && (query.KindOf(term) == query.Number || query.KindOf(term) == query.Duration) && !strings.HasSuffix(term, ".") {
		return p.orAsTyped(n, query.NewText(field, typed, true, true), literalLeaf(field, query.Literal{Text: typed, StartsToken: true, EndsWord: true}))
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
	conditions := []*query.Node{query.NewText(field, typed, true, true)}
	if !isMinus {
		conditions = append(conditions, literalLeaf(field, query.Literal{Text: typed})) // not the English "not"
	}
	if typed[0] == '-' {
		conditions = append(conditions, literalLeaf(field, query.Literal{Text: typed, StartsToken: true, AnyCase: true}))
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

func literalLeaf(field string, l query.Literal) *query.Node {
	n, err := query.NewLiteral(field, l)
	if err != nil {
		panic(err) // the text is valid UTF-8, and short
	}
	return n
}

var pathPart = regexp.MustCompile(`^[\pL\d][\pL\d_.-]*$`)

// suspectExpression judges the expression that comes next, which may be a directory such as /api/.
func (p *parser) suspectExpression(field, expr string) {
	if p.suspicious && pathPart.MatchString(expr) && (field == query.MessageField || !slices.Contains(ownFields, field)) {
		typed := "/" + expr + "/"
		p.suspect(len(typed), query.Quote(typed), "A word between slashes was read as an expression, which matches without the slashes. A path goes in quotes.")
	}
}
