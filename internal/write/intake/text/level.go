package text

import (
	"slices"
	"strings"
	"unicode"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// IsLevel reports whether word is a well-known name of a level.
func IsLevel(word string) bool { return unpack.UsualLevel(word) != "" }

// LetterLevel returns the level that one capital letter stands for, or "".
func LetterLevel(letter byte) string { return letterLevels[letter] }

var (
	letterLevels = [256]string{'D': "debug", 'I': "info", 'W': "warn", 'E': "error", 'F': "fatal"}
	// signLevels holds the signs that follow "pid:role time" in Redis's layout.
	signLevels = [256]string{'.': "debug", '-': "debug", '*': "info", '#': "warn"}

	// unremarkable holds the commonest bytes that findLevel has no use for.
	unremarkable = byteSet("0123456789.-:/,")

	beforeCapitals = byteSet(" \t[(<|:.,;\"*]-")
	afterCapitals  = byteSet(" \t])>|:[,;\"*/!")
	columnEdges    = byteSet("\t|,;\"")
)

const noBreakSpace = "\u00a0"

// MayStartWithLevel dismisses most prose quickly. It is for a body that MayHoldFields has dismissed.
func MayStartWithLevel(body string) bool {
	words := 3
	if len(body) > len("Tue Jan 5") && body[3] == ' ' && (isDigit(body[5]) || body[7] == ' ' && isDigit(body[9])) { // "Jan  5" or "Tue Jan  5"
		words = 8
	}
	level, _ := findLevel(body[:min(len(body), headBytes)], words, false)
	return level != ""
}

// LevelIsInSentence reports whether the Level follows the first words of a sentence, as in "Invalid user DEBUG from …".
// One word in lower or mixed case is more often a logger's name, and a level with a colon is a heading, as in "PHP Warning:".
func (l *Line) LevelIsInSentence() bool {
	at := scan.OffsetIn(l.Body, l.Level)
	if l.Start != Headless || at <= 0 || strings.HasPrefix(l.Body[at+len(l.Level):], ":") && isPlainLevel(l.Level) {
		return false
	}
	before := strings.TrimSpace(l.Body[:at])
	if before == "" || strings.ContainsFunc(before, func(c rune) bool { return !unicode.IsLetter(c) && c != ' ' && c != ':' }) {
		return false
	}
	if strings.Contains(before, " ") {
		return true
	}
	rest := before[1:]
	return before[0] <= 'Z' && !strings.Contains(before, ":") && (rest == strings.ToLower(rest) || rest == strings.ToUpper(rest))
}

// LevelIsInRecord reports whether the Level stands inside the Object or a pair's value, as in msg="no ERROR seen".
func (l *Line) LevelIsInRecord() bool {
	holds := func(text string) bool { return scan.OffsetIn(text, l.Level) >= 0 }
	return l.Level != "" && (holds(l.Object) || slices.ContainsFunc(l.Fields, func(f line.Field) bool { return holds(f.Value) }))
}

// levelAfterTime finds the level in the text that follows a time.
func (r *Reader) levelAfterTime(before, after string, tagged bool) string {
	role := len(before) > 3 && isDigit(before[0]) && before[len(before)-3] == ':'
	if role && len(after) > 2 && after[0] == ' ' && after[2] == ' ' && signLevels[after[1]] != "" {
		return signLevels[after[1]]
	}
	if strings.HasPrefix(after, `] "`) {
		return "" // An access log's request follows, which is the client's text.
	}
	level, at := findLevel(after, 6, !tagged)
	return r.settleLevel(after, level, at)
}

// findLevel looks through the first few words for a level that is marked as
// one: in capitals, in brackets, in a column of its own, after "level=", or
// first and before a colon. Straight after a time, it needs no mark. findLevel
// returns the level and where it starts.
func findLevel(text string, words int, afterTime bool) (string, int) {
	// What stands in brackets counts as one word, as do columns between commas, and a number as none.
	inBrackets, lettered := false, false
	for i, first := 0, true; i < len(text) && words > 0; {
		if unremarkable[text[i]] {
			i++
			continue
		}
		if !isLetter(text[i]) {
			inBrackets = text[i] == '[' || inBrackets && text[i] != ']'
			if text[i] == ' ' && lettered && !inBrackets && text[i-1] != ',' {
				words, lettered = words-1, false
			}
			i++
			continue
		}
		start, capitals := i, true
		lettered = true
		for ; i < len(text) && isLetter(text[i]); i++ {
			capitals = capitals && text[i] <= 'Z'
		}
		word, before, after := text[start:i], byte(' '), byte(' ')
		if start > 0 {
			before = text[start-1]
		}
		if i < len(text) {
			after = text[i]
		}
		if before == noBreakSpace[1] && strings.HasSuffix(text[:start], noBreakSpace) {
			before = ' '
		}
		if after == noBreakSpace[0] && strings.HasPrefix(text[i:], noBreakSpace) {
			after = ' '
		}
		leading := first && afterTime && before != '/' && before != '_' && !isDigit(before)
		switch {
		case len(word) == 1:
			bracketed := before == '[' && after == ']'
			if letterLevels[word[0]] != "" && (bracketed || before == ' ' && isKlogTime(text[i:]) || leading && strings.IndexByte(" \t!/", after) >= 0) {
				return letterLevels[word[0]], start
			}
		case word == "LOG" && (strings.HasPrefix(text[i:], ":  ") || first && (after == ':' || afterTime) || before == ',' && after == ','):
			return "info", start // PostgreSQL's name for it
		case word == "Note" && before == '[' && after == ']':
			return "info", start // MySQL's name for it
		case before == ' ' && after == ' ' && !capitals && !leading && !nearMark(text, i), !IsLevel(word):
		case before == '"' && strings.HasPrefix(text[i:], `":`): // the name of a JSON member
		case strings.HasSuffix(text[:start], "=<"): // a mailbox, as in to=<info>
		case capitals && beforeCapitals[before] && afterCapitals[after] && (before != '-' || start == 1),
			isBracketed(text[:start], text[i:]),
			isColumn(text[:start], text[i:]),
			strings.HasSuffix(text[:start], "level="),
			before == ' ' && strings.HasPrefix(text[i:], ":  "):
			return word, start
		case first && (after == ':' || after == '\t') && before != '/',
			leading && (after == ' ' || after == ',') && isPlainLevel(word):
			return word, start
		}
		first = false
	}
	return "", 0
}

// nearMark reports whether a word between two spaces might be padded inside a
// column or brackets. One that is followed by another word cannot be.
func nearMark(text string, end int) bool { return end+1 < len(text) && !isLetter(text[end+1]) }

// isBracketed recognises [error], <error>, [core:error] and [info ].
func isBracketed(before, after string) bool {
	before, after = strings.TrimRight(before, " "), strings.TrimLeft(after, " ")
	return before != "" && after != "" && strings.IndexByte("[<:", before[len(before)-1]) >= 0 && (after[0] == ']' || after[0] == '>')
}

// isColumn reports whether a word stands alone between two like separators.
func isColumn(before, after string) bool {
	if strings.HasSuffix(before, " - ") && strings.HasPrefix(after, " - ") {
		return true
	}
	if before == "" || before == `"` { // the first column
		rest, closed := strings.CutPrefix(after, before)
		return closed && rest != "" && columnEdges[rest[0]] && !strings.HasPrefix(rest[1:], " ")
	}
	padded := strings.HasSuffix(before, " ")
	before, after = strings.TrimRight(before, " "), strings.TrimLeft(after, " ")
	if before == "" || after == "" || before[len(before)-1] != after[0] {
		return false
	}
	if after[0] == '"' {
		return len(before) > 1 && columnEdges[before[len(before)-2]]
	}
	return columnEdges[after[0]] && (!padded || after[0] == '|')
}

// isPlainLevel leaves out the names that more often start a sentence, such as "alert".
func isPlainLevel(word string) bool {
	for _, name := range [...]string{"alert", "fine", "fail", "silly", "panic", "emergency", "severe"} {
		if strings.EqualFold(word, name) {
			return false
		}
	}
	return true
}
