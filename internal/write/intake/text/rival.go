package text

import (
	"strings"

	"github.com/shardlight/shardlight/internal/model/unpack"
)

// settleLevel returns a head's level, given the first that findLevel found in text. If that is the first word, and another level follows it,
// either may be a name, as in "[alert] INFO" or " - ERROR - trace - ". Where the layout's other lines have their level decides.
func (r *Reader) settleLevel(text, level string, at int) string {
	if level == "" {
		r.vote(lateLevel, false)
		return ""
	}
	first := 0
	for first < at && !isLetter(text[first]) {
		first++
	}
	var closing string
	switch before := text[:first]; {
	case strings.HasSuffix(before, "["):
		closing = "]"
	case strings.HasSuffix(before, "- "):
		closing = " -"
	case strings.HasSuffix(before, "| "):
		closing = "|"
	}
	if first < at || closing == "" { // A line whose first word is bare has another layout, and abstains.
		r.vote(lateLevel, closing != "")
		return level
	}
	inside, rest, _ := strings.Cut(text[at:], closing)
	rival, after := nextLevel(rest)
	if rival == "" {
		return level
	}
	// Alone, a level in capitals stands. Another gives way if it is a usual name, or only part of a tag, or if both are columns.
	isName := !isPlainLevel(level) || strings.EqualFold(level, "trace")
	isWeaker := len(strings.TrimSpace(inside)) > len(level) && !namesThread(level, inside) || closing != "]" && strings.HasPrefix(after, closing)
	alone := level != strings.ToUpper(level) && (isName || isWeaker && rival != "TRACE") // TRACE is a method of HTTP too.
	r.vote(lateLevel, alone)
	if r.decide(lateLevel, readings{undecided: alone, present: true}, readings{undecided: true, present: !alone, absent: alone}) {
		return rival
	}
	return level
}

// namesThread recognises the inside of [Error 1234]. After a level below a warning, the number may be an ID or a verbosity.
func namesThread(level, inside string) bool {
	usual := unpack.UsualLevel(level)
	return isNumber(strings.TrimSpace(strings.TrimPrefix(inside, level))) && usual != "debug" && usual != "info"
}

// nextLevel returns the level, in capitals, brackets or a column, that text starts with, past any separators and other brackets.
func nextLevel(text string) (level, after string) {
	for {
		at := 0
		for at < len(text) && betweenColumns[text[at]] {
			at++
		}
		end := at
		for end < len(text) && isLetter(text[end]) {
			end++
		}
		level, after = text[at:end], text[end:]
		if IsLevel(level) && (isBracketed(text[:at], after) || strings.HasPrefix(after, " - ") || level == strings.ToUpper(level) && (after == "" || afterCapitals[after[0]])) {
			return level, after
		}
		if at == 0 || text[at-1] != '[' {
			return "", ""
		}
		_, text, _ = strings.Cut(after, "]")
	}
}

var betweenColumns = byteSet(" \t-|[")
