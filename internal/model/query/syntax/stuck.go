package syntax

import (
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Unquoted text that is stuck to quotes and a wildcard, as the 0 in host:"w-1"*0, is a term of its own. Stored queries
// rely on that, so Parse accepts it. Nor is it among Hints, for which a stored alert would be refused.
// See journal/bug-stuck-text-is-another-term.md.

const stuckMessage = "Unquoted text after quotes and a wildcard starts another term. Quote it too, or put a space before it."

// noteStuckText notes any text that comes next, after the last wildcard of a quoted value, and how to quote it.
func (p *parser) noteStuckText(field string) {
	if endsTerm(p.rest()) {
		return
	}
	ahead := parser{src: p.rest()[:min(len(p.rest()), maxHabitLength)]}
	word := ahead.takeWord()
	meant := word
	if len(word) < maxHabitLength && !strings.ContainsAny(word, "\"'`“„‘") {
		var quoted strings.Builder
		for _, piece := range splitWildcards(word, query.IsFilterField(field)) {
			if piece.Wildcard != 0 {
				quoted.WriteByte(piece.Wildcard)
			} else {
				quoted.WriteString(query.Quote(piece.Text))
			}
		}
		meant = quoted.String()
	}
	p.stuck = append(p.stuck, edit{query.Span{Start: p.at, End: p.at + len(word)}, meant})
}

// StuckTextHints returns a hint with all stuck text in quotes, if there is any.
func (q *Query) StuckTextHints() []api.Hint {
	if len(q.stuck) == 0 {
		return nil
	}
	return []api.Hint{q.hint(stuckMessage, q.stuck)}
}

func (q *Query) refuseStuckText() error {
	if hints := q.StuckTextHints(); len(hints) > 0 {
		return q.errorAt(q.stuck[0].Start, "%s", SpellHint(hints[0]))
	}
	return nil
}
