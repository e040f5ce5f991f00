package msg

import (
	"encoding/binary"
	"math/bits"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func init() {
	register(
		func() Message { return new(Count) },
		func() Message { return new(Counts) },
	)
}

// MaxCountSteps is the most steps with a match that a count may have.
const MaxCountSteps = 200_000

// Aggregate says what a Count makes of the lines that match.
type Aggregate uint8

// The aggregates.
const (
	// CountLines counts them, by step and by the value of By.
	CountLines Aggregate = iota
	// CountStates gives a Page of the cells of the Plan's aggregate, and no Table.
	CountStates
	// CountTemplates counts them by template, in the table that BeforeCell describes.
	CountTemplates
	// CountSamples gives no counts, but a line of each of the first Count.Samples patterns in Only.
	CountSamples
	// CountKeys is CountLines by the keys of the groups of the Plan's aggregate. By only says that there are any.
	CountKeys
)

// Count asks how many lines match with From <= time < To.
type Count struct {
	Ask
	Plan      query.Encoded
	Aggregate Aggregate
	From, To  int64
	Step      int64 // nanoseconds, or 0
	By        string
	// Bytes is the credit for the values of By. Past it, the largest are given.
	Bytes int
	// Only, if set, lists the values to give, whatever the credit.
	Only []string
	// Holds asks which of these batches the count includes.
	Holds []line.BatchRef
	// Prefix, if set, leaves out the lines whose value does not start with it,
	// letter case aside.
	Prefix string
	// Known asks which of its Away batches the count includes. With Fold, its Sole batches need not be counted apart.
	Known Diversions
	Fold  bool
	// Compare, if set, is how many nanoseconds before the range lies another, whose templates are counted too.
	Compare int64
	// Samples is how many are wanted.
	Samples int
	// Omit lists diverted batches to leave out, since their homes count them.
	Omit []line.BatchRef
	// Strays are to be counted as diverted batches.
	Strays shardmap.Strays
	// Page comes with CountStates.
	Page CellPage
	// Dictionary, if it has an ID, lets a count by one field with no Step or Only be given as Packed.
	Dictionary Dictionary
	// Volunteer asks for the reply's Dated.
	Volunteer bool
}

func (*Count) Kind() Kind { return 46 }
func (m *Count) Walk(c *pb.Codec) {
	m.WalkAsk(c)
	pb.String(c, 8, &m.Plan)
	pb.Int(c, 9, &m.From)
	pb.Int(c, 10, &m.To)
	pb.Uint(c, 11, &m.Step)
	pb.String(c, 12, &m.By)
	pb.Uint(c, 13, &m.Bytes)
	pb.Strings(c, 14, &m.Only)
	pb.Refs(c, 15, &m.Holds)
	pb.String(c, 16, &m.Prefix)
	pb.Uint(c, 17, &m.Aggregate)
	if c.Decoding() || !m.Known.Empty() {
		pb.Struct(c, 19, &m.Known)
		pb.Bool(c, 20, &m.Fold)
	}
	pb.Uint(c, 31, &m.Compare)
	pb.Uint(c, 32, &m.Samples)
	pb.Refs(c, 34, &m.Omit)
	if c.Decoding() || m.Strays.Any() {
		pb.Struct(c, 41, &m.Strays)
	}
	if c.Decoding() || m.Aggregate == CountStates {
		pb.Struct(c, 42, &m.Page)
	}
	if c.Decoding() || m.Dictionary.ID != 0 {
		pb.Struct(c, 50, &m.Dictionary)
	}
	pb.Bool(c, 61, &m.Volunteer) // Field 60 is retired.
}

// Outcome says whether a Count was counted. If not, its Counts has nothing else, except as noted.
type Outcome uint8

// The outcomes.
const (
	Counted Outcome = iota
	// TooManySteps means that a value has over MaxCountSteps.
	TooManySteps
	// TooLarge means that one cell's states do not fit a frame.
	TooLarge
	// LacksLists means that the request must be sent again with the lists of Known.
	LacksLists
	// ManyDiverted means that the diverted batches were too much to count apart. Diverted names them.
	ManyDiverted
	// ManyCells means that there are more than the Page's MaxCells.
	ManyCells
)

// Counts answers a Count, from one snapshot.
type Counts struct {
	Answer
	Outcome Outcome
	// Table leaves out the batches in Diverted, and so does Total unless it comes with States.
	Total uint64
	Table Table
	// MaxUndercount is the most by which Table is short for any one value.
	MaxUndercount uint64
	// WholeRows comes with MaxUndercount if only the values that Table lacks are short.
	WholeRows bool
	// NeedBytes is the credit that would leave no MaxUndercount, or 0 if none would.
	// With a page, it is about the size of the cell at Next, if that is over LargeCellBytes.
	NeedBytes int
	Diverted  []DivertedCounts
	// Held lists the indexes in Holds of the batches that the shard has.
	Held []int
	// States has a page's cells, as agg encodes them. The next page starts at Next.
	States []byte
	Next   agg.Place
	// Cutoff comes with each page of a Leading, unless that is the shard's only page.
	Cutoff agg.Cutoff
	// Census comes with States. It has an element for each field that they read, or none.
	Census []agg.Census
	// HeldAway is like Held, for the request's Known.Away.
	HeldAway []int
	// Samples is all that is filled in if the request asked for them.
	Samples []SampleLine
	// UsesDictionary says that the node can pack this count, and has DictionaryLength of the values for that.
	UsesDictionary   bool
	DictionaryLength int
	// Packed has whole counts of values that Table leaves out. Total includes them.
	Packed PackedCounts
	// Dated answers for the batches that the shard knows to have been diverted from it.
	Dated DatedBatches
}

func (*Counts) Kind() Kind { return 47 }
func (m *Counts) Walk(c *pb.Codec) {
	m.WalkAnswer(c)
	pb.Uint(c, 8, &m.Total)
	pb.Bytes(c, 9, (*[]byte)(&m.Table))
	pb.Uint(c, 10, &m.MaxUndercount)
	pb.Uint(c, 11, &m.NeedBytes)
	pb.Uint(c, 12, &m.Outcome)
	pb.Structs(c, 13, &m.Diverted)
	pb.Uints(c, 14, &m.Held)
	pb.Bytes(c, 15, &m.States)
	pb.Uints(c, 17, &m.HeldAway)
	pb.Structs(c, 19, &m.Census)
	if c.Decoding() || m.Next != (agg.Place{}) {
		pb.Struct(c, 20, &m.Next)
	}
	if c.Decoding() || m.Cutoff != (agg.Cutoff{}) {
		pb.Struct(c, 21, &m.Cutoff)
	}
	pb.Structs(c, 30, &m.Samples)
	pb.Bool(c, 31, &m.WholeRows)
	pb.Bool(c, 50, &m.UsesDictionary)
	pb.Uint(c, 51, &m.DictionaryLength)
	pb.Bytes(c, 52, (*[]byte)(&m.Packed))
	if c.Decoding() || m.Dated.Seed != 0 {
		pb.Struct(c, 60, &m.Dated)
	}
}

// Size is about how many bytes the reply's counts take.
func (m *Counts) Size() int {
	const refBytes = 64
	size := len(m.Table) + len(m.Packed) + len(m.States)
	for i := range m.Diverted {
		size += len(m.Diverted[i].Table) + len(m.Diverted[i].States) + refBytes
	}
	return size
}

// DivertedCounts is the share of a count that lies in one diverted batch.
type DivertedCounts struct {
	Ref    line.BatchRef
	Home   line.ShardID
	Table  Table
	States []byte
}

// Walk lists the fields.
func (d *DivertedCounts) Walk(c *pb.Codec) {
	pb.Ref(c, 1, &d.Ref)
	pb.Uint(c, 2, &d.Home)
	pb.Bytes(c, 3, (*[]byte)(&d.Table))
	pb.Bytes(c, 4, &d.States)
}

// Table is a run of rows, one for each value. Its numbers are varints.
//
//	| value's size + 1, or 0 for no value | value | cells | step, count | step, count ...
//
// Steps are numbered from the Unix epoch. Each is written as its signed
// distance from the one before it in the row.
type Table []byte

// Cell is the count of one step.
type Cell struct {
	Step  int64
	Count uint64
}

// AppendRow adds the row of a value, or that of the lines with no value.
func (t Table) AppendRow(value string, present bool, cells []Cell) Table {
	if present {
		t = append(binary.AppendUvarint(t, uint64(len(value)+1)), value...)
	} else {
		t = append(t, 0)
	}
	t = binary.AppendUvarint(t, uint64(len(cells)))
	var step int64
	for _, c := range cells {
		t = binary.AppendUvarint(binary.AppendVarint(t, c.Step-step), c.Count)
		step = c.Step
	}
	return t
}

// CountRowBytes returns the size of a value's row in a count that has no steps.
func CountRowBytes(valueBytes int, count uint64) int {
	varintBytes := func(x uint64) int { return (bits.Len64(x|1) + 6) / 7 }
	const cellsAndStep = 2
	return varintBytes(uint64(valueBytes+1)) + valueBytes + cellsAndStep + varintBytes(count)
}

// Largest checks the table, and returns the most lines that one of its values has.
func (t Table) Largest(scratch *[]Cell) (most uint64, err error) {
	err = t.Rows(scratch, func(_ []byte, present bool, cells []Cell) {
		var lines uint64
		for _, c := range cells {
			lines += c.Count
		}
		if present {
			most = max(most, lines)
		}
	})
	return most, err
}

// Rows calls fn with each row. It decodes cells into *scratch, which fn must not keep.
func (t Table) Rows(scratch *[]Cell, fn func(value []byte, present bool, cells []Cell)) error {
	for at := 0; at < len(t); {
		var n uint64
		size := uint64(t[at])
		if size < 0x80 {
			at++
		} else {
			size, at = t.number(at)
		}
		if at > len(t) || size > uint64(len(t)-at) {
			return pb.ErrMalformed
		}
		value := t[at : at+int(max(size, 1)-1)]
		at += len(value)
		if at < len(t) && t[at] < 0x80 {
			n, at = uint64(t[at]), at+1
		} else {
			n, at = t.number(at)
		}
		cells := (*scratch)[:0]
		var step int64
		for ; n > 0 && at <= len(t); n-- {
			var zigzag, count uint64
			switch {
			case at+1 < len(t) && t[at]|t[at+1] < 0x80:
				zigzag, count, at = uint64(t[at]), uint64(t[at+1]), at+2
			case at+2 < len(t) && t[at]|t[at+2] < 0x80:
				zigzag, count, at = uint64(t[at]), uint64(t[at+1]&0x7f)|uint64(t[at+2])<<7, at+3
			default:
				zigzag, at = t.number(at)
				count, at = t.number(at)
			}
			step += int64(zigzag>>1) ^ -int64(zigzag&1)
			cells = append(cells, Cell{step, count})
		}
		if at > len(t) {
			return pb.ErrMalformed
		}
		*scratch = cells
		fn(value, size > 0, cells)
	}
	return nil
}

// number reads the varint at an offset, and returns the next offset. That is past the table's size if there is no varint.
func (t Table) number(at int) (v uint64, next int) {
	v, n := binary.Uvarint(t[min(at, len(t)):])
	if n <= 0 {
		return 0, len(t) + 1
	}
	return v, at + n
}
