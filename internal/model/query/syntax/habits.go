package syntax

import (
	"regexp"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

// habit is a way to write a term in another tool. Its pattern matches at the term's start.
type habit struct {
	pattern *regexp.Regexp
	// needs has sets of characters. A text that has none of some set cannot match.
	needs []characters
	// inFilter limits the habit to the values of filters on a field.
	inFilter bool
	// respell returns our spelling, the term itself if we have none, or "" if the term is not this habit after all.
	respell func(parts []string) string
	message string
}

// newHabit takes a pattern for a whole term. parts[0] is then the term, without what ends it.
func newHabit(pattern string, inFilter bool, respell func(parts []string) string, message string) habit {
	whole := `^(` + pattern + `)(?:[\s)]|$)`
	return habit{regexp.MustCompile(whole), neededBy(whole), inFilter, respell, message}
}

const (
	plainWord = `[\pL\d_@][\pL\d_.-]*`
	// maxHabitLength bounds the text that each habit is tried on.
	maxHabitLength = 256
)

var habits = []habit{
	newHabit(`(`+plainWord+`)\s+((?i:not)\s+)?(?i:in)\s*[(\[]([^()\[\]]+,[^()\[\]]+|"[^",]*"|'[^',]*')[)\]]`, false, func(m []string) string {
		return strings.ToUpper(m[2]) + m[1] + ":" + anyOf(m[3], ",")
	}, inAdvice),
	newHabit(`(`+plainWord+`)\s+(?i:like)\s+['"]?([^'"\s]*%[^'"\s)]*)['"]?`, false, func(m []string) string {
		return m[1] + "=" + strings.ReplaceAll(m[2], "%", "*")
	}, `"like" was searched for as text. The wildcard is *.`),
	newHabit(`(`+plainWord+`)(!?)=(\([^()]+ (?i:or) [^()]+\))`, false, func(m []string) string {
		return strings.Repeat("-", len(m[2])) + m[1] + ":" + m[3]
	}, "A group after = was searched for as text. A field with one of several values is written name:(a OR b)."),
	newHabit(`(`+plainWord+`)\s*(=~|!~)\s*(?:/(\S+)/|([^\s/]\S*))`, false, func(m []string) string {
		return minusFor(m[2]) + m[1] + ":/" + query.EscapeSlashes(m[3]+m[4]) + "/"
	}, expressionAdvice),
	newHabit(`~([^\s/)][^\s)]*)`, true, func(m []string) string { return "/" + query.EscapeSlashes(m[1]) + "/" }, expressionAdvice),
	newHabit(`(?i:in)\(([^()]+)\)`, true, func(m []string) string { return anyOf(m[1], ",") }, listAdvice),
	newHabit(`\[?(`+plainWord+`(?:,`+plainWord+`)+)\]?`, true, func(m []string) string { return anyOf(m[1], ",") }, listAdvice),
	newHabit(plainWord+`(?:\\?\|`+plainWord+`)+`, false, func(m []string) string {
		return anyOf(strings.ReplaceAll(m[0], `\`, ""), "|")
	}, barAdvice),
	newHabit(`\|`, false, func([]string) string { return "OR" }, barAdvice),
	newHabit(`/([^/\s]+)/i`, false, func(m []string) string { return "/(?i)" + m[1] + "/" },
		"A term that ends with /i was searched for as text. An expression ignores case if it starts with (?i)."),
	newHabit(`(`+plainWord+`)(?:[~^]\d[\d.]*|~)`, false, func(m []string) string { return m[1] },
		"~ and ^ were searched for as text. There is no fuzzy search, and no ranking."),
	newHabit(`([1-5])(?i:xx)`, true, func(m []string) string { return m[1] + "??" }, "x was searched for as a letter. The wildcard for one character is ?."),
	newHabit(`([1-5])\.\.`, true, func(m []string) string { return m[1] + "??" }, ". was searched for as text. The wildcard for one character is ?."),
	newHabit(`(\d+)\+`, true, func(m []string) string { return "(>=" + m[1] + ")" }, "+ was searched for as text. A lower bound is written name:>=500."),
	newHabit(`%?\pL[\pL\d_.-]*%`, true, func(m []string) string { return strings.ReplaceAll(m[0], "%", "*") }, "% was searched for as text. The wildcard is *."),
	newHabit(`"([^"\s\\]*\*[^"\s\\]*)"`, true, func(m []string) string { return m[1] }, "A * inside quotes was searched for as text. It is a wildcard outside them."),
	newHabit(`"[^":]*\\(?:[nrt]|x[0-9a-fA-F]{2})[^"]*"`, false, func(m []string) string { return "$" + m[0] },
		`A backslash was searched for as it is. Escapes such as \n work inside $"...".`),
	newHabit(`[^\s"$]*\\[-/: ](?:\\.|[^\s)])*`, false, func(m []string) string { return query.Quote(strings.ReplaceAll(m[0], `\`, "")) },
		"A backslash was searched for as it is. Text needs no escapes inside quotes."),
	newHabit(`\^\pL[^\s)]*|[^\s"]*\pL\$|(?:[^\s"]*(?:\pL\.\*[^\s.)]|\.\+|\\[dsw]\b|\[(?:0-9|a-z|A-Z))|\.\*)[^\s)]*`, false,
		func(m []string) string { return "/" + query.EscapeSlashes(m[0]) + "/" }, expressionAdvice),
	newHabit(`\\[b<]\pL[^\s)]*|[^\s"\\]*\pL\\[b>]|\pL*\[\pL{1,3}\]\pL+|[\pL\d]*\[\d-\d\][^\s)]*|\pL+\(\pL+(?:\|\pL+)+\)\pL*|\pL+\{\d+,\d*\}\pL*`, false, func(m []string) string {
		return "/" + query.EscapeSlashes(strings.NewReplacer(`\<`, `\b`, `\>`, `\b`).Replace(m[0])) + "/"
	}, expressionAdvice),
	newHabit(`!(\pL[\pL\d_-]*)`, false, func(m []string) string { return "-" + m[1] }, "! was searched for as text. To leave lines out, write - or NOT."),
	newHabit(`\+(\pL[\pL\d_-]*)`, false, func(m []string) string { return m[1] }, "+ was searched for as text. Every term must match without it."),
}

const (
	expressionAdvice = "A term that looks like an expression was searched for as text. An expression goes between slashes."
	listAdvice       = "A list was searched for as one piece of text. A field with one of several values is written name:(a OR b)."
	inAdvice         = `"in" was searched for as text. A field with one of several values is written name:(a OR b).`
	barAdvice        = "| was searched for as text. Either of two terms is written a OR b."
)

func anyOf(list, separator string) string {
	items := strings.Split(list, separator)
	for i := range items {
		items[i] = strings.TrimSpace(items[i])
	}
	return "(" + strings.Join(items, " OR ") + ")"
}
