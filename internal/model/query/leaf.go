package query

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// isFilterField reports whether field names one field other than the message.
func isFilterField(field string) bool { return field != "" && field != MessageField }

// parseLeaf reads what follows a field's name and colon, or a term with no name.
func (p *parser) parseLeaf(field string) (*Node, error) {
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
		p.doubtExpression(field, expr)
		p.at += len(expr) + len("//")
		return p.parseRegexp(field, expr, start)
	}
	p.doubtTerm(field)
	pieces, err := p.takePieces(field)
	if err != nil {
		return nil, err
	}
	return p.noteSpelling(textLeaf(field, pieces), start), nil
}

// parseExact reads what follows ":=". With stars, that is an expression for the whole value.
func (p *parser) parseExact(field string) (*Node, error) {
	start := p.at
	if endsTerm(p.rest()) {
		return nil, p.errorAt(start, `expected a value after ":="; an empty one is written ""`)
	}
	pieces, err := p.takePieces(field)
	if err != nil {
		return nil, err
	}
	if len(pieces) == 1 && pieces[0].wildcard == 0 {
		return newExact(field, pieces[0].text), nil
	}
	expr := []string{"(?s)^"}
	for _, each := range pieces {
		expr = append(expr, wildcardExpressions[each.wildcard], regexp.QuoteMeta(each.text))
	}
	return p.parseRegexp(field, escapeSlashes(strings.Join(expr, ""))+"$", start)
}

var wildcardExpressions = map[byte]string{'*': `.*`, '?': `[\pL\p{Nd}?]`}

// textLeaf returns the simplest leaf for text and wildcards.
func textLeaf(field string, pieces []piece) *Node {
	starts, ends := pieces[0].wildcard != '*', pieces[len(pieces)-1].wildcard != '*'
	inner := slices.DeleteFunc(slices.Clone(pieces), func(p piece) bool { return p.wildcard == '*' })
	switch {
	case len(inner) == 0 && isFilterField(field):
		return &Node{Op: Present, Field: field}
	case len(inner) == 0:
		return &Node{Op: All}
	case len(inner) == 1 && inner[0].wildcard == 0:
		return newText(field, inner[0].text, starts, ends)
	}
	return newPattern(field, pieces, false)
}

// takePieces takes a value: a word, or quoted text, with its wildcards. It
// returns at least one piece. "?" is a wildcard only in a filter on a field.
func (p *parser) takePieces(field string) ([]piece, error) {
	wildcards := "*"
	if isFilterField(field) {
		wildcards = "*?"
	}
	first := strings.TrimLeft(p.rest(), wildcards)
	if _, _, isSingleQuoted := p.cutSingleQuoted(first); !isSingleQuoted && !startsQuote(first) {
		if err := p.judgeBars(); err != nil {
			return nil, err
		}
		word := p.takeWord()
		isURL := strings.Contains(word, "=") || strings.Contains(word, "://")
		return splitWildcards(word, isFilterField(field) && !isURL), nil
	}
	var pieces []piece
	for afterText := false; ; afterText = true {
		start := p.at
		for p.rest() != "" && strings.IndexByte(wildcards, p.rest()[0]) >= 0 {
			pieces = appendPiece(pieces, piece{wildcard: p.rest()[0]})
			p.at++
		}
		text, rest, isSingleQuoted := p.cutSingleQuoted(p.rest())
		if afterText && p.at == start || !isSingleQuoted && !startsQuote(p.rest()) {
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
		pieces = appendPiece(pieces, piece{text: text})
	}
}

// appendPiece keeps pieces in their shortest form: with no empty text beside a
// wildcard, and no two stars in a row.
func appendPiece(pieces []piece, next piece) []piece {
	if len(pieces) == 0 || pieces[0] == (piece{}) {
		return []piece{next}
	}
	if next == (piece{}) || next.wildcard == '*' && pieces[len(pieces)-1].wildcard == '*' {
		return pieces
	}
	return append(pieces, next)
}

func splitWildcards(word string, questionMarks bool) []piece {
	var pieces []piece
	from := 0
	for i := range len(word) {
		if word[i] == '*' || word[i] == '?' && questionMarks {
			pieces = appendPiece(pieces, piece{text: word[from:i]})
			pieces, from = appendPiece(pieces, piece{wildcard: word[i]}), i+1
		}
	}
	return appendPiece(pieces, piece{text: word[from:]})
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
