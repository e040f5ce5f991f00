package parse

import (
	"strings"

	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// isInSentence reports whether a plain line's time stands behind some words, as in "myapp 1.2 (built DATE)".
// That may be a logger's late column, or a date that the line only mentions. So it dates its own event, and no other.
func (p *Parser) isInSentence(e *entry) bool {
	if !e.timed || e.timeAt == 0 || e.json || e.overruled || e.container.time != 0 || p.TimeLayout != nil {
		return false
	}
	before := e.body[:e.timeAt]
	return text.IsInSentence(before, e.level) && !isOtherHead(e) && !isLoggersSentence(before)
}

// isLoggersSentence recognises the words that some loggers always put before an event's time:
// Rails' `Started GET "/cart" for 127.0.0.1 at `, and those of apt's two logs.
func isLoggersSentence(before string) bool {
	isRails := strings.HasSuffix(before, " at ") && strings.Contains(before, "Started ") && strings.Contains(before, `" for `)
	return isRails || before == "Start-Date: " || before == "Log started: "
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
