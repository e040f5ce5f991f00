package segment

import (
	"maps"
	"math"
	"strings"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
)

// Bucket names one cell of a count.
type Bucket struct {
	// Time is the start of the step, or 0 if the count has no step.
	Time int64
	// Value is the value of the By field, after agg.GroupOf.
	Value string
	// Absent marks the lines that lack the By field.
	Absent bool
}

// Counts gathers one count over any number of Sources.
type Counts struct {
	Step int64  // nanoseconds, aligned to the Unix epoch; 0 for none
	By   string // a field's name, "message", or empty for none
	// Stats, if set, takes the place of By, and Cells that of Buckets. Lines then counts every match, diverted or not.
	Stats *agg.Plan
	Cells *agg.Table
	Lines uint64
	// Templates, if set, takes the place of all but Step, Folded and Omitted.
	Templates *TemplateCounts
	// Sieve, if set, keeps some values of By out of Buckets. Sifted counts their lines.
	// It goes by the hashes of stored values, so it does not suit a By for which agg.FoldsCase.
	Sieve  *Sieve
	Sifted uint64
	// Folded has the diverted batches that may be counted as ordinary ones.
	Folded *Folded
	// Omitted has other diverted batches, which are not counted at all.
	Omitted *Folded
	// OnlyDiverted has a count with no Stats fill in nothing but Diverted, if it can. It completes a ValueTally that has LeftOut some lines.
	OnlyDiverted bool
	// Buckets leaves out the batches in Diverted. It is nil until there is a match.
	Buckets map[Bucket]uint64
	// Census has an element for each of the Fields of Stats, once a state has had a value.
	Census []agg.Census
	// DivertedBytes is about the memory of Diverted.
	DivertedBytes int
	// Diverted lists the other diverted batches that have matches.
	Diverted []DivertedCounts
	// LongBytes is the size of the long values in Buckets, each of which is held once.
	LongBytes int
	long      map[string]string
	// sums are not yet in Buckets. They are by the end of each table, or of the whole count if settlesLater is set.
	sums         valueSums
	settlesLater bool
	// grid is not in Buckets either. It is empty without AllowRows.
	grid grid
	// closed is memory for the next table's counter, or nil.
	closed *counter
}

// fields lists the fields that the count reads.
func (c *Counts) fields() []string {
	switch {
	case c.Stats != nil:
		return c.Stats.Fields
	case c.By != "":
		return []string{c.By}
	}
	return nil
}

// text returns a value of one of those fields as the count takes it.
func (c *Counts) text(field int, value string) string {
	if c.Stats != nil {
		return c.Stats.Text(field, value)
	}
	return agg.GroupOf(c.By, value)
}

// phase is that of the steps of Stats, and is less than a step.
func (c *Counts) phase() int64 { return max(min(c.Stats.Phase, c.Step-1), 0) }

// A value of up to shortValue bytes takes less memory than the rest of its bucket.
const shortValue = 64

// own returns a copy of a value that the Counts may keep.
func (c *Counts) own(value string) string {
	if len(value) <= shortValue {
		return strings.Clone(value)
	}
	held, ok := c.long[value]
	if !ok {
		held = strings.Clone(value)
		c.hold(held)
	}
	return held
}

func (c *Counts) hold(long string) {
	if c.long == nil {
		c.long = map[string]string{}
	}
	c.long[long] = long
	c.LongBytes += len(long)
}

// add counts lines in a bucket, whose value must be the map's to keep.
func add(buckets *map[Bucket]uint64, b Bucket, lines uint64) {
	if *buckets == nil {
		*buckets = map[Bucket]uint64{}
	}
	(*buckets)[b] += lines
}

// addDiverted counts lines in a diverted batch's bucket, whose value must be the share's to keep.
func (c *Counts) addDiverted(share *DivertedCounts, b Bucket, lines uint64) {
	const bucketBytes = 64
	before := len(share.Buckets)
	add(&share.Buckets, b, lines)
	c.DivertedBytes += (len(share.Buckets) - before) * (bucketBytes + len(b.Value))
}

// expect makes room for so many buckets, if they are many more than there are. A map that grows by itself hashes each key several times.
func (c *Counts) expect(buckets int) {
	if buckets > 2*len(c.Buckets) {
		grown := make(map[Bucket]uint64, buckets+len(c.Buckets)/4)
		maps.Copy(grown, c.Buckets)
		c.Buckets = grown
	}
}

// censusOf returns the Census of the values that one of a cell's states takes, or nil if it reads no numbers.
func (c *Counts) censusOf(state int) *agg.Census {
	if !c.Stats.IsNumeric(state) {
		return nil
	}
	if c.Census == nil {
		c.Census = make([]agg.Census, len(c.Stats.Fields))
	}
	return &c.Census[c.Stats.Inputs[state].Field]
}

// CellsToBuckets moves the lines of the Cells to buckets whose values are their keys.
func (c *Counts) CellsToBuckets() {
	c.Cells.Keep(func(cell int) bool {
		b := Bucket{Time: c.Cells.Step(cell) * c.Step, Value: c.own(c.Cells.Key(cell))}
		if c.StepOf(b.Time) != c.Cells.Step(cell) {
			b.Time = math.MinInt64
		}
		add(&c.Buckets, b, c.Cells.Lines(cell))
		return false
	})
}

// StepOf returns the number, from the Unix epoch, of the step that a Bucket's Time starts.
func (c *Counts) StepOf(start int64) int64 {
	step := start / max(c.Step, 1)
	if step*c.Step > start { // The first step starts before 1678, and was cut short.
		step--
	}
	return step
}

// Drop deletes the buckets for which unwanted reports true.
func (c *Counts) Drop(unwanted func(b Bucket, lines uint64) bool) {
	maps.DeleteFunc(c.Buckets, unwanted)
	if c.long == nil {
		return
	}
	c.long, c.LongBytes = nil, 0
	for b := range c.Buckets {
		if _, held := c.long[b.Value]; len(b.Value) > shortValue && !held {
			c.hold(b.Value)
		}
	}
}

// DivertedCounts is the share of a count that lies in one diverted batch.
type DivertedCounts struct {
	line.BatchRef
	Home    line.ShardID
	Buckets map[Bucket]uint64
	Cells   *agg.Table
}
