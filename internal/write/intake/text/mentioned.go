package text

import (
	"slices"
	"strings"
)

// loggingLabels say, as ownTimeLabels do, that a pair has the time of logging. They have no separators.
var loggingLabels = []string{"at", "when", "logged", "loggedat", "logtime", "logdate", "eventtime", "timelocal", "timeiso8601", "stamp"}

// isMentioned reports whether a time after this text is a value that the line is about: one in a URL,
// one inside a pair's quoted text, or that of a pair which is not the first, and has another meaning, such as expires.
func isMentioned(before string) bool {
	if opened := strings.LastIndex(before, `="`); opened >= 0 {
		if inside := before[opened+len(`="`):]; strings.Trim(inside, "[ ") != "" && strings.Count(inside, `"`) == strings.Count(inside, `\"`) {
			return true
		}
	}
	text, isValue := strings.CutSuffix(strings.TrimRight(before, `"'[`), "=")
	if !isValue {
		return false
	}
	start := strings.LastIndexAny(text, " \t,;|([{<") + 1
	label := text[start:]
	if strings.ContainsAny(label, "/?&") {
		return true
	}
	label = strings.Map(func(r rune) rune {
		if strings.ContainsRune("_-.@", r) {
			return -1
		}
		return r
	}, strings.ToLower(label))
	isFirst := !strings.ContainsAny(text[:start], " \t=")
	return !isFirst && !slices.Contains(ownTimeLabels, label) && !slices.Contains(loggingLabels, label)
}
