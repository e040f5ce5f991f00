package query

import (
	"strings"

	"github.com/shardlight/shardlight/internal/model/template"
)

const patternCall = "pattern("

// AppendTemplate appends the template of a message.
func AppendTemplate(dst []byte, message string) []byte { return template.Append(dst, shown(message)) }

// parseOfPattern reads pattern("..."), or returns nil and takes nothing if that does not come next.
func (p *parser) parseOfPattern(field string) *Node {
	inside, ok := strings.CutPrefix(p.rest(), patternCall)
	if !ok || isFilterField(field) || !startsQuote(inside) {
		return nil
	}
	start := p.at
	p.at += len(patternCall)
	pattern, err := p.takeQuoted()
	if err != nil || !p.take(")") || !endsTerm(p.rest()) {
		p.at = start
		return nil
	}
	return &Node{Op: OfPattern, Field: MessageField, Value: pattern}
}

// SpellPattern returns the term for the lines of a pattern.
func SpellPattern(pattern string) string { return patternCall + Quote(pattern) + ")" }

func (n *Node) matchOfPattern(message string) bool {
	var room [512]byte
	return template.Match(n.Value, asString(AppendTemplate(room[:0], message)))
}
