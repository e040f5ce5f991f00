package syntax

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Text that is pasted from a line may be read as syntax, and then miss that very
// line, or be refused. This file offers such a query again, all in quotes.

// maxOfferedLength bounds the queries that are offered again.
const maxOfferedLength = 4096

// Verbatim returns the query for the text that was typed, with no syntax in it.
func (q *Query) Verbatim() string { return query.Quote(strings.TrimSpace(q.Source)) }

// HintsIfEmpty returns a hint that is worth giving only with an answer that has no
// line: that the query, though it has no filter, misses a line that says just what was typed.
func (q *Query) HintsIfEmpty() []api.Hint {
	text := strings.TrimSpace(q.Source)
	isQuoted := q.Filter.Value != "" && text == query.Quote(q.Filter.Value)
	if q.hasFilter() || q.staged || isQuoted || strings.Contains(text, `$"`) || !q.missesOwnText() {
		return nil
	}
	return []api.Hint{{Message: "Part of the query was read as syntax. To search for it as it was typed, put all of it in quotes.", Query: q.Verbatim()}}
}

// hasFilter reports whether some term is only a filter, in lines that have its field.
func (q *Query) hasFilter() bool {
	return slices.ContainsFunc(q.mentions, func(m mention) bool { return !m.MayBeText })
}

// missesOwnText is false for a query with an expression, which would be costly to try,
// or with a pattern("…"), which nobody pastes from a line.
func (q *Query) missesOwnText() bool {
	return len(q.Source) <= maxOfferedLength && !q.hasExpression(q.Filter) && !q.Match(&line.Record{Message: q.Source})
}

func (q *Query) hasExpression(n *query.Node) bool {
	return n.Op == query.Regexp || n.Op == query.OfPattern || !slices.Contains(q.asTyped, n) && slices.ContainsFunc(n.Children, q.hasExpression)
}

// commandOption is what follows the "-" of a command's or a compiler's option, of a time zone, or of a lone dash.
var commandOption = regexp.MustCompile(`^(?:[a-zA-Z]{1,2}(?:\s|$)|[DU][A-Z\d_]{5}|[DX][a-z][\w.]*[=\d]|[IL][./]|[Wf]no-|W[a-z]+-|[\[\]},;]|\d\d:\d\d|f[A-Z])`)

// withQuotesOffered adds the quoted spelling to a mistake in a query of a readable length.
func withQuotesOffered(err error, source string) error {
	if mistake, ok := errors.AsType[*Error](err); ok && len(source) <= maxOfferedLength {
		mistake.Message += ". As text, the whole query is " + query.Quote(strings.TrimSpace(source))
	}
	return err
}
