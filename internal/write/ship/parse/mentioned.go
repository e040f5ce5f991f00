package parse

import (
	"strings"

	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// minTimelessLines is how many lines without a time show that a file's program writes none.
const minTimelessLines = 8

// isLoneMention reports whether the line between at and end only mentions its time, as "myapp 1.2 (built DATE)" does.
// That time stands where few loggers put one, it is long before the file's, and no line around it has any.
func (p *Parser) isLoneMention(e *entry, at, end int) bool {
	if !e.timed || e.start == text.Headed || p.clock.Previous != 0 || p.peeking {
		return false
	}
	isPlaced := e.json || e.overruled || e.level != "" || e.container.time != 0 || p.TimeLayout != nil || isOtherHead(e)
	if isPlaced || e.stamp.Nanos > p.in.Modified.Add(-maxAhead).UnixNano() {
		return false
	}
	timeless, anyTimed := max(p.in.Carry.timeless, strings.Count(p.in.Data[:min(at, len(p.in.Data))], "\n")), false
	p.peek(end, func(next *entry) {
		anyTimed = anyTimed || next.timed
		if next.written != "" && !isIndented(next.written) { // It is no frame of the line's own stack trace.
			timeless++
		}
	})
	return !anyTimed && timeless >= minTimelessLines
}

// isPrintedObject reports whether an object is data in a log, such as a request's body, whose date says nothing of the lines after it.
func isPrintedObject(e *entry, previous int64) bool {
	return e.json && e.bare && !e.leveled && !e.overruled && previous != 0 && e.stamp.Nanos < previous-int64(maxAhead)
}
