package syntax

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/shardlight/shardlight/internal/model/query"
)

// parseLeaf reads what follows a field's name and colon, or a term with no name.
func (p *parser) parseLeaf(field string) (*query.Node, error) {
	if field != "" {
		if p.take("=") {
			return p.parseExact(field)
		}
		for _, relation := range []string{">=", "<=", ">", "<"} {
			if p.take(relation) {
				return p.parseCompare(field, relation)
			}
		}
		if n, err := p.parseRange(field); n != nil || err != nil {
			return n, err
		}
	}
	if n := p.parseOfPattern(field); n != nil {
		return n, nil
	}
	start := p.at
	if expr, ok := p.cutExpression(p.rest()); ok {
		p.suspectExpression(field, expr)
		p.at += len(expr) + len("//")
		return p.parseRegexp(field, expr, start)
	}
	p.suspectTerm(field)
	p.noteObject(field)
	pieces, err := p.takePieces(field)
	if err != nil {
		return nil, err
	}
	return p.noteSpelling(textLeaf(field, pieces), start), nil
}

// parseExact reads what follows ":=". With stars, that is an expression for the whole value.
func (p *parser) parseExact(field string) (*query.Node, error) {
	start := p.at
	if endsTerm(p.rest()) {
		return nil, p.errorAt(start, `expected a value after ":="; an empty one is written ""`)
	}
	p.noteObject(field)
	pieces, err := p.takePieces(field)
	if err != nil {
		return nil, err
	}
	if len(pieces) == 1 && pieces[0].Wildcard == 0 {
		return query.NewExact(field, pieces[0].Text), nil
	}
	expr := []string{"(?s)^"}
	for _, each := range pieces {
		expr = append(expr, wildcardExpressions[each.Wildcard], regexp.QuoteMeta(each.Text))
	}
	return p.parseRegexp(field, query.EscapeSlashes(strings.Join(expr, ""))+"$", start)
}

var wildcardExpressions = map[byte]string{'*': `.*`, '?': `[\pL\p{Nd}?]`}

// textLeaf returns the simplest leaf for text and wildcards.
func textLeaf(field string, pieces []query.Piece) *query.Node {
	starts, ends := pieces[0].Wildcard != '*', pieces[len(pieces)-1].Wildcard != '*'
	inner := slices.DeleteFunc(slices.Clone(pieces), func(p query.Piece) bool { return p.Wildcard == '*' })
	switch {
	case len(inner) == 0 && query.IsFilterField(field):
		return query.NewPresent(field)
	case len(inner) == 0:
		return query.Everything()
	case len(inner) == 1 && inner[0].Wildcard == 0:
		return query.NewText(field, inner[0].Text, starts, ends)
	}
	return query.NewPattern(field, pieces, false)
}

// takePieces takes a value: a word, or quoted text, with its wildcards. It
// returns at least one piece. "?" is a wildcard only in a filter on a field.
func (p *parser) takePieces(field string) ([]query.Piece, error) {
	wildcards := "*"
	if query.IsFilterField(field) {
		wildcards = "*?"
	}
	first := strings.TrimLeft(p.rest(), wildcards)
	if _, _, isSingleQuoted := p.cutSingleQuoted(first); !isSingleQuoted && !startsQuote(first) {
		if err := p.judgeBars(); err != nil {
			return nil, err
		}
		start := p.at
		word := p.takeWord()
		isURL := strings.Contains(word, "=") || strings.Contains(word, "://")
		pieces := splitWildcards(word, query.IsFilterField(field) && !isURL)
		p.noteTextBeforeQuotes(start, pieces)
		p.noteEscapes(start, pieces)
		return pieces, nil
	}
	var pieces []query.Piece
	for afterText := false; ; afterText = true {
		start := p.at
		for p.rest() != "" && strings.IndexByte(wildcards, p.rest()[0]) >= 0 {
			pieces = appendPiece(pieces, query.Piece{Wildcard: p.rest()[0]})
			p.at++
		}
		text, rest, isSingleQuoted := p.cutSingleQuoted(p.rest())
		if afterText && p.at == start || !isSingleQuoted && !startsQuote(p.rest()) {
			if p.at > start {
				p.noteStuckText(field)
			}
			return pieces, nil
		}
		p.at = len(p.src) - len(rest)
		if !isSingleQuoted {
			var err error
			text, err = p.takeQuoted()
			if err != nil {
				return nil, err
			}
		}
		pieces = appendPiece(pieces, query.Piece{Text: text})
	}
}

// appendPiece keeps pieces in their shortest form: with no empty text beside a
// wildcard, and no two stars in a row.
func appendPiece(pieces []query.Piece, next query.Piece) []query.Piece {
	if len(pieces) == 0 || pieces[0] == (query.Piece{}) {
		return []query.Piece{next}
	}
	if next == (query.Piece{}) || next.Wildcard == '*' && pieces[len(pieces)-1].Wildcard == '*' {
		return pieces
	}
	return append(pieces, next)
}

func splitWildcards(word string, questionMarks bool) []query.Piece {
	var pieces []query.Piece
	from := 0
	for i := range len(word) {
		if word[i] == '*' || word[i] == '?' && questionMarks {
			pieces = appendPiece(pieces, query.Piece{Text: word[from:i]})
			pieces, from = appendPiece(pieces, query.Piece{Wildcard: word[i]}), i+1
		}
	}
	return appendPiece(pieces, query.Piece{Text: word[from:]})
}

// takeWord takes unquoted text, up to a space or the ")" that ends a group.
func (p *parser) takeWord() string {
	rest := p.rest()
	end := len(rest)
scan:
	for i, r := range rest {
		switch {
		case r == '(':
			p.textParens++
		case r == ')' && p.textParens > 0:
			p.textParens--
		case r == ')' || unicode.IsSpace(r):
			end = i
			break scan
		}
	}
	p.at += end
	return rest[:end]
}

// parseOfPattern reads pattern("..."), or returns nil and takes nothing if that does not come next.
func (p *parser) parseOfPattern(field string) *query.Node {
	const patternCall = "pattern("
	inside, ok := strings.CutPrefix(p.rest(), patternCall)
	if !ok || query.IsFilterField(field) || !startsQuote(inside) {
		return nil
	}
	start := p.at
	p.at += len(patternCall)
	pattern, err := p.takeQuoted()
	if err != nil || !p.take(")") || !endsTerm(p.rest()) {
		p.at = start
		return nil
	}
	return query.NewOfPattern(pattern)
}

// parseRegexp returns the leaf for an expression at an offset of the query, within the query's limits.
func (p *parser) parseRegexp(field, expr string, offset int) (*query.Node, error) {
	n, err := query.NewRegexp(field, expr, &p.budget)
	if err != nil {
		return nil, p.errorAt(offset, "%v", err)
	}
	return n, nil
}
