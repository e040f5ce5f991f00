package syntax

import (
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// WithStoredLevels returns the plan to run, in which a filter on a level also tests what ingest made
// of that, and the hints for the filters that may still miss lines.
func (q *Query) WithStoredLevels() (*query.Plan, []api.Hint) {
	// served has each word that was widened, in lower case, and says whether it then finds all lines that were sent with it.
	served := map[string]bool{}
	var widen func(leaf *query.Node) *query.Node
	widen = func(leaf *query.Node) *query.Node {
		if leaf.Subquery != nil {
			return query.NewSubquery(leaf.Field, leaf.Subquery.MapLeaves(widen))
		}
		if leaf.Field != unpack.LevelField {
			return leaf
		}
		word := strings.ToLower(leaf.WholeValue())
		usual := usualOf(word)
		if usual == "" || usual == word {
			return leaf
		}
		// warning, wrn and W are the word warn. critical and notice are other words, whose lines are only some of fatal's and info's.
		field, value := unpack.LevelOriginal, word
		served[word] = usual[0] == word[0]
		if served[word] {
			field, value = unpack.LevelField, usual
		}
		return query.AnyOf(leaf, query.NewPattern(field, []query.Piece{{Text: value}}, true))
	}
	plan := q.MapLeaves(widen)
	return plan, q.levelHints(served)
}
