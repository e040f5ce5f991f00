package syntax

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

const lostLevelMessage = "Only the stored level is left at this stage, and not the word that was sent. Put this filter first, or test for the stored level."

// noteLostLevel judges one mention in a stage's filter. level:critical finds its lines by level_original, so it would find none where
// that is gone. With its name in quotes it tests what is left, which is also how a stored query keeps its meaning.
func (p *parser) noteLostLevel(q *Query, filter *query.Node, m mention) {
	if p.src[m.Start:m.End] != unpack.LevelField || !q.hasOnlyStoredLevel() || !needsSentLevel(filter) {
		return
	}
	tail := p.src[m.End:m.termEnd]
	if edits := respellLevels(tail, 0, nil); edits != nil {
		p.noteAmbiguity(m.Start, m.termEnd-m.Start, m.Name+applyEdits(tail, edits), query.Quote(m.Name)+tail, lostLevelMessage)
	}
}

// hasOnlyStoredLevel reports whether the stages so far leave the level as its usual word, and without the word that was sent.
func (q *Query) hasOnlyStoredLevel() bool {
	renames := func(s query.TableStage) bool {
		rename, ok := s.(*query.Rename)
		return ok && rename.Makes().Cover(unpack.LevelField)
	}
	dropsWord := func(s query.LineStage) bool {
		keep, ok := s.(*query.Keep)
		return ok && !(query.Fields{Names: keep.Names}).Cover(unpack.LevelOriginal) || slices.Contains(s.Makes().Names, unpack.LevelField)
	}
	switch {
	case slices.ContainsFunc(q.Table, renames):
		return false
	case q.Aggregate != nil:
		return slices.Contains(q.Columns().By, unpack.LevelField) && !slices.Contains(q.Columns().By, unpack.LevelOriginal)
	}
	return slices.ContainsFunc(q.Stages, dropsWord)
}

// needsSentLevel reports whether a filter tests for a word whose lines are only some of a stored level's, and not for that level too.
func needsSentLevel(filter *query.Node) bool {
	var words []string
	filter.MapLeaves(func(leaf *query.Node) *query.Node {
		if leaf.Field == unpack.LevelField {
			words = append(words, strings.ToLower(leaf.WholeValue()))
		}
		return leaf
	})
	return slices.ContainsFunc(words, func(word string) bool {
		return usualOf(word) != "" && !isFormOfUsual(word) && !slices.Contains(words, usualOf(word))
	})
}
