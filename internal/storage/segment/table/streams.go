package table

import (
	"hash/maphash"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Streams is a Cursor on a table in which fields that vary together share one number
// a row, the row's stream. One tally of the rows then serves all of those fields.
type Streams interface {
	// ByStream reports whether a column is one of those.
	ByStream(column int) bool
	// TallyStreams returns the streams that have some of the rows, in ascending order.
	TallyStreams(rows rowset.Set) []StreamCount
	// AppendStreams appends the streams that have some of the rows, in any order. It may name a stream more than once.
	AppendStreams(dst []StreamCount, rows rowset.Frozen) []StreamCount
	// LaneStreams sets out[i] to the stream of row 64*lane+i, for each bit i of the mask.
	LaneStreams(lane int, mask uint64, out *packed.Values)
	// StreamCodes returns each stream's code in such a column.
	StreamCodes(column int, streams []StreamCount) []uint32
}

// StreamCount is how many rows a stream has.
type StreamCount struct{ Stream, Rows uint32 }

// CodeLister is a Cursor with Streams that reads many rows at once more quickly than lane by lane.
type CodeLister interface {
	// WithValue adds to out the rows of live that have a value in a column. Unless ListsCodes, it may add others of them.
	WithValue(column int, live, out rowset.Set)
	// ListsCodes reports whether ListCodes takes a column.
	ListsCodes(column int) bool
	// ListCodes appends, in order, the codes of the rows with from <= row < to. Each must have a value.
	ListCodes(dst []uint16, column int, rows rowset.Set, from, to int) []uint16
	// ListStreams does the same for their streams.
	ListStreams(dst []uint16, rows rowset.Set, from, to int) []uint16
}

// Dictionaries is a Cursor that may have all of a column's entries at hand.
type Dictionaries interface {
	// Dictionary returns them, or nil. They are small, and never change, so the caller may keep them.
	Dictionary(column int) *Dictionary
}

// Dictionary is a column's entries, each with a hash that is the same in every table of this process.
type Dictionary struct {
	intern.List
	Hashes []uint64
}

var dictionarySeed = maphash.MakeSeed()

// DictionaryHash returns the hash that a Dictionary has for a value.
func DictionaryHash(value string) uint64 { return maphash.String(dictionarySeed, value) }

// Trimmer is a Cursor that may have a list of the few rows outside a span.
type Trimmer interface {
	// Trim removes from live the rows outside the span, and returns them in any order. If it has no list, it changes nothing.
	Trim(span Span, live rowset.Set) (removed []uint32, ok bool)
	// Crossing returns the rows that lie between the starts of two spans, and those between their ends, if it has lists of them.
	Crossing(a, b Span) (rows [2][]uint32, ok bool)
}

// Lister is a Cursor that deals with a list of few rows more quickly than with a set, which has room for all.
// The lists are in ascending order, and it does not change them.
type Lister interface {
	// ListOutside returns those of the rows whose times lie outside the span.
	ListOutside(span Span, rows []uint32) []uint32
	// CountListed is Count on the cursor's own Steps.
	CountListed(steps Steps, rows []uint32, add func(step int, lines uint32))
	// OrderListed is Order.
	OrderListed(matches []uint32, keys Range, descending bool, want int) (rows []uint32, all bool)
}
