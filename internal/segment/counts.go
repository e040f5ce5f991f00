package segment

import (
	"maps"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/tally"
)

// Bucket names one cell of a count.
type Bucket = tally.Bucket

// Counts gathers one count over any number of Sources.
type Counts struct {
	Step int64  // nanoseconds, aligned to the Unix epoch; 0 for none
	By   string // a field's name, "message", or empty for none
	// Buckets leaves out diverted batches. It is nil until there is a match.
	Buckets map[Bucket]uint64
	// Diverted lists the diverted batches that have matches.
	Diverted []DivertedCounts
	// LongBytes is the size of the long values in Buckets, each of which is held once.
	LongBytes int
	long      map[string]string
}

// A value of up to shortValue bytes takes less memory than the rest of its bucket.
const shortValue = 64

func (c *Counts) add(cells tally.Cells) {
	for _, cell := range cells {
		cell.Value = c.share(cell.Value)
		tally.Add(&c.Buckets, cell.Bucket, cell.Lines)
	}
}

func (c *Counts) share(value string) string {
	if len(value) <= shortValue {
		return value
	}
	if held, ok := c.long[value]; ok {
		return held
	}
	if c.long == nil {
		c.long = map[string]string{}
	}
	c.long[value], c.LongBytes = value, c.LongBytes+len(value)
	return value
}

// Drop deletes the buckets for which unwanted reports true.
func (c *Counts) Drop(unwanted func(b Bucket, lines uint64) bool) {
	c.long, c.LongBytes = nil, 0
	maps.DeleteFunc(c.Buckets, unwanted)
	for b := range c.Buckets {
		c.share(b.Value)
	}
}

// DivertedCounts is the share of a count that lies in one diverted batch.
type DivertedCounts struct {
	line.BatchRef
	Home    line.ShardID
	Buckets map[Bucket]uint64
}
