package syntax

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// ToRun returns the plan by which a search or a delete selects lines. It differs from q.Plan, which is
// the query as it was typed, in that a filter on a level also tests what ingest made of that level.
func (q *Query) ToRun() *query.Plan {
	plan, _ := q.WithStoredLevels()
	return plan
}

// WithStoredLevels is ToRun, with the hints for the filters that may still miss lines.
func (q *Query) WithStoredLevels() (*query.Plan, []api.Hint) {
	plan, served := q.widenLevels(otherLevelNames)
	forgetUnseen(served, q.Plan)
	return plan, q.levelHints(served)
}

// forgetUnseen removes the words that a plan tests where only the stored level is left: in rows, or after a fields stage.
func forgetUnseen(served map[string]bool, p *query.Plan) {
	late := &query.Plan{Filter: query.Everything(), Table: p.Table}
	if at := slices.IndexFunc(p.Stages, func(s query.LineStage) bool { _, keeps := s.(*query.Keep); return keeps }); at >= 0 {
		late.Stages, late.Aggregate = p.Stages[at:], p.Aggregate
	}
	late.MapLeaves(func(leaf *query.Node) *query.Node {
		if word := strings.ToLower(leaf.WholeValue()); leaf.Field == unpack.LevelField && served[word] && !isFormOfUsual(word) {
			delete(served, word)
		}
		return leaf
	})
	p.MapLeaves(func(leaf *query.Node) *query.Node {
		if leaf.Subquery != nil {
			forgetUnseen(served, leaf.Subquery)
		}
		return leaf
	})
}

// isFormOfUsual holds for warning, wrn and w, which are the word warn. critical and notice are other words, whose lines are only some of fatal's and info's.
func isFormOfUsual(word string) bool { return usualOf(word)[0] == word[0] }

// ToRunAsRule is ToRun for a rule at ingest. It does not look under a level's other names, since a rule is
// stored as it was typed, and an upgrade must not make it take more lines.
func (q *Query) ToRunAsRule() *query.Plan {
	plan, _ := q.widenLevels(nil)
	return plan
}

// otherLevelNames are the fields that keep a level as it was sent, where ingest has taken it from them.
var otherLevelNames = slices.Concat(unpack.BaseLevelNames[1:], unpack.LaterLevelNames)

// widenLevels also returns each word that it has widened, in lower case.
func (q *Query) widenLevels(otherNames []string) (_ *query.Plan, served map[string]bool) {
	served = map[string]bool{}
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
		served[word] = true
		if isFormOfUsual(word) {
			return query.AnyOf(leaf, inAnyField(usual, unpack.LevelField))
		}
		sent := query.AnyOf(leaf, inAnyField(word, unpack.LevelOriginal))
		if otherNames == nil {
			return sent
		}
		return query.AnyOf(sent, query.AllOf(inAnyField(usual, unpack.LevelField), inAnyField(word, otherNames...)))
	}
	return q.MapLeaves(widen), served
}

// inAnyField matches a line in which one of some fields is a word, in any letter case.
func inAnyField(word string, fields ...string) *query.Node {
	var leaves []*query.Node
	for _, field := range fields {
		leaves = append(leaves, query.NewPattern(field, []query.Piece{{Text: word}}, true))
	}
	return query.AnyOf(leaves...)
}
