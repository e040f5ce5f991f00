package syntax

import (
	"fmt"

	"github.com/shardlight/shardlight/api"
)

// RefuseSlip is for a reader, such as "a probe", that runs unwatched, so that nobody would see a hint about the query's text.
func (q *Query) RefuseSlip(reader string) error {
	if hints := q.Hints(); len(hints) > 0 {
		return fmt.Errorf("%s refuses a query that may not mean what it seems to; to search for text as it is, put it in quotes. %s", reader, SpellHint(hints[0]))
	}
	return nil
}

// SpellHint returns a hint's message, and its query if it has one.
func SpellHint(hint api.Hint) string {
	if hint.Query == "" {
		return hint.Message
	}
	return hint.Message + " Try: " + hint.Query
}
