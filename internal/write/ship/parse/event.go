package parse

import (
	"net/netip"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// maxLooseLines bounds the lines of an event that do not look like a stack
// trace. Past it, the first line was only a banner over lines of another kind.
const maxLooseLines = 200

// maxPause is the silence that ends an event. A container runtime's times show it in a backlog too.
const maxPause = time.Second

// gather joins to head, which lies between start and end, the lines that
// continue it. It returns head's new end, and reads the following entry into
// next, which ends at after. If after is negative, head has to wait for more.
func (p *Parser) gather(head *entry, start, end int, next *entry) (_, after int, ok bool) {
	if head.piece > 0 {
		return end, end, false // How to read what follows depends on the Carry that it leaves.
	}
	p.learnFrom(head)
	p.passListEnd(head)
	after, ok = p.read(end, next)
	if !ok && p.in.Flush == More && strings.TrimSpace(head.text) == "[" {
		return end, -1, false // What follows shows whether it opens an array of records.
	}
	if !p.Join || head.json || head.row || normal.Blank(head.text) {
		return end, after, ok
	}
	listed := p.sharesOpening(head.text)
	if listed {
		head.text = indentOf(head.text) + "{"
	}
	event, blanks, grown := event{head: head, trace: newTrace(head), last: head.container.time, lastStamp: head.stamp.Nanos}, 0, false
	for ; ok && end-start < maxJoinedBytes; after, ok = p.read(after, next) {
		if normal.Blank(next.text) && after-end < maxJoinedBytes {
			blanks++
			continue
		}
		if !event.sharesSource(next) && blanks == 0 && p.takeInterleaved(&event, end) {
			after, _ = p.read(end, next)
		} else if !event.sharesSource(next) || !p.continues(&event, next, blanks) {
			break
		}
		added := next.written
		if listed && indentOf(added) == event.trace.indent && (partsRecords(added) || onlyCloses(added)) {
			p.in.Carry.InList = isIndented(added) || partsRecords(added)
			added, event.trace.closed = "}", true
		}
		if !grown {
			p.joined, grown = append(p.joined[:0], head.text...), true
		}
		for range blanks + 1 {
			p.joined = append(p.joined, '\n')
		}
		p.joined = append(p.joined, added...)
		if listed && event.trace.closed && partsRecords(next.written) {
			break // That line is the next record's head too.
		}
		end, blanks = after, 0
	}
	if !ok && p.in.Flush == More {
		return end, -1, false
	}
	if event.trace.document && !event.trace.closed && end-start >= maxJoinedBytes {
		if first := p.findList(start, end); first > start || first == start && !listed {
			return p.gatherList(head, start, first, next)
		}
	}
	if grown {
		head.text = scan.String(p.joined)
		if event.trace.document && p.recogniseJSON(head, head.text) {
			head.text = strings.ReplaceAll(head.text, "\n", " ")
		}
	}
	return end, after, ok
}

// event decides which lines continue its head. If the head has a time or a
// level, every line does that does not start so too.
type event struct {
	head  *entry
	trace trace
	loose int
	last  int64 // when a container runtime saw its latest line

	// behind is the event that the lines make behind a tool's prefix, once that has been looked at.
	behind       *event
	blanksBehind int
	lastStamp    int64 // the time in the latest line's prefix
}

func (e *event) sharesSource(next *entry) bool {
	otherSource := (e.head.prefixed || next.prefixed) && next.source != e.head.source
	return !otherSource && !next.row && next.container.stream == e.head.container.stream
}

// continues reports whether a line of the event's source, which follows some blank lines, belongs to it.
func (p *Parser) continues(e *event, next *entry, blanks int) bool {
	return p.takesBehindPrefix(e, next) || e.takes(next, blanks)
}

func (e *event) takes(next *entry, blanks int) bool {
	head := e.head
	if e.trace.document {
		return e.trace.takes(next.written, blanks)
	}
	if next.container.time-e.last > int64(maxPause) {
		return false
	}
	e.last = next.container.time
	starts := e.startsAnother(next)
	// An exception called Error looks like a level, so a trace may take even that.
	if (!starts || !next.timed && !next.json && !isIndented(next.written)) && e.trace.takes(next.written, blanks) {
		return true
	}
	e.loose++
	isLoggers := head.start == text.Headed || head.start == text.Dated && !head.inSentence
	return !starts && isLoggers && e.loose <= maxLooseLines && !startsGoTrace(next.written)
}

// startsAnother reports whether a line starts an event. A time in a later
// column does so only if that is where the head has its own, or with a level.
func (e *event) startsAnother(next *entry) bool {
	if next.request || next.start != text.Headed && isOtherHead(next) {
		return true
	}
	if next.start != text.Dated {
		return next.start == text.Headed
	}
	if isIndented(next.written) && !isIndented(e.head.written) {
		return next.level != ""
	}
	return e.head.start != text.Headed || next.level != ""
}

// isOtherHead recognises two layouts that start with neither a time nor a level: log4j's default,
// "12 [main] ERROR", and php-fpm's access log, "10.0.0.1 - user 05/Jan/2027:10:00:00".
func isOtherHead(e *entry) bool {
	if !e.timed && e.level == "" {
		return false
	}
	first, rest, _ := strings.Cut(e.text, " ")
	if e.timed && strings.HasPrefix(rest, "- ") {
		_, err := netip.ParseAddr(first)
		return err == nil
	}
	thread, rest, _ := strings.Cut(strings.TrimLeft(rest, " "), "] ")
	isNumber := first != "" && strings.Trim(first, "0123456789") == ""
	return isNumber && strings.HasPrefix(thread, "[") && e.level != "" && strings.HasPrefix(rest, e.level)
}

func isIndented(line string) bool { return line != "" && (line[0] == ' ' || line[0] == '\t') }
