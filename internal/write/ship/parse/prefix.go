package parse

import (
	"strings"

	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// Tools put their own time or a name before every line of a program, those of a stack trace too:
//
//	2027-01-05T10:00:00.123456789Z ERROR failed            docker logs -t, kubectl logs --timestamps
//	web-1  | 2027-01-05T10:00:00.123456789Z java.io.IOException
//	Jan 05 10:00:00 web-1 java[7]:     at a.B.c(B.java:1)  journalctl
//
// A program's own time looks the same, so nothing is taken off. What follows the prefix only decides where events end.

// prefix locates a plain line's time and the words around it, as text.Line does.
type prefix struct {
	body                       string
	timeAt, timeEnd, messageAt uint16
}

func (p *prefix) behind() string { return p.body[p.messageAt:] }

// sameWords reports whether two prefixes differ only in their times.
func (p *prefix) sameWords(other *prefix) bool {
	return p.body[:p.timeAt] == other.body[:other.timeAt] && p.body[p.timeEnd:p.messageAt] == other.body[other.timeEnd:other.messageAt]
}

// byRuntime reports whether the time is spelled as container runtimes do, to 100 ns or finer.
func (p *prefix) byRuntime() bool {
	const fraction, end = len("2027-01-05T10:00:00."), len("2027-01-05T10:00:00.1234567")
	written := p.body[p.timeAt:p.timeEnd]
	return len(written) > end && written[len("2027-01-05")] == 'T' && strings.Trim(written[fraction:end], "0123456789") == ""
}

// takesBehindPrefix reports whether a line has the head's prefix, and behind it the rest of the head's event.
func (p *Parser) takesBehindPrefix(e *event, next *entry) bool {
	head := e.head
	if !next.timed && !next.prefixed || next.json || e.behind == nil && !head.byRuntime() && !mayContinueTrace(next.behind()) {
		return false
	}
	// Tools put a space after their prefix. A tab there parts columns.
	if next.timed && (!head.timed || !next.sameWords(&head.prefix) || next.messageAt == next.timeEnd && next.behind() != "") {
		return false
	}
	// A time of whole seconds may be a second late.
	if pause := next.stamp.Nanos - e.lastStamp; next.timed && (pause > int64(maxPause) || pause < -int64(maxPause)) {
		return false
	}
	if e.behind == nil {
		e.behind = p.eventBehind(head)
	}
	if strings.TrimSpace(next.behind()) == "" {
		e.blanksBehind++
		return e.behind.trace.frames && e.blanksBehind == 1
	}
	inner := p.recogniseBehind(next, &p.innerNext)
	isPeer := inner.level != "" && !isException(inner.written) || isIndented(inner.written) && indentOf(inner.written) == indentOf(head.behind())
	if isPeer && !e.behind.trace.frames || !e.behind.takes(inner, e.blanksBehind) {
		return false
	}
	e.blanksBehind = 0
	if next.timed {
		e.lastStamp = next.stamp.Nanos
	}
	return true
}

// mayContinueTrace dismisses most lines quickly.
func mayContinueTrace(text string) bool {
	if text == "" || isIndented(text) {
		return true
	}
	return text[0] >= 'A' && (isException(text) || strings.HasPrefix(text, pythonHeader) ||
		strings.HasPrefix(text, "Caused by: ") || strings.HasPrefix(text, "goroutine ") || strings.HasPrefix(text, "[signal "))
}

// eventBehind returns the event that a head starts behind its prefix. Unless a time starts that too, the
// prefix may be the program's own, so only a stack trace continues it.
func (p *Parser) eventBehind(head *entry) *event {
	inner := p.recogniseBehind(head, &p.innerHead)
	p.innerEvent = event{head: inner, trace: newTrace(inner)}
	if !inner.timed || inner.start != text.Headed {
		inner.start, p.innerEvent.trace.timed = text.Headless, inner.level != "" || head.level != ""
	}
	p.innerEvent.trace.closed = inner.json
	return &p.innerEvent
}

func (p *Parser) recogniseBehind(e, inner *entry) *entry {
	l := p.reader.ReadHead(e.behind(), p.clock, &p.builder.Arena)
	*inner = entry{text: e.behind(), written: e.behind(), stamp: l.Stamp, timed: l.Timed, start: l.Start, level: l.Level, json: l.Whole}
	inner.request = !l.Timed && p.isRequest(l)
	return inner
}
