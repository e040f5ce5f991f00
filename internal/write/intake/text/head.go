package text

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

// readHead finds the time and the level in a body's first line.
func (r *Reader) readHead(first string) {
	l := &r.line
	r.rest, r.message = first, ""
	head := first[:min(len(first), headBytes)]
	if r.readKlog(head) {
		r.message = first
		return
	}
	start, end := r.findTime(head)
	if start > 0 && r.Layout == nil && (inMessage(head[:start]) || isLabelled(head[:start], first[max(start, end):]) || isDetail(head[:start], first[max(start, end):])) {
		l.Stamp, l.Timed, end = stamp.Stamp{}, false, 0
	}
	before := head
	if end > 0 {
		before = head[:start]
	}
	level, at := findLevel(before, 3, false)
	switch {
	case level != "":
		r.enterByLevel(head, at)
		if l.Timed && r.Layout == nil && !r.isOwnTime(timeAfterLevel, l.Stamp.Nanos, timeLeads(before)) {
			l.Stamp, l.Timed, end = stamp.Stamp{}, false, 0
		}
		l.Level = r.settleLevel(before, level, at)
	case end > 0 && r.SkipLateLevel && !l.Stamp.NoZone && strings.HasPrefix(head[end:], "]"): // Nothing can be in doubt.
	case end > 0:
		r.enterByTime(head, start, end-int(l.Stamp.Suffix))
	case startsWithClock(head):
		r.enterByLevel(head, 0)
	}
	leads := level != "" && levelLeads(before[:at])
	if end == 0 {
		if leads || startsWithClock(head) {
			l.Start = Headed
		}
		if startsWithClock(head) {
			_, r.message, _ = strings.Cut(first, " ")
		}
		return
	}
	if l.Timed && l.Stamp.Suffix > 0 {
		end = r.settleSuffix(head, start, end)
	}

	after := first[end:]
	switch {
	case leads, timeLeads(before):
		l.Start = Headed
	case !strings.HasSuffix(before, "'"): // A time in single quotes is a value in SQL or in code.
		l.Start = Dated
	}
	l.TimeAt, l.TimeEnd, l.MessageAt = uint16(start), uint16(end), uint16(len(first)-len(strings.TrimPrefix(after, " ")))
	tagged := false
	if before == "" {
		after, tagged = r.cutSyslogTag(head[:end], after)
		r.rest = after
	}
	isPlaced := l.Timed && l.Start == Headed
	if l.Level == "" && (!isPlaced || !r.SkipLateLevel) {
		l.Level = r.levelAfterTime(before, after[:min(len(after), headBytes)], tagged)
	}
	if isPlaced || l.Timed && l.Level != "" {
		r.message = after
	}
}

// inMessage reports whether a time after this text is past the line's head:
// the line began with a clock, or many words have gone by.
func inMessage(before string) bool {
	if startsWithClock(before) {
		return true
	}
	if strings.HasSuffix(before, "[") || columnEdges[before[len(before)-1]] && !strings.HasSuffix(before, ` "`) {
		return false
	}
	level, at := findLevel(before, 3, false)
	if level != "" {
		return countWords(before[at:]) > 3
	}
	return countWords(before) > 8
}

// isLabelled reports whether a time is a value that the prose after a level names, as in "INFO:root:Next run: TIME" or "INFO late, eta=TIME, sorry".
// If a message follows a colon and the time, the words before may be a logger's name.
func isLabelled(before, after string) bool {
	text, isValue := strings.CutSuffix(before, "=")
	if !isValue {
		text, isValue = strings.CutSuffix(before, ": ")
		isValue = isValue && strings.TrimRight(after, " .\r") == ""
	}
	if !isValue {
		return false
	}
	rest, label := cutLastWord(text)
	level, _ := findLevel(rest, 3, false)
	return level != "" && isPlainWord(label) && !slices.Contains(ownTimeLabels, strings.ToLower(label))
}

// ownTimeLabels name a line's own time.
var ownTimeLabels = []string{"time", "timestamp", "ts", "t", "datetime", "asctime", "date"}

func countWords(text string) (n int) {
	for range strings.FieldsSeq(text) {
		n++
	}
	return n
}

// levelLeads reports whether a level after this text starts its line, but for
// brackets or numbers. Some loggers pad the shorter names with a space.
func levelLeads(before string) bool {
	before = strings.TrimRight(strings.TrimPrefix(before, " "), `[<"`)
	if before == "" || before[0] == '[' && strings.HasSuffix(before, "] ") {
		return true
	}
	return isDigit(before[0]) && strings.Trim(before, "0123456789 .,:/-") == ""
}

// startsWithClock recognises a time of day with no date, which starts an event but cannot place it.
func startsWithClock(head string) bool {
	head = strings.TrimPrefix(head, "[")
	return len(head) >= len("10:00:00") && head[2] == ':' && head[5] == ':' && isNumber(head[:2]) && isNumber(head[3:5]) && isNumber(head[6:8])
}

// timeLeads reports whether a time after this text is where loggers put one:
// first, after one word, in a column of its own, or in square brackets.
func timeLeads(before string) bool {
	if before == "" {
		return true
	}
	if before[0] == ' ' || before[0] == '\t' {
		return false
	}
	unquoted := strings.TrimSuffix(before, `"`)
	if strings.HasSuffix(before, "[") || unquoted != "" && columnEdges[unquoted[len(unquoted)-1]] {
		return true
	}
	word := strings.TrimRight(before, " \t[(<\"*")
	return word == "" || !strings.ContainsAny(word, " \t='") && !strings.HasSuffix(word, ":") || strings.HasSuffix(word, "]")
}

// readKlog reads "E0105 10:00:00.123456", the head of Kubernetes' own logs.
func (r *Reader) readKlog(head string) bool {
	l := &r.line
	if len(head) < 2 || letterLevels[head[0]] == "" || !isDigit(head[1]) {
		return false
	}
	l.Stamp, l.Timed = r.clock.Klog(head[1:])
	if !l.Timed {
		l.Stamp, _, l.Timed = r.clock.Prefix(head[1:]) // Newer versions write the year.
	}
	if l.Timed {
		l.Level, l.Start = letterLevels[head[0]], Headed
	}
	return l.Timed
}

// isKlogTime recognises the "0105 10:00:00.123456" after klog's letter by its shape, which needs no year.
func isKlogTime(text string) bool {
	date, clock, _ := strings.Cut(text[:min(len(text), len("20270105 10:00:00."))], " ")
	const fraction = len("10:00:00")
	return (len(date) == 4 || len(date) == 8) && isNumber(date) && len(clock) > fraction && clock[fraction] == '.' && startsWithClock(clock)
}
