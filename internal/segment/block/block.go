// Package block is the one form in which lines are kept. A batch's payload is
// a small block, a memory table is a few blocks, and a segment is a file of
// large ones. Blocks are immutable, are searched in place, and merge by copying.
//
// Each value is a pattern and some cells (see package pattern). Lines with the
// same fields and similar patterns form a group, and each field of a group is
// a part, stored by column:
//
//	group 3   part "message"  patterns: order 0-0 shipped | order 0-0 held
//	                          choice    0     0     1
//	                          cell 0    88    17    88
//	                          cell 1    4123  9001  4124
//	          part "level"    patterns: info
//
// A column is split into byte planes, and a plane that never varies takes no
// room. So one line is read with a few loads, and a number is looked for by
// comparing 8 lines at a time. A field with one value throughout a batch, as
// host usually has, is kept once, as a common field of that batch.
//
// A line has two numbers within its block. Its row counts in order of arrival,
// and gives its ID. Its place counts group by group, and finds its cells.
package block

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/memo"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// The limits of a block. One batch may pass MaxBytes.
const (
	MaxLines   = 1 << 16
	MaxBatches = 1 << 14
	MaxBytes   = 6 << 20
)

// Message is the index in Names of the part that holds messages.
const Message = 0

// Block is some consecutive batches. Its exported fields are read-only.
type Block struct {
	Summary
	// Headers has no payloads. A block that is a payload has one blank header.
	Headers []line.Batch
	// Spans has one entry for each header, and one to mark the end.
	Spans    []Span
	Commons  []Common
	Names    Strings
	Patterns Strings
	Groups   []Group
	Parts    []Part
	choices  []uint32
	columns  []Column

	// Memo has what searches found here.
	Memo memo.Memo

	// groupAt and batchAt give the group of every 64th place and the batch of
	// every 64th row.
	groupAt, batchAt []uint16

	// A block read from disk loads these as they are needed.
	rows       atomic.Pointer[Rows]
	pages      []page
	rowsExtent extent
	textPages  []textPage

	sketchOnce sync.Once
	sketches   Sketches
}

// Summary is what can be known of a block without reading it.
type Summary struct {
	Lines, Batches, Diverted int
	MinTime, MaxTime         int64
	MaxArrival               int64
	// Bytes is about the memory that the block takes when it is all loaded.
	Bytes int
}

// Add makes s sum up other as well.
func (s *Summary) Add(other *Summary) {
	if s.Batches == 0 {
		*s = *other
		return
	}
	s.Lines, s.Batches, s.Diverted = s.Lines+other.Lines, s.Batches+other.Batches, s.Diverted+other.Diverted
	s.MinTime, s.MaxTime = min(s.MinTime, other.MinTime), max(s.MaxTime, other.MaxTime)
	s.MaxArrival, s.Bytes = max(s.MaxArrival, other.MaxArrival), s.Bytes+other.Bytes
}

// Fits reports whether what s sums up can be one block.
func (s *Summary) Fits() bool {
	return s.Lines <= MaxLines && s.Batches <= MaxBatches && s.Bytes <= MaxBytes
}

// Span is where a batch's rows and common fields begin.
type Span struct{ Row, Common uint32 }

// Common is a field that every line of a batch has. Its pattern has no slots.
type Common struct{ Name, Pattern uint32 }

// Group is the lines at places Start <= p < End. Its first part is the message.
type Group struct {
	Start, End         uint32
	FirstPart, EndPart uint32
	// kin keeps unlike lines apart even where they have the same parts.
	kin uint16
}

// Part is one field of one group. All its patterns have Slots slots.
type Part struct {
	Name, Group            uint32
	firstChoice, endChoice uint32
	firstColumn            uint32 // the choice, then the cells
	page                   uint16
	Slots                  uint8
}

// Strings is a list that costs the collector no work.
type Strings struct {
	text []byte
	ends []uint32 // after a leading 0
}

// Len is the length of the list.
func (s *Strings) Len() int { return max(len(s.ends)-1, 0) }

// At returns string i, without copying it.
func (s *Strings) At(i uint32) string { return AsString(s.text[s.ends[i]:s.ends[i+1]]) }

func (s *Strings) add(value string) {
	if len(s.ends) == 0 {
		s.ends = append(s.ends, 0)
	}
	s.text = append(s.text, value...)
	s.ends = append(s.ends, uint32(len(s.text)))
}

// Index returns the place of value in the list, or -1.
func (s *Strings) Index(value string) int {
	for i := range s.Len() {
		if s.At(uint32(i)) == value {
			return i
		}
	}
	return -1
}

// AsString returns b as a string without a copy, so b must not change while that is in use.
func AsString(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// Pattern returns the pattern with that number, which must not be in a text page.
func (b *Block) Pattern(i uint32) pattern.Pattern { return pattern.Pattern(b.Patterns.At(i)) }

// Choices returns the numbers of a part's patterns.
func (b *Block) Choices(p *Part) []uint32 { return b.choices[p.firstChoice:p.endChoice] }

// CommonsOf returns a batch's common fields.
func (b *Block) CommonsOf(batch int) []Common {
	return b.Commons[b.Spans[batch].Common:b.Spans[batch+1].Common]
}

// GroupOf returns the group that has the line at place.
func (b *Block) GroupOf(place int) *Group {
	i := b.groupAt[place>>6]
	for int(b.Groups[i].End) <= place {
		i++
	}
	return &b.Groups[i]
}

// BatchOf returns the index of the batch that has the row.
func (b *Block) BatchOf(row int) int {
	i := int(b.batchAt[row>>6])
	for int(b.Spans[i+1].Row) <= row {
		i++
	}
	return i
}

// finish derives what follows from the block's lists and its pages' sizes.
func (b *Block) finish() {
	n := (b.Lines + 63) / 64
	index := make([]uint16, 2*n)
	b.groupAt, b.batchAt = index[:n], index[n:]
	for i, group, batch := 0, 0, 0; i < n; i++ {
		for int(b.Groups[group].End) <= 64*i {
			group++
		}
		for int(b.Spans[batch+1].Row) <= 64*i {
			batch++
		}
		b.groupAt[i], b.batchAt[i] = uint16(group), uint16(batch)
	}
	b.Batches = len(b.Headers)
	b.Bytes, b.Memo.Limit = b.headBytes()+(rowBytes+sortedBytes)*b.Lines, 2048+4*b.Lines
	for i := range b.pages {
		b.Bytes += b.pages[i].size
	}
}

// dictionary serves every block of the process.
var dictionary pattern.Dictionary

// Sketches has each pattern's sketch, and their union for each part.
type Sketches struct {
	pattern.Numbered
	Parts []pattern.Sketch
}

// Of returns the sketch of one of the block's patterns.
func (s *Sketches) Of(pattern uint32) *pattern.Sketch { return &s.Sketches[s.Numbers[pattern]] }

// Sketches works them out on the first search, so that ingest does not pay.
func (b *Block) Sketches() *Sketches {
	b.sketchOnce.Do(func() {
		s := Sketches{dictionary.Number(b.Patterns.Len(), b.Pattern), make([]pattern.Sketch, len(b.Parts))}
		for i := range s.Parts {
			for _, choice := range b.Choices(&b.Parts[i]) {
				s.Parts[i].Include(s.Of(choice))
			}
		}
		b.sketches = s
	})
	return &b.sketches
}

// FieldCounts returns how many lines have each of Names.
func (b *Block) FieldCounts() []int {
	counts := make([]int, b.Names.Len())
	for i := range b.Parts {
		g := &b.Groups[b.Parts[i].Group]
		counts[b.Parts[i].Name] += int(g.End - g.Start)
	}
	for batch := range b.Headers {
		for _, c := range b.CommonsOf(batch) {
			counts[c.Name] += int(b.Spans[batch+1].Row - b.Spans[batch].Row)
		}
	}
	return counts
}
