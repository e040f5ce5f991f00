package text

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

// maxDateBytes is the most that a time can have before its first colon.
const maxDateBytes = len("Wednesday, September 30, 2026 at 10")

var (
	// beforeTime holds the bytes that a time may follow, and openers those that set it apart.
	beforeTime = byteSet(" \t[(<{\"'|,;=>]*")
	openers    = byteSet("[(<\"'* \t")
	// startsName holds the first letters of the months and the weekdays.
	startsName = byteSet("JFMASONDTWjfmasondtw")
)

// FindTime returns the first time near the start of text, in any column.
func (r *Reader) FindTime(text string, clock stamp.Context) (stamp.Stamp, bool) {
	other := Reader{Layout: r.Layout, clock: clock}
	other.findTime(text[:min(len(text), headBytes)])
	return other.line.Stamp, other.line.Timed
}

// findTime returns the bounds of the first thing in head that is shaped like a
// time, or 0 twice. If it is ambiguous, the line has no time: one further on is
// what the line is about, not when it was written.
func (r *Reader) findTime(head string) (start, end int) {
	for i := 0; r.Layout != nil && i < len(head); i++ {
		if i > 0 && (isLetter(head[i-1]) || isDigit(head[i-1])) {
			continue
		}
		found, n, ok := r.Layout.Prefix(r.clock, head[i:])
		if !ok {
			continue
		}
		// After a time of the usual kind, a level and some words, it is part of the message.
		start, end = r.findUsualTime(head[:i])
		if end > 0 && r.line.Timed && countWords(head[end:i]) > 2 {
			if level, _ := findLevel(head[:start]+head[end:i], 3, false); level != "" {
				return start, end
			}
		}
		r.line.Stamp, r.line.Timed = found, true
		return i, i + n
	}
	return r.findUsualTime(head)
}

// findUsualTime is findTime without the Layout.
func (r *Reader) findUsualTime(head string) (start, end int) {
	l := &r.line
	first := 0
	for first < len(head) && openers[head[first]] {
		first++
	}
	for i, colon := first, first; i < len(head); i++ {
		if i > colon { // Past the first word, a time has a colon in it or just after it.
			n := strings.IndexByte(head[i:], ':')
			if n < 0 {
				n = compactClock(head[i:])
			}
			if n < 0 {
				break
			}
			colon = i + n
			i = max(i, colon-maxDateBytes)
		}
		// No time starts with three digits and a dot, as most addresses do.
		if !isDigit(head[i]) && !startsName[head[i]] || i > first && !mayPrecedeTime(head[:i]) || i+3 < len(head) && head[i+3] == '.' && isNumber(head[i:i+3]) {
			continue
		}
		found, n, ok := r.timeAt(head[i:])
		if n == 0 && head[i] == '1' {
			found, n, ok = r.clock.EpochPrefix(head[i:])
			if n <= 10 || head[i+10] != '.' { // A whole number may be an ID, so any date outranks it.
				continue
			}
		}
		if n == 0 {
			continue
		}
		if inSentence(head[:i], head[i+n:]) {
			return 0, 0
		}
		if i > first && (isMentioned(head[:i]) || isNested(head[:i], head[i+n:])) {
			i += n - 1
			continue
		}
		l.Stamp, l.Timed = found, ok
		return i, i + n
	}
	return r.findCount(head, first)
}

// timeAt is the clock's Prefix. An access log's times are whole seconds, so most repeat the line
// before. One that names its year and zone and ends at a bracket reads the same in any context.
func (r *Reader) timeAt(text string) (found stamp.Stamp, n int, ok bool) {
	n = len(r.lastTime)
	if n > 0 && len(text) >= n && text[n-1] == ']' && text[:n] == string(r.lastTime) {
		return r.lastStamp, n - 1, true
	}
	found, n, ok = r.clock.Prefix(text)
	if ok && n < len(text) && text[n] == ']' && found == (stamp.Stamp{Nanos: found.Nanos}) {
		r.lastTime, r.lastStamp = append(r.lastTime[:0], text[:n+1]...), found
	}
	return found, n, ok
}

// compactClock returns the index of the T in 20270105T100000, which has no colon, or -1.
func compactClock(text string) int {
	for at := 0; ; at++ {
		n := strings.IndexByte(text[at:], 'T')
		if n < 0 {
			return -1
		}
		at += n
		if at > 0 && isDigit(text[at-1]) {
			return at
		}
	}
}

func mayPrecedeTime(before string) bool {
	last := len(before) - 1
	return beforeTime[before[last]] || before[last] == ':' && last > 0 && isLetter(before[last-1])
}

// findCount is findTime for a count since 1970. That is the first word, or else
// a column of its own that falls after 2017.
func (r *Reader) findCount(head string, first int) (start, end int) {
	for i := first; ; i++ {
		skipped := strings.IndexByte(head[i:], '1')
		if skipped < 0 {
			return 0, 0
		}
		i += skipped
		leads := i == first && first <= 1
		if !leads && !columnEdges[head[i-1]] {
			continue
		}
		found, n, ok := r.clock.EpochPrefix(head[i:])
		if ok && (leads || head[i+1] >= '5' && (i+n == len(head) || head[i+n] == head[i-1])) {
			r.line.Stamp, r.line.Timed, r.line.Counted = found, true, MayBeQuantity(head[i:i+n])
			return i, i + n
		}
	}
}

// MayBeQuantity reports whether a time is written as a duration or a size could be: as a whole number of seconds or milliseconds.
func MayBeQuantity(written string) bool {
	return len(written) <= len("1799143200000") && isNumber(written)
}

// inSentence reports whether a time is part of the prose, as in "order due
// 2020-01-01 10:00:00": plain words lead up to it, and no level follows it. Two
// words may be columns, unless the second is one that introduces a time.
func inSentence(before, after string) bool {
	before, spaced := strings.CutSuffix(before, " ")
	if !spaced {
		return false
	}
	rest, last := cutLastWord(before)
	rest, second := cutLastWord(rest)
	_, third := cutLastWord(rest)
	if !isPlainWord(last) || last[0] < 'a' || !isPlainWord(second) || !isPlainWord(third) && !slices.Contains(introducers, last) {
		return false
	}
	level, _ := findLevel(after, 2, false)
	return level == ""
}

var introducers = []string{"after", "at", "before", "by", "due", "for", "from", "is", "of", "on", "since", "to", "until", "was"}

func isPlainWord(word string) bool {
	for _, c := range []byte(word) {
		if !isLetter(c) {
			return false
		}
	}
	return word != "" && !IsLevel(word)
}
