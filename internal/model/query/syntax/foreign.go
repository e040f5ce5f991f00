package syntax

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

// Other tools' syntax would find nothing if it were read as text, and the answer
// would be marked complete. This file refuses it, and gives our spelling.

func (p *parser) refuse(syntax, spelling string) error {
	return p.errorAt(p.at, "%s is another tool's syntax; write %s, or put the text in quotes to search for it", syntax, spelling)
}

const foreignString = `("(?:[^"\\]|\\.)*"|` + "`[^`]*`" + `|'[^']*')`

var (
	logQLSelector = regexp.MustCompile(`^\s*[{,]\s*([\pL_][\pL\d_.]*)\s*(=~|!~|!=|=)\s*` + foreignString)
	logQLFilter   = regexp.MustCompile(`^[\s,}]*(\|=|\|~|!=|!~)\s*` + foreignString)
	lineFilter    = regexp.MustCompile(`^(\|=|\|~)\s*` + foreignString)
	quotedOperand = regexp.MustCompile(`^` + foreignString)
	proximity     = regexp.MustCompile(`^("(?:[^"\\]|\\.)*")[~^]\d`)
)

// refuseLogQL refuses a query that starts with a stream selector, and translates it.
func (p *parser) refuseLogQL() error {
	rest := p.rest()
	if !strings.HasPrefix(rest, "{") {
		return nil
	}
	var terms []string
	for parts := logQLSelector.FindStringSubmatch(rest); parts != nil; parts = logQLSelector.FindStringSubmatch(rest) {
		terms, rest = append(terms, spellLabelFilter(parts[1], parts[2], unquoteForeign(parts[3]))), rest[len(parts[0]):]
	}
	if len(terms) == 0 {
		return nil
	}
	for parts := logQLFilter.FindStringSubmatch(rest); parts != nil; parts = logQLFilter.FindStringSubmatch(rest) {
		terms, rest = append(terms, spellLineFilter(parts[1], unquoteForeign(parts[2]))), rest[len(parts[0]):]
	}
	return p.refuse("a selector in braces", strings.Join(terms, " "))
}

func unquoteForeign(quoted string) string {
	if text, err := strconv.Unquote(quoted); err == nil {
		return text
	}
	return quoted[1 : len(quoted)-1]
}

func minusFor(operator string) string {
	if operator[0] == '!' {
		return "-"
	}
	return ""
}

func spellLabelFilter(name, operator, value string) string {
	if strings.HasSuffix(operator, "~") {
		return minusFor(operator) + spellName(name) + ":/^(?:" + query.EscapeSlashes(value) + ")$/"
	}
	return minusFor(operator) + spellName(name) + ":=" + query.Quote(value)
}

func spellLineFilter(operator, value string) string {
	if strings.HasSuffix(operator, "~") {
		return minusFor(operator) + "/" + query.EscapeSlashes(value) + "/"
	}
	return minusFor(operator) + "*" + query.Quote(value) + "*"
}

// refuseForeignTerm judges the term that comes next.
func (p *parser) refuseForeignTerm() error {
	rest := p.rest()
	if parts := lineFilter.FindStringSubmatch(rest); parts != nil {
		return p.refuse(parts[1], spellLineFilter(parts[1], unquoteForeign(parts[2])))
	}
	if err := p.judgeArithmetic(); err != nil {
		return err
	}
	if parts := proximity.FindStringSubmatch(rest); parts != nil {
		return p.refuse("a number after a phrase", parts[1]+" for the phrase, or its words without quotes")
	}
	return nil
}

// refuseForeignFilter judges the filter that comes next.
func (p *parser) refuseForeignFilter(h head) error {
	rest := p.rest()[h.length:]
	word, _, _ := strings.Cut(firstWord(rest), ")")
	if quoted := quotedOperand.FindString(rest); quoted != "" && strings.HasSuffix(h.operator, "~") {
		return p.refuse(h.operator, spellLabelFilter(h.name, h.operator, unquoteForeign(quoted)))
	}
	if h.operator != ":" || h.mayBeText() {
		return nil
	}
	name := spellName(h.name)
	switch quoted := quotedOperand.FindString(strings.TrimPrefix(rest, "~")); {
	case name == "_exists_" && !h.quoted:
		return p.refuse("_exists_", word+":*")
	case name == "_missing_" && !h.quoted:
		return p.refuse("_missing_", "-"+word+":*")
	case strings.HasPrefix(rest, "~") && quoted != "":
		return p.refuse(":~", name+":"+spellLineFilter("~", unquoteForeign(quoted)))
	case strings.HasPrefix(word, "!") && len(word) > 1:
		return p.refuse(":!", "-"+name+":"+word[1:])
	}
	return nil
}
