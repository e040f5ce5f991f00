package rules

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	resyntax "regexp/syntax"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

const (
	defaultWith  = "[masked]"
	maxWithBytes = 64
)

var groupReference = regexp.MustCompile(`\$(\d|\{)|\\\d`)

type mask struct {
	expression *query.Node
	with       string
	// words are as wordsOf gives them.
	words []string
	// dotted are as dottedNamesOf gives them.
	dotted []string
	// lowered is the expression in lower case.
	lowered string
}

func newMask(rule Rule, budget *query.Budget) (*mask, error) {
	expression, err := query.NewRegexp("", rule.Mask, budget)
	if err != nil {
		return nil, fmt.Errorf("mask: %w", err)
	}
	m := &mask{expression, *cmp.Or(rule.With, new(defaultWith)), wordsOf(rule.Mask), dottedNamesOf(rule.Mask), strings.ToLower(rule.Mask)}
	switch {
	case expression.FindsRaw(""):
		return nil, errors.New("the mask matches empty text: write + in place of *")
	case strings.Contains(rule.Mask, "\b"):
		return nil, errors.New(`the mask has a backspace, which is what \b means between double quotes: use single quotes`)
	case len(m.with) > maxWithBytes:
		return nil, fmt.Errorf("with can have at most %d bytes", maxWithBytes)
	case groupReference.MatchString(m.with) && strings.Contains(rule.Mask, "("):
		return nil, errors.New("with is plain text, and cannot name a group: the whole match is replaced")
	}
	return m, nil
}

// anyOf returns one leaf for some expressions that have been checked, or nil for none.
func anyOf(expressions []string) (*query.Node, error) {
	if len(expressions) == 0 {
		return nil, nil
	}
	either := &resyntax.Regexp{Op: resyntax.OpAlternate}
	for _, text := range expressions {
		tree, err := resyntax.Parse(text, resyntax.Perl)
		if err != nil {
			return nil, err
		}
		either.Sub = append(either.Sub, tree)
	}
	return query.NewRegexp("", either.String(), new(query.Budget))
}

// finds reports whether an expression matches in any view of a text.
func finds(expression *query.Node, text string) bool {
	if !hasEscapes(text) {
		return expression.FindsRaw(text)
	}
	for v := viewsOf(text); v != nil; v = v.from {
		if expression.FindsRaw(v.text) {
			return true
		}
	}
	return expression.FindsRaw(withBlankEscapes(text))
}

type span = query.Span

// spans returns the mask's matches in any view of a text, joined.
func (m *mask) spans(text string) (all []span) {
	if !hasEscapes(text) {
		return m.matches(text)
	}
	for v := viewsOf(text); v != nil; v = v.from {
		all = append(all, v.toText(m.matches(v.text))...)
	}
	return joined(append(all, m.matches(withBlankEscapes(text))...))
}

func (m *mask) matches(text string) []span {
	if !m.expression.FindsRaw(text) { // which is much quicker
		return nil
	}
	return m.expression.RawSpans(text)
}

// joined puts spans in order, and makes one of those that overlap, in place.
func joined(spans []span) []span {
	slices.SortFunc(spans, func(a, b span) int { return a.Start - b.Start })
	kept := spans[:0]
	for _, s := range spans {
		if last := len(kept) - 1; last >= 0 && s.Start < kept[last].End {
			kept[last].End = max(kept[last].End, s.End)
		} else if s.Start < s.End {
			kept = append(kept, s)
		}
	}
	return kept
}

// within returns what some joined spans cover of another, counted from its start.
func within(spans []span, outer span) (covered []span) {
	first, _ := slices.BinarySearchFunc(spans, outer.Start+1, func(s span, end int) int { return s.End - end })
	for _, s := range spans[first:] {
		if s.Start >= outer.End {
			break
		}
		covered = append(covered, span{Start: max(s.Start-outer.Start, 0), End: min(s.End, outer.End) - outer.Start})
	}
	return covered
}
