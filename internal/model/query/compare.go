package query

import (
	"regexp"
	"strings"
)

// This file reads comparisons and ranges.

func startsComparison(s string) bool { return strings.HasPrefix(s, ">") || strings.HasPrefix(s, "<") }

func (p *parser) parseCompare(field, relation string) (*Node, error) {
	p.skipSpace()
	start := p.at
	pieces, err := p.takePieces("")
	if err != nil {
		return nil, err
	}
	n := newCompare(field, relation, joinPieces(pieces, verbatim))
	if n.Kind == Untyped {
		return nil, p.errorAt(start, "expected a number, a duration or an address after %q. %s", relation, boundAdvice)
	}
	return n, nil
}

const boundAdvice = "Times belong in from and to, and text in quotes"

func newCompare(field, relation, bound string) *Node {
	o := parseOperand(bound)
	return &Node{Op: Compare, Field: field, Value: bound, Kind: o.kind, relation: relation, operand: o}
}

var bracketRange = regexp.MustCompile(`^([\[{])\s*(\S{1,64})\s+(?i:TO)\s+(\S{1,64}?)\s*([\]}])`)

// parseRange reads [500 TO 599] or 500..599, or returns nil and takes nothing.
func (p *parser) parseRange(field string) (*Node, error) {
	if parts := bracketRange.FindStringSubmatch(p.rest()); parts != nil {
		relations := map[string]string{"[": ">=", "{": ">", "]": "<=", "}": "<"}
		var bounds []*Node
		for _, b := range [][2]string{{parts[1], parts[2]}, {parts[4], parts[3]}} {
			if b[1] != "*" {
				bounds = append(bounds, newCompare(field, relations[b[0]], b[1]))
			}
		}
		if len(bounds) > 0 && (bounds[0].Kind == Untyped || bounds[0].Kind != bounds[len(bounds)-1].Kind) {
			return nil, p.errorAt(p.at, "a range's ends must both be numbers, durations or addresses, as in [500 TO 599]. %s", boundAdvice)
		}
		p.at += len(parts[0])
		if len(bounds) == 0 {
			return textLeaf(field, []piece{{wildcard: '*'}}), nil
		}
		return combine(And, bounds), nil
	}
	word, _, _ := strings.Cut(firstWord(p.rest()), ")")
	low, high, _ := strings.Cut(word, "..")
	from, to := newCompare(field, ">=", low), newCompare(field, "<=", high)
	if from.Kind == Untyped || from.Kind != to.Kind || len(word) == maxLookAhead {
		return nil, nil
	}
	p.at += len(word)
	return combine(Or, []*Node{combine(And, []*Node{from, to}), newText(field, word, true, true)}), nil
}
