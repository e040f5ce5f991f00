package text

import (
	"regexp"
	"strings"
)

// otherEvent matches the name of a time that is not that of logging. The names of that one are too many to list.
var otherEvent = regexp.MustCompile(`(?i)expir|until|since|deadline|valid|birth|before|after|sched|retry|renew|issued|modified|updated|deleted|cursor|cutoff|deliver|` +
	`(?:^|[^a-z])(?:next|last|prev|first|oldest|newest)|(?:^|[^a-z])(?:due|eta|exp|dob|from|to)(?:$|[^a-z]|date|time|at)`)

// isMentioned reports whether a time after this text is a value that the line is about: one in
// a URL's query, one inside a pair's quoted text, or that of a pair with a name such as expires.
func isMentioned(before string) bool {
	if strings.IndexByte(before, '=') < 0 {
		return false
	}
	if opened := strings.LastIndex(before, `="`); opened >= 0 && unescapedQuotes(before[:opened])%2 == 0 {
		if inside := before[opened+len(`="`):]; strings.Trim(inside, "[ ") != "" && unescapedQuotes(inside) == 0 {
			return true
		}
	}
	word := before[strings.LastIndexAny(before, " \t|")+1:]
	if _, query, _ := strings.Cut(word, "?"); strings.Contains(query, "=") && !strings.Contains(query, `"`) {
		return true
	}
	label, isValue := strings.CutSuffix(strings.TrimRight(word, `"'[`), "=")
	return isValue && otherEvent.MatchString(label[strings.LastIndexAny(label, ",;=")+1:])
}

func unescapedQuotes(text string) int { return strings.Count(text, `"`) - strings.Count(text, `\"`) }
