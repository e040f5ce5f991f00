package template

import (
	"slices"
	"strings"
)

// alarmStems has, by their first letter, the starts of the words that say that something went wrong.
// A variant that alone has such a word is what an engineer looks for, so it is not folded away.
var alarmStems = [256][]string{
	'a': {"abort"}, 'c': {"cannot", "crash"}, 'd': {"denied"}, 'e': {"err", "exception"}, 'f': {"fail", "fatal"}, 'i': {"invalid"},
	'k': {"killed"}, 'p': {"panic"}, 'r': {"refused", "reject"}, 't': {"timed", "timeout"}, 'u': {"unable", "unavailable", "unreachable"}, 'w': {"warn"},
}

// startsAlarm reports whether s, which is not empty, starts with a word of alarm.
func startsAlarm(s string) bool {
	return slices.ContainsFunc(alarmStems[s[0]|0x20], func(stem string) bool {
		return len(s) >= len(stem) && s[1]|0x20 == stem[1] && strings.EqualFold(s[:len(stem)], stem)
	})
}

func hasAlarm(text string) bool {
	for at := range len(text) {
		if (at == 0 || classes[text[at-1]]&inWord == 0) && startsAlarm(text[at:]) {
			return true
		}
	}
	return false
}
