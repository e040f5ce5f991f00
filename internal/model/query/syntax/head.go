package syntax

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/query"
)

// head is the start of a filter: a field's name and an operator.
type head struct {
	name     string
	operator string
	// nameLength, operatorEnd and length are offsets in the query, from the name's
	// start. length includes the space after the operator.
	nameLength, operatorEnd, length int
	quoted, spaced                  bool
}

// mayBeText reports whether the filter could also be text that was pasted from a line.
func (h head) mayBeText() bool {
	if h.quoted {
		return h.spaced || h.operator != ":" && h.operator != "=="
	}
	return h.operator != ":" || h.spaced || !isUsualName(h.name)
}

var filterOperators = []string{":", ">=", "<=", "!=", "==", "=~", "!~", "=", ">", "<"}

// cutHead reads the head at the start of s, if there is one and an operand follows it.
func cutHead(s string) (h head, ok bool) {
	h.quoted, h.nameLength = startsQuote(s), nameLen(s)
	h.name = s[:h.nameLength]
	if h.quoted {
		p := parser{src: s}
		h.name, _ = p.takeQuoted() // a mistake leaves no name
		h.nameLength = p.at
	}
	afterName := s[h.nameLength:]
	rest := trimSpace(afterName)
	spaceBefore := len(rest) < len(afterName)
	for _, operator := range filterOperators {
		if h.operator == "" && strings.HasPrefix(rest, operator) {
			h.operator = operator
		}
	}
	afterOperator := rest[len(h.operator):]
	operand := trimSpace(afterOperator)
	spaceAfter := len(operand) < len(afterOperator)
	h.operatorEnd, h.length, h.spaced = len(s)-len(afterOperator), len(s)-len(operand), spaceBefore || spaceAfter
	switch {
	case h.nameLength == 0 || h.operator == "":
		return h, false
	case h.operator == ":" && h.quoted && !spaceBefore:
		h.spaced = false // "level": "error", as in JSON
		return h, true
	case endsTerm(operand) || h.name == "" || spaceAfter && (startsJoiner(operand) || startsKeyword(operand, "NOT")):
		return h, false
	case h.operator == ":" && !h.spaced:
		return h, !isPasted(h.name, firstWord(operand))
	case h.operator == ":":
		return h, spaceAfter
	}
	return h, spaceBefore == spaceAfter || startsComparison(h.operator)
}

// maxLookAhead bounds the text that is read to judge one term, so that parsing stays linear.
const maxLookAhead = 1024

// firstWord returns s up to its first space, or as much of that as is looked at.
func firstWord(s string) string {
	s = s[:min(len(s), maxLookAhead)]
	if end := strings.IndexFunc(s, unicode.IsSpace); end >= 0 {
		return s[:end]
	}
	return s
}

// nameLen returns the length of the unquoted name that s may start with, or 0.
func nameLen(s string) int {
	name := firstWord(s)
	if end := strings.IndexAny(name, ":=!<>\"'?&,;{}|*~"); end >= 0 {
		name = name[:end]
	}
	first, _ := utf8.DecodeRuneInString(name)
	// Digits, alone or with a T, are a time or an address: 12:30, 2027-01-05T10:00, 10.0.0.1:80.
	startsWell := startsUsualName(first) || first == '$' || unicode.IsDigit(first) && !allIn(name, "0123456789-./T")
	if !startsWell || strings.Count(name, "(") != strings.Count(name, ")") || strings.Index(name, ")") < strings.Index(name, "(") {
		return 0
	}
	return len(name)
}

func startsUsualName(r rune) bool { return unicode.IsLetter(r) || r == '_' || r == '@' }

// isUsualName reports whether name:value tests only the field, in a line that has it.
func isUsualName(name string) bool {
	first, size := utf8.DecodeRuneInString(name)
	return startsUsualName(first) && !strings.ContainsFunc(name[size:], func(r rune) bool {
		return query.IsSeparator(r) && r != '_' && r != '.' && r != '-'
	})
}

// spellName returns a field's name, in quotes if it needs them.
func spellName(name string) string {
	if isUsualName(name) {
		return name
	}
	return query.Quote(name)
}

// allIn reports whether each character of s is in a set.
func allIn(s, set string) bool { return strings.Trim(s, set) == "" }
