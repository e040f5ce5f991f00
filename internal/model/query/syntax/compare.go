package syntax

import (
	"regexp"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

// This file reads comparisons and ranges.

func startsComparison(s string) bool { return strings.HasPrefix(s, ">") || strings.HasPrefix(s, "<") }

func (p *parser) parseCompare(field, relation string) (*query.Node, error) {
	p.skipSpace()
	start := p.at
	pieces, err := p.takePieces("")
	if err != nil {
		return nil, err
	}
	n := query.NewCompare(field, relation, query.Unquoted(pieces))
	if n.Kind == query.Untyped {
		return nil, p.errorAt(start, "expected a number, a duration or an address after %q. %s", relation, boundAdvice)
	}
	return n, nil
}

const boundAdvice = "Times belong in from and to, and text in quotes"

var bracketRange = regexp.MustCompile(`^([\[{])\s*(\S{1,64})\s+(?i:TO)\s+(\S{1,64}?)\s*([\]}])`)

// parseRange reads [500 TO 599] or 500..599, or returns nil and takes nothing.
func (p *parser) parseRange(field string) (*query.Node, error) {
	if parts := bracketRange.FindStringSubmatch(p.rest()); parts != nil {
		relations := map[string]string{"[": ">=", "{": ">", "]": "<=", "}": "<"}
		var bounds []*query.Node
		for _, b := range [][2]string{{parts[1], parts[2]}, {parts[4], parts[3]}} {
			if b[1] != "*" {
				bounds = append(bounds, query.NewCompare(field, relations[b[0]], b[1]))
			}
		}
		if len(bounds) > 0 && (bounds[0].Kind == query.Untyped || bounds[0].Kind != bounds[len(bounds)-1].Kind) {
			return nil, p.errorAt(p.at, "a range's ends must both be numbers, durations or addresses, as in [500 TO 599]. %s", boundAdvice)
		}
		p.at += len(parts[0])
		if len(bounds) == 0 {
			return textLeaf(field, []query.Piece{{Wildcard: '*'}}), nil
		}
		return query.AllOf(bounds...), nil
	}
	word, _, _ := strings.Cut(firstWord(p.rest()), ")")
	low, high, _ := strings.Cut(word, "..")
	from, to := query.NewCompare(field, ">=", low), query.NewCompare(field, "<=", high)
	if from.Kind == query.Untyped || from.Kind != to.Kind || len(word) == maxLookAhead {
		return nil, nil
	}
	p.at += len(word)
	return query.AnyOf(query.AllOf(from, to), query.NewText(field, word, true, true)), nil
}
