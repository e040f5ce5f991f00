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
	if earlier := p.in.Carry.mentioned; earlier != 0 && earlier != e.stamp.Nanos { // It is an old log with long events.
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

// mayBeData reports whether an object has nothing of a logger's but a time, so that it may be a printed value, such as a request's body.
func (e *entry) mayBeData() bool { return e.json && e.bare && !e.leveled && !e.overruled }

// borrowsFrom notes a line with a time, and reports whether the lines after it take that. They do not take the old date
// of an object that is printed between a logger's lines. An object that follows another is one of the log's records.
func (c *Carry) borrowsFrom(e *entry) bool {
	isPrinted := c.afterLogger && e.mayBeData() && c.Time != 0 && e.stamp.Nanos < c.Time-int64(maxAhead)
	c.afterLogger = !e.mayBeData()
	return !isPrinted
}
