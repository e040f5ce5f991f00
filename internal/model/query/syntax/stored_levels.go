package syntax

import (
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// ToRun returns the plan by which a search, a rule or a delete selects lines. It differs from q.Plan, which is
// the query as it was typed, in that a filter on a level also tests what ingest made of that level.
func (q *Query) ToRun() *query.Plan {
	plan, _ := q.WithStoredLevels()
	return plan
}

// WithStoredLevels is ToRun, with the hints for the filters that may still miss lines.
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
