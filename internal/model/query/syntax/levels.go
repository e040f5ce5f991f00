package syntax

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// Ingest stores "warning" as warn, and "notice" as info. Where WithStoredLevels cannot make a filter with
// the sender's spelling find all of those lines, the query gets a hint.

// usualLevels are in rising order.
var usualLevels = []string{"trace", "debug", "info", "warn", "error", "fatal"}

var levelWord = regexp.MustCompile(`\\?[\pL\d]+`)

// levelHints returns the hints for filters on a level that is stored in another spelling, but for the served words.
func (q *Query) levelHints(served map[string]bool) []api.Hint {
	var named, numbered []edit
	filters := slices.Concat(q.mentions, q.ofColumns)
	slices.SortStableFunc(filters, func(a, b mention) int { return a.Start - b.Start })
	for _, m := range slices.CompactFunc(filters, func(a, b mention) bool { return a.Start == b.Start }) {
		if m.Name != "level" {
			continue
		}
		tail := q.Source[m.End:m.termEnd]
		named = append(named, respellLevels(tail, m.End, served)...)
		if isLevelNumber.MatchString(tail) {
			typed, joiner := q.Source[m.Start:m.termEnd], " OR "
			if strings.Contains(tail, "!=") {
				joiner = " "
			}
			numbered = append(numbered, edit{query.Span{Start: m.Start, End: m.termEnd}, "(" + typed + joiner + "level_original" + tail + ")"})
		}
	}
	var hints []api.Hint
	if named != nil {
		hints = append(hints, q.hint("A level is stored as its usual word: trace, debug, info, warn, error or fatal. A filter on another spelling can miss those lines.", named))
	}
	if numbered != nil {
		hints = append(hints, q.hint("A level that was sent as a number may be stored as a word, such as error. The number is then in level_original.", numbered))
	}
	return hints
}

// LevelSlip returns a hint if a filter on the level has a word that is no level, and nearest finds one of the usual
// levels that is close to it. It has no Query otherwise. A sender may use any word, so the hint is for an answer with no line.
func (q *Query) LevelSlip(nearest func(typed string, among []string) string) api.Hint {
	for _, m := range q.mentions {
		if m.Name != unpack.LevelField {
			continue
		}
		tail := q.Source[m.End:m.termEnd]
		for _, at := range levelWord.FindAllStringIndex(tail, -1) {
			word := strings.ToLower(tail[at[0]:at[1]])
			if meant := nearest(word, usualLevels); usualOf(word) == "" && slices.Contains(usualLevels, meant) && !strings.ContainsAny(tail, "*?/") {
				place := query.Span{Start: m.End + at[0], End: m.End + at[1]}
				return q.hint(query.Quote(word)+" is not one of the usual levels. The nearest is "+meant+".", []edit{{place, meant}})
			}
		}
	}
	return api.Hint{}
}

var isLevelNumber = regexp.MustCompile(`^[\s:=!("']+\d\d?(?:$|[\s)"'])`)

// respellLevels returns the edits that put the usual words into what follows a filter's name, at an offset.
func respellLevels(tail string, offset int, served map[string]bool) (edits []edit) {
	isExpression := strings.Contains(tail, "/")
	places := levelWord.FindAllStringIndex(tail, -1)
	typed := map[string]bool{}
	for _, at := range places {
		typed[strings.ToLower(tail[at[0]:at[1]])] = true
	}
	for _, at := range places {
		word := strings.ToLower(tail[at[0]:at[1]])
		if served[word] || len(word) == 1 && isExpression {
			continue
		}
		usual := usualOf(word)
		findsUsual := strings.HasPrefix(usual, word) && (strings.HasPrefix(tail[at[1]:], "*") || isExpression && !strings.Contains(tail, "$"))
		if usual != "" && !typed[usual] && !findsUsual {
			edits = append(edits, edit{query.Span{Start: offset + at[0], End: offset + at[1]}, usual})
		}
	}
	return edits
}

// usualOf is unpack.UsualLevel for a word in lower case that may also be a level's letter.
func usualOf(word string) string {
	if i := slices.IndexFunc(usualLevels[1:], func(level string) bool { return level[:1] == word }); i >= 0 {
		return usualLevels[1+i]
	}
	return unpack.UsualLevel(word)
}

// levelsBy returns the filter for the levels that stand in a relation to a longer or shorter form of a usual word, or "".
func levelsBy(relation, bound string) string {
	bound = strings.ToLower(bound)
	at := slices.IndexFunc(usualLevels, func(level string) bool { return strings.HasPrefix(bound, level) || strings.HasPrefix(level, bound) })
	if at < 0 {
		return ""
	}
	var levels []string
	for i, level := range usualLevels {
		if i < at && relation[0] == '<' || i > at && relation[0] == '>' || i == at && strings.HasSuffix(relation, "=") {
			levels = append(levels, level)
		}
	}
	if levels == nil {
		return ""
	}
	return "level:(" + strings.Join(levels, " OR ") + ")"
}
