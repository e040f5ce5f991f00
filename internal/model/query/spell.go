package query

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// String spells the node as a query with the same meaning and no ambiguity.
func (n *Node) String() string {
	var parts []string
	for _, c := range n.Children {
		parts = append(parts, c.String())
	}
	field := ""
	if n.Field != "" {
		field = Quote(n.Field) + ":"
	}
	switch n.Op {
	case All, Present:
		return field + "*"
	case And:
		return "(" + strings.Join(parts, " AND ") + ")"
	case Or:
		return "(" + strings.Join(parts, " OR ") + ")"
	case Not:
		return "NOT " + parts[0]
	case InText:
		return parts[0]
	case Text:
		return field + n.spellText(n.Value)
	case Prefix:
		return field + Quote(n.Value) + "*"
	case Suffix:
		return field + "*" + Quote(n.Value)
	case Substring:
		return field + "*" + Quote(n.Value) + "*"
	case Exact:
		return field + "=" + Quote(n.Value)
	case Pattern:
		if n.pattern.whole {
			field = Quote(n.Field) + "=="
		}
		return field + joinPieces(n.pattern.pieces, n.spellText)
	case OfPattern:
		return SpellPattern(n.Value)
	case Regexp:
		return field + "/" + n.Value + "/"
	case Compare:
		return field + n.relation + n.Value
	case In:
		if n.Subquery == nil { // Hashes have no spelling.
			return field + "in(…)"
		}
		return field + "in(" + n.Subquery.String() + ")"
	}
	return "op" + strconv.Itoa(int(n.Op))
}

// spellText leaves an amount unquoted if any spelling of it matches.
func (n *Node) spellText(text string) string {
	if n.MatchesAnySpelling() {
		return text
	}
	return Quote(text)
}

var quoteEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// Quote spells any bytes as a field name or a value in a query, on one line.
func Quote(s string) string {
	if !utf8.ValidString(s) || strings.ContainsFunc(s, unicode.IsControl) {
		return "$" + strconv.Quote(s)
	}
	return `"` + quoteEscaper.Replace(s) + `"`
}

var slashOrEscape = regexp.MustCompile(`(?s)\\.|/`)

// EscapeSlashes prepares an expression to stand between slashes.
func EscapeSlashes(expr string) string {
	return slashOrEscape.ReplaceAllStringFunc(expr, func(s string) string { return `\` + strings.TrimPrefix(s, `\`) })
}
