package text

import (
	"regexp"
	"slices"
	"strings"
)

// otherEvent matches the name of a time that is not that of logging. The names of that one are too many to list.
var otherEvent = newLabelPattern(`(?i)expir|until|since|deadline|valid|birth|before|after|sched|retry|renew|issued|modified|updated|deleted|cursor|cutoff|deliver|` +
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

// IsInSentence reports whether a time after this text stands where few loggers put one, in a line with some level or none.
func IsInSentence(before, level string) bool {
	if timeLeads(before) || slices.Contains(ownTimeLabels, strings.ToLower(strings.Trim(before, "#-:= "))) { // as in MySQL's "# Time: "
		return false
	}
	earlier, _ := findLevel(before, 3, false)
	return level == "" || earlier != ""
}

func unescapedQuotes(text string) int { return strings.Count(text, `"`) - strings.Count(text, `\"`) }

// ownTime matches the names that may be that of the time of logging. "date" is as often an order's.
var ownTime = newLabelPattern(`(?i)time|stamp|log|utc|event|emit|occur|receiv|record|writ|generat|start|(?:^|[^a-z])(?:t|ts|dt|rt|when|now)$|(?-i:Ts)$|^at$`)

// isNested reports whether a time between two texts is a part of some larger value:
// a pair's quoted sentence or list, a printed object, or JSON that follows a level.
func isNested(before, after string) bool {
	if !strings.ContainsAny(before, "={") {
		return false
	}
	if level, _ := findLevel(after, 2, false); level != "" { // A whole line has been wrapped.
		return false
	}
	if lead := strings.TrimRight(before, `"'`); lead != before && strings.HasSuffix(lead, "=") && FollowsSubject(after) {
		return true
	}
	if opened := strings.LastIndex(before, "='"); opened >= 0 && strings.HasSuffix(before, " ") && strings.Count(before[opened:], "'") == 1 {
		return true
	}
	open := unclosedBracket(before)
	if open < 1 {
		return false
	}
	label, isLabelled := lastLabel(before[open+1:])
	if before[open-1] == '=' && !isLabelled {
		return strings.Contains(before[open:], ",") || strings.HasPrefix(strings.TrimLeft(after, `"'`), ",")
	}
	level, _ := findLevel(before[:open], 3, false)
	isObject := isLetter(before[open-1]) || before[open-1] == '=' || before[open] == '{' && level != ""
	return isObject && isLabelled && !ownTime.MatchString(label)
}

// isOthersPair reports whether a text ends with a pair's name that is for neither the line's time nor its text.
func isOthersPair(before string) bool {
	text, isValue := strings.CutSuffix(strings.TrimRight(before, `"'`), "=")
	_, name := cutLastWord(text)
	return isValue && !ownTime.MatchString(name) && !slices.Contains([]string{"date", "msg", "message", "line"}, name)
}

// isDetail reports whether a time behind a level belongs to a message that has already begun.
func isDetail(before, after string) bool {
	level, at := findLevel(before, 3, false)
	if level == "" {
		return false
	}
	between := before[at:]
	rest, last := cutLastWord(strings.TrimRight(between, " :"))
	if open := unclosedBracket(between); open > 0 { // A head's own bracket follows no name, and holds no list of times.
		inside := strings.TrimRight(between[open+1:], `"' `)
		label, isLabelled := lastLabel(inside)
		outer := unclosedBracket(between[:open])
		isObject := isLetter(between[open-1]) && isLabelled || outer >= 0 && between[outer] == '{' || strings.HasPrefix(between[open-1:], "&{")
		isList := showsYear(strings.TrimLeft(after, `"', `)) || showsYear(strings.TrimLeft(inside, `"'`))
		return isList || isObject && !ownTime.MatchString(label)
	}
	if strings.HasSuffix(between, ">") && strings.HasPrefix(after, "</") {
		return !strings.Contains(before[:at], "<") && !ownTime.MatchString(between[strings.LastIndexByte(between, '<')+1:len(between)-1])
	}
	_, second := cutLastWord(rest)
	return isProse(second) && !IsLevel(second) && (last == "date" || isOthersPair(between))
}

// lastLabel returns the name whose value would follow a text.
func lastLabel(text string) (label string, ok bool) {
	text = strings.TrimRight(text, `"' `)
	if !strings.HasSuffix(text, "=") && !strings.HasSuffix(text, ":") {
		return "", false
	}
	label = strings.TrimRight(text, `"' =:`)
	return label[strings.LastIndexAny(label, `"' ,`)+1:], true
}

func showsYear(text string) bool {
	return len(text) > len("2027-01-") && isNumber(text[:4]) && text[4] == '-' && text[7] == '-'
}

// namesTime matches an object that has a member with a usual name for the time of logging. "date" is as often an order's.
var namesTime = regexp.MustCompile(`(?i)"(?:[^"]*time[^"]*|@?t|ts|dt)"\s*:`)

// unclosedBracket returns the index of the innermost bracket that a text leaves open, or -1.
func unclosedBracket(text string) int {
	depth := 0
	for i := len(text) - 1; i >= 0; i-- {
		switch text[i] {
		case ')', ']', '}':
			depth++
		case '(', '[', '{':
			if depth == 0 {
				return i
			}
			depth--
		}
	}
	return -1
}

// FollowsSubject reports whether the text after a time makes that the subject of a sentence, as in "TIME is past".
// A record's message that starts so is no wrapped line.
func FollowsSubject(after string) bool {
	verb, _ := cutWord(after)
	return slices.Contains([]string{"is", "isn't", "was", "has", "does", "lies", "falls"}, verb)
}
