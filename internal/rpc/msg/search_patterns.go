package msg

import "github.com/shardlight/shardlight/internal/model/pb"

// The table of a Count of Templates has a row for each template. With Only, which then lists patterns, it has
// one for each of those, whose value is the pattern's place in Only as a varint. A diverted batch's is always by template.
// Lines that have no row are in that of no value. A cell's Step is BeforeCell for the earlier range, and counts the range's own steps from FirstStepCell.
const BeforeCell, FirstStepCell = 0, 1

// MaxTrendSteps is the most steps that a count by template may have.
const MaxTrendSteps = 200

// TrendSteps returns how many steps a range touches, and the number of the first, counted from the Unix epoch.
func (m *Count) TrendSteps() (steps uint64, first int64) {
	if m.Step <= 0 || m.From >= m.To {
		return 1, 0
	}
	numberOf := func(time int64) int64 { return time/m.Step + time%m.Step>>63 }
	first = numberOf(m.From)
	return uint64(numberOf(m.To-1)-first) + 1, first
}

// SampleLine is a line of one pattern.
type SampleLine struct {
	// Pattern is a place in the request's Only.
	Pattern int
	// JSON is an api.Line. Cut says that it lacks part of the message, or some fields.
	JSON []byte
	Cut  bool
}

// Walk lists the fields.
func (l *SampleLine) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &l.Pattern)
	pb.Bytes(c, 2, &l.JSON)
	pb.Bool(c, 3, &l.Cut)
}
