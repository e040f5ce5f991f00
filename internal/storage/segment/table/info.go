package table

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Info sums up a table. An empty one has Last == First-1.
type Info struct {
	First, Last line.Pos
	// Gaps counts the positions between those that have no batch, since it has expired before its neighbours.
	Gaps             int
	MinTime, MaxTime int64 // both included
	// Spans cover the time of every line.
	Spans      Spans
	MaxArrival int64
	// MinArrival is 0 unless this is a segment that records it.
	MinArrival int64
	Lines      int64
	// Diverted is the number of diverted batches.
	Diverted int
	// Datasets is nil if every batch is in the default dataset.
	Datasets Shares
	// Bytes is a segment's size on disk, or a memory table's in memory.
	Bytes int64
	// TextBytes is the size of the messages and of each field's distinct values, which a merge holds in memory.
	TextBytes int64
	// MessageBytes is the part of TextBytes that is messages.
	MessageBytes int64
	// SafeRows, unless 0, is a number of rows whose text takes at most SafeBytes to read, whichever rows they are.
	// A table whose text is in memory already has no such limit.
	SafeRows int
}

// SafeBytes bounds the memory of one read, where a table's longest lines lie together. A single line may take more.
const SafeBytes = 8 << 20

// AtOnce returns how many rows, or entries of a column, to read together: most, unless that is not safe.
func (i *Info) AtOnce(most int) int { return min(most, cmp.Or(i.SafeRows, most)) }

// RowsIn is AtOnce, and also keeps rows of average length within about so many bytes.
func (i *Info) RowsIn(most int, bytes int64) int {
	return i.AtOnce(min(most, 1+int(bytes*i.Lines/(1+i.TextBytes))))
}

// FewAtOnce is AtOnce for a loop that gains little from reading more, given only a cursor. It stays within about a quarter of SafeBytes.
func FewAtOnce(c Cursor, most int) int {
	const part = 4
	if file, ok := c.(interface{ Info() *Info }); ok {
		return max(file.Info().AtOnce(part*most)/part, 1)
	}
	return most
}

// Batches returns the number of batches.
func (i *Info) Batches() int { return int(i.Last+1-i.First) - i.Gaps }

// Positions lists the positions of the batches, in a table that has no Gaps.
func (i *Info) Positions() []line.Pos {
	positions := make([]line.Pos, i.Batches())
	for number := range positions {
		positions[number] = i.First + line.Pos(number)
	}
	return positions
}

// Append makes the Info sum up the batches of next too, which follow its own. It leaves Gaps and Datasets as they are.
func (i *Info) Append(next *Info) {
	if i.Batches() == 0 {
		i.MaxArrival = next.MaxArrival
	}
	i.Last, i.MaxArrival = next.Last, max(i.MaxArrival, next.MaxArrival)
	i.Lines += next.Lines
	i.Diverted += next.Diverted
	for _, span := range next.Spans.All() {
		i.Cover(span)
	}
}

// Cover makes the Info's times include a span.
func (i *Info) Cover(s Span) {
	i.Spans.add(s)
	i.MinTime, i.MaxTime = i.Spans.list[0].First, i.Spans.list[i.Spans.n-1].Last
}

// Span is the times with First <= time <= Last.
type Span struct{ First, Last int64 }

// Contains reports whether all of other lies in s.
func (s Span) Contains(other Span) bool { return s.First <= other.First && other.Last <= s.Last }

// Clip returns the times that are in both spans, and whether there are any.
func (s Span) Clip(other Span) (Span, bool) {
	both := Span{max(s.First, other.First), min(s.Last, other.Last)}
	return both, both.First <= both.Last
}

const (
	maxSpans = 8
	// SpanGap is the least distance at which times are kept in separate spans.
	SpanGap = uint64(time.Minute)
)

// Spans is a few separate spans of time. One range would not do: a single host
// whose clock is a year ahead would make every segment overlap every search.
type Spans struct {
	n    int
	list [maxSpans + 1]Span
}

// All returns the spans in order of time.
func (s *Spans) All() []Span { return s.list[:s.n] }

// Overlaps reports whether some span has a time with first <= time <= last.
func (s *Spans) Overlaps(first, last int64) bool {
	return slices.ContainsFunc(s.All(), func(span Span) bool { return span.First <= last && first <= span.Last })
}

// Tighten returns the least span that covers the same parts of these spans as the given one. If those are none, that is the given one.
func (s *Spans) Tighten(wide Span) Span {
	tight, first := wide, true
	for _, span := range s.All() {
		part, ok := span.Clip(wide)
		if !ok {
			continue
		}
		if first {
			tight.First, first = part.First, false
		}
		tight.Last = part.Last
	}
	return tight
}

// add covers one more span. It joins those that are close, and the closest two if there are too many.
func (s *Spans) add(added Span) {
	at := 0
	for at < s.n && s.list[at].First <= added.First {
		at++
	}
	if at > 0 && s.list[at-1].Contains(added) {
		return
	}
	list := slices.Insert(s.All(), at, added)
	for len(list) > 1 {
		closest := 0
		for i := range len(list) - 1 {
			if gap(list[i], list[i+1]) < gap(list[closest], list[closest+1]) {
				closest = i
			}
		}
		if len(list) <= maxSpans && gap(list[closest], list[closest+1]) >= SpanGap {
			break
		}
		list[closest].Last = max(list[closest].Last, list[closest+1].Last)
		list = slices.Delete(list, closest+1, closest+2)
	}
	s.n = len(list)
}

// gap returns the time between two spans, of which a starts first.
func gap(a, b Span) uint64 {
	if b.First <= a.Last {
		return 0
	}
	return uint64(b.First - a.Last)
}

// PositionsOf lists the positions of any table's batches.
func PositionsOf(c Cursor, info *Info) []line.Pos {
	positions := make([]line.Pos, info.Batches())
	for number := range positions {
		positions[number] = c.Position(uint32(number))
	}
	return positions
}
