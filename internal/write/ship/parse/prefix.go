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

// prefix is a plain line's time and the words around it.
type prefix struct {
	lead, tag string // before and after the time
	behind    string // the rest of the line
	// byTool says that the time is spelled as container runtimes do, to 100 ns or finer.
	byTool bool
}

func (p *prefix) set(l *text.Line) {
	if !l.Timed {
		p.behind = l.Body
		return
	}
	timeBytes := len(l.Body) - len(l.Lead) - len(l.Tag) - len(l.Message)
	p.lead, p.tag, p.behind = l.Lead, l.Tag, l.Message
	p.byTool = timeBytes >= len("2027-01-05T10:00:00.1234567Z") && l.Body[len(l.Lead)+len("2027-01-05")] == 'T'
}

// takesBehindPrefix reports whether a line has the head's prefix, and behind it the rest of the head's event.
func (p *Parser) takesBehindPrefix(e *event, next *entry) bool {
	head := e.head
	if next.json || !next.timed && !next.prefixed || next.timed && (!head.timed || next.lead != head.lead || next.tag != head.tag) {
		return false
	}
	// A time of whole seconds may be a second late.
	if pause := next.stamp.Nanos - e.lastStamp; next.timed && (pause > int64(maxPause) || pause < -int64(maxPause)) {
		return false
	}
	if e.behind == nil {
		if !head.byTool && !mayContinueTrace(next.behind) {
			return false
		}
		e.behind = p.eventBehind(head)
	}
	if strings.TrimSpace(next.behind) == "" {
		e.blanksBehind++
		return e.behind.trace.frames && e.blanksBehind == 1
	}
	inner := p.recogniseBehind(next, &p.innerNext)
	if inner.level != "" && !e.behind.trace.frames && !isException(inner.written) || !e.behind.takes(inner, e.blanksBehind) {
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

// eventBehind returns the event that a head starts behind its prefix. Unless it has a time there too, the
// prefix may be the program's own, so only a stack trace continues it.
func (p *Parser) eventBehind(head *entry) *event {
	inner := p.recogniseBehind(head, &p.innerHead)
	p.innerEvent = event{head: inner, trace: newTrace(inner)}
	if !inner.timed {
		inner.start, p.innerEvent.trace.timed = text.Unmarked, inner.level != "" || head.level != ""
	}
	p.innerEvent.trace.closed = inner.json
	return &p.innerEvent
}

func (p *Parser) recogniseBehind(e, inner *entry) *entry {
	l := p.reader.ReadHead(e.behind, p.clock, &p.builder.Arena)
	*inner = entry{text: e.behind, written: e.behind, stamp: l.Stamp, timed: l.Timed, start: l.Start, level: l.Level, json: l.Whole}
	return inner
}
