package syntax

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Some habits are spelled just like pasted text: "service in (cart)" is like "error in (main)". The text cannot tell
// them apart, so their hints are for an answer with no line, and only if the other reading finds one.

const habitItems = `(?:` + habitQuoted + `|[^\s,"'()\[\]]+)(?:[\s,]+(?:` + habitQuoted + `|[^\s,"'()\[\]]+))*`

var plainHabits = []habit{
	newHabit(`(`+habitName+`)\s+((?i:not)\s+)?(?i:in)\s*[(\[]\s*(`+habitItems+`)\s*[)\]]`, false, func(m []string) string {
		return withField(m[1], m[2] != "", m[1]+":"+eitherOf(listItem.FindAllString(m[3], -1)))
	}, inAdvice),
	newHabit(`(`+habitName+`)\s+((?i:not)\s+)?(?i:(contains|startswith|endswith))\s+([^\s"'()*]+|`+habitQuoted+`)`, false, func(m []string) string {
		value := map[string]string{"contains": "*%*", "startswith": "%*", "endswith": "*%"}[strings.ToLower(m[3])]
		return withField(m[1], m[2] != "", m[1]+"="+strings.Replace(value, "%", query.Quote(strings.Trim(m[4], `"'`)), 1))
	}, operatorAdvice),
	newHabit(`(`+habitName+`)\s+(?i:is|equals)\s+((?i:not)\s+)?(`+habitValue+`)`, false, func(m []string) string {
		return withField(m[1], m[2] != "", query.Quote(m[1])+"=="+m[3])
	}, operatorAdvice),
	newHabit(`(`+habitName+`)[:=]["'](`+plainWord+`(?:\s*[,|]\s*`+plainWord+`)+)["']`, false, func(m []string) string {
		return m[1] + ":" + eitherOf(listItem.FindAllString(m[2], -1))
	}, listAdvice),
	newHabit(`"[^"]+"(?:\s*,\s*"[^"]+")+`, false, func(m []string) string { return eitherOf(listItem.FindAllString(m[0], -1)) },
		"A comma was searched for as text. Either of two terms is written a OR b."),
	newHabit(`(`+habitName+`:)?(\(`+plainWord+`\)(?:\|\(`+plainWord+`\))+)`, false, func(m []string) string {
		return m[1] + eitherOf(strings.Split(strings.Trim(m[2], "()"), ")|("))
	}, barAdvice),
}

var grepCommand = regexp.MustCompile(`^\s*(?:[efz]?grep|rg)\s+(?:-[iwF]+\s+)*([^\s-].*)`)

func eitherOf(items []string) string { return "(" + strings.Join(items, " OR ") + ")" }

// withField returns a filter, or its negation among the lines that have the field, since any word is a field that lines lack.
func withField(name string, negated bool, filter string) string {
	if negated {
		return "(" + query.Quote(name) + ":* NOT " + filter + ")"
	}
	return filter
}

// OtherReading returns a hint for the habits that look like plain text, or one with no Query.
// It is worth giving only if q finds no line, and that query finds some.
func (q *Query) OtherReading() api.Hint {
	if len(q.Source) > maxOfferedLength {
		return api.Hint{}
	}
	if m := grepCommand.FindStringSubmatchIndex(q.Source); m != nil {
		return q.hint("The command's name was searched for as text. A query needs none.", []edit{{query.Span{Start: 0, End: m[2]}, ""}})
	}
	p := parser{src: q.Source, suspicious: true, plainHabits: true}
	if _, err := p.parse(); err != nil || len(p.suspicions) == 0 {
		return api.Hint{}
	}
	var edits []edit
	var messages []string
	for _, d := range p.suspicions {
		edits = append(edits, d.edit)
		if slices.ContainsFunc(plainHabits, func(h habit) bool { return h.message == d.message }) && !slices.Contains(messages, d.message) {
			messages = append(messages, d.message)
		}
	}
	if messages == nil {
		return api.Hint{}
	}
	return q.hint(strings.Join(messages, " "), edits)
}
