package syntax

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Lines are grouped by the bytes of a field's whole value, but a filter also matches an element of an array, and
// another Unicode form. Only a stage reads the value as a group does. That is slow, and seldom makes a difference.

// ExactLines is the slow way to a group's lines. It is empty if there is none.
type ExactLines struct {
	// Query finds just those lines. If Strays finds none, so do the group's plain filters.
	Query, Strays string
	// Caveat, unless it is empty, says that Query is not exact either, or that there is none. It does not apply if Strays finds no line.
	Caveat string
}

// ExactLinesOf returns the way to those of the query's lines that a count puts under some fields' values.
func (q *Query) ExactLinesOf(by map[string]string) ExactLines {
	var tests []groupTest
	for _, name := range slices.Sorted(maps.Keys(by)) {
		tests = append(tests, newGroupTest(name, by))
	}
	exact, pastLimit := q.exactLines(tests, nil, takenGroups{})
	if pastLimit != nil {
		exact.Caveat = caveatWider
	}
	return exact
}

// valuesOf returns nil unless each test is of a value that its filter always finds, or of an absence.
func valuesOf(tests []groupTest) map[string]string {
	values := map[string]string{}
	for _, t := range tests {
		if t.wants == wantsValue && t.filterFindsAll() && !t.isCut() && utf8.ValidString(t.name+t.value) {
			values[t.name] = t.value
		} else if t.wants != wantsNothing {
			return nil
		}
	}
	return values
}

const copyField = "counted_0"

// wholeCopy returns a stage that copies a field, colours and all. An array loses its last bracket, so that in(…) takes it whole.
func wholeCopy(field string) string {
	return fmt.Sprintf(`| extract /(?s)^\x1b{0}(?:(?P<%s>\[\s*(?:(?:[-"\d\[{]|true|false|null).*)?)\]|(?P<%[1]s>.*))$/ from %s`, copyField, spellName(field))
}

// exactLines takes the tests of a group, and any other terms that its lines meet. It fails if the way is past a limit on queries.
func (q *Query) exactLines(tests []groupTest, others []string, taken takenGroups) (ExactLines, error) {
	filters := slices.Clone(others)
	var stages string
	var suspects, conditions []string
	for i, t := range tests {
		isSpelled := !t.isCut() && utf8.ValidString(t.value)
		if t.filterFindsAll() {
			filters = append(filters, t.spell())
		}
		if coloured := t.coloured(); coloured != "" {
			filters = append(filters, "-"+coloured)
		}
		if !isSpelled {
			continue
		}
		copied := fmt.Sprint("counted_", i+1)
		stages += fmt.Sprintf(" | extract /(?s)^(?P<%s>%s)$/ from %s", copied, t.expression(), spellName(t.name))
		conditions, suspects = append(conditions, t.spellFor(copied)), append(suspects, t.suspects()...)
	}
	if taken.wholeTerm == "" {
		filters = append(filters, taken.term)
	} else {
		stages += " " + wholeCopy(taken.field)
		conditions, suspects = append(conditions, taken.wholeTerm), slices.Concat(suspects, inArrays(taken.field), []string{mayBeArray(taken.field)})
	}
	if len(suspects) == 0 {
		return ExactLines{}, nil
	}
	strays, err := q.Narrow("(" + strings.Join(suspects, " OR ") + ")")
	start := q.Source
	if filter := strings.TrimSpace(strings.Join(filters, " ")); filter != "" && err == nil {
		start, err = q.Narrow(filter)
	}
	filtered, parseErr := Parse(start)
	if err != nil || parseErr != nil {
		return ExactLines{}, cmp.Or(err, parseErr)
	}
	stages += " | where " + strings.Join(conditions, " ")
	steps := lineSteps(filtered.Plan)
	goesOn := func(whole *Query) bool {
		all := lineSteps(whole.Plan)
		return len(whole.Stages) > len(filtered.Stages)+len(conditions) && len(all) > len(steps) && slices.Equal(all[:len(steps)], steps)
	}
	exact, err := firstThat(goesOn, start+stages, filtered.String()+stages)
	if err != nil {
		return ExactLines{}, err
	}
	found := ExactLines{Query: exact, Strays: strays}
	if taken.wholeTerm != "" { // The copy of the text [7]] is the array [7].
		found.Caveat = caveatOther
	}
	return found, nil
}

// filterFindsAll reports whether the test's filter matches every line of the group. No filter sees the array that stands for several elements of one name.
func (t groupTest) filterFindsAll() bool {
	mayBeGathered := strings.Contains(t.name, ".") && strings.HasPrefix(t.value, `["`)
	return t.wants == wantsAmount || t.wants == wantsValue && !mayBeGathered
}

// expression matches the whole values that the test is to be made of.
func (t groupTest) expression() string {
	switch t.wants {
	case wantsNothing:
		return ".*"
	case wantsAmount, wantsNoAmount:
		return `[^\[].*`
	case wantsValue:
	}
	var text strings.Builder
	if agg.FoldsCase(t.name) {
		text.WriteString("(?i)")
	}
	runes := []rune(t.value)
	spelled := min(len(runes), maxSpelledRunes)
	for _, r := range runes[:spelled] {
		if unicode.IsLetter(r) || unicode.IsDigit(r) || r == '-' || r == '_' {
			text.WriteRune(r)
		} else {
			fmt.Fprintf(&text, `\x{%x}`, r)
		}
	}
	if rest := runes[spelled:]; len(rest) > 0 {
		slices.Sort(rest)
		text.WriteByte('[')
		for _, r := range slices.Compact(rest) {
			fmt.Fprintf(&text, `\x{%x}`, r)
		}
		text.WriteString("]+")
	}
	return text.String()
}

// An expression spells out a value's first maxSpelledRunes, which tell it from an array that holds it. Of the
// rest it has only the set of characters, which tells it from another Unicode form. The filter compares all of it.
const maxSpelledRunes = 200

// coloured returns a term for values in colour, if the test's filter would take those for its own.
func (t groupTest) coloured() string {
	if t.wants != wantsValue || !agg.FoldsCase(t.name) || strings.Contains(t.value, "\x1b") {
		return ""
	}
	return spellName(t.name) + `:/\x1b/`
}

func mayBeArray(name string) string { return query.Quote(name) + `:*"["*` }

// inArrays returns terms for the lines in which a name may be that of elements.
func inArrays(name string) (terms []string) {
	for i, r := range name {
		if r == '.' && i > 0 && name[:i] != query.TimeField { // An element has the names of all that hold it.
			terms = append(terms, mayBeArray(name[:i]))
		}
	}
	return terms
}

// suspects returns terms for the lines that the test's filter may take otherwise than a group does.
func (t groupTest) suspects() []string {
	terms := inArrays(t.name)
	if t.wants == wantsValue {
		terms = append(terms, fmt.Sprintf("-%s:/^%s$/", query.Quote(t.name), t.expression()))
	}
	if coloured := t.coloured(); coloured != "" {
		terms = append(terms, coloured)
	}
	if t.wants != wantsNothing {
		terms = append(terms, mayBeArray(t.name))
	}
	if t.filterFindsAll() {
		return []string{t.spell() + " (" + strings.Join(terms, " OR ") + ")"}
	}
	return terms
}
