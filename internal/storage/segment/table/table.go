// Package table is what the two forms of stored lines have in common: the memory
// table that new batches go into, and the columnar file.
//
// A table has a row for each line, in an order of its own. Each column has a
// dictionary, whose entries are its values, and gives each row a code: 0 if the
// line lacks the field, and otherwise the entry's number plus one.
//
//	row   message             level   host        level's dictionary
//	0     payment failed      1       2           entry 0: error
//	1     order 7 shipped     2       0           entry 1: info
//
// Searching, counting, rebuilding batches and merging are each written once,
// against a Cursor.
package table

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/idfilter"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Table is an immutable run of batches. It is safe for concurrent use.
// Its batches are numbered from 0, in the order of their positions.
type Table interface {
	Info() *Info
	// ID is the same for two tables of one process only if one's rows are the first rows of the other.
	ID() ID
	// Find returns the number of a batch's last copy among so many of the first batches.
	Find(id line.BatchID, among int) (number int, found bool, err error)
	// Open starts a piece of work, which takes its sets from the arena and reports to the meter.
	Open(sets *rowset.Arena, meter *query.Meter) Cursor
}

// ID names a table within one process.
type ID uint64

var lastID atomic.Uint64

// NewID returns an ID that no other table has.
func NewID() ID { return ID(lastID.Add(1)) }

// Every table starts with these columns. Each of the others holds one field.
const (
	// Message has an entry for each row, with the row's number.
	Message = iota
	// Rare holds all of a line's fields that are in no other column, as one value. See RareFields.
	Rare
	FirstField
)

// MaxFields is the most fields that a table gives columns of their own.
const MaxFields = 128

// RareBelow says that a field gets a column only if more than one line in so many has it. A column costs a little for every row.
const RareBelow = 128

// NameSlack is how far outside a range of time the lines may be whose field names are listed for it.
const NameSlack = 30 * time.Second

// NameSpan widens a span to whole multiples of NameSlack.
func NameSpan(span Span) Span {
	return Span{StepOf(span.First, int64(NameSlack)).First, StepOf(span.Last, int64(NameSlack)).Last}
}

// Column describes a column.
type Column struct {
	Name string
	// Rows counts the rows that have a value.
	Rows    int
	Entries int
	// OnlyReceipts may be set for the column Rare if no row but a receipt has a value there.
	OnlyReceipts bool
}

// Origin is a row's time and its place in a batch.
type Origin struct {
	Time         int64
	Batch, Index uint32
}

// Range is the keys strictly between After and Before. The times from <= t < to
// are Range{line.FirstKey(from), line.FirstKey(to)}.
type Range struct {
	After, Before line.Key
}

// Cursor reads a table. It is for one goroutine at a time. Its methods unwind if
// a read fails or the meter stops them, so its owner must defer Catch.
//
// Sets of rows have room for exactly the table's rows. Lists of rows, codes and
// batches are cheapest in ascending order.
type Cursor interface {
	Whole

	// Meter counts the work that is done with the cursor.
	Meter() *query.Meter
	Columns() []Column
	// Codes sets out[i] to the code of rows[i].
	Codes(column int, rows, out []uint32)
	// LaneCodes sets out[i] to the code of row 64*lane+i, for each bit i of the mask.
	// If it finds them all the same, it may say so and set only out[0].
	LaneCodes(column, lane int, mask uint64, out *packed.Values) (same bool)
	// Tally adds to counts[code] how many of the rows have each code. The column is not Message.
	Tally(column int, rows rowset.Set, counts []uint32)
	// Sections calls visit with each range of rows, from <= row < to, and the code that they all have,
	// if the column is known to consist of a few such ranges. It reports whether it is.
	Sections(column int, visit func(from, to int, code uint32)) bool
	// Values sets out[i] to the value of codes[i], unless that is 0. It may keep the strings in text, by appending.
	Values(column int, codes []uint32, out []string, text *[]byte)

	// MayMatch is false if the table surely has no match for the leaf. It reads very little.
	MayMatch(leaf *Leaf) bool
	// Match removes from live the rows that the leaf does not match.
	Match(leaf *Leaf, live rowset.Set)
	// WithRare adds to out at least the rows of live that have this field in the column Rare.
	WithRare(name string, live, out rowset.Set)
	// Names calls visit, in order and until it returns false, with the name of each field of the lines
	// in the span, and perhaps of other lines in its NameSpan. visit must not pause.
	Names(span Span, visit func(name string) bool)

	// During adds to out the rows of live whose times lie in the span.
	During(span Span, live, out rowset.Set)
	// FewDuring reports whether so few rows lie in the span that it pays to search only
	// those. If so it adds them to out, perhaps with some others.
	FewDuring(span Span, out rowset.Set) bool
	// Steps divides rows, whose times must lie in the span, into steps of this
	// length, which are aligned to the Unix epoch. With a length of 0 they are all one step.
	// The steps are as in ShiftedStepOf.
	Steps(span Span, length, phase int64) Steps
	// Order returns some of the matches that lie in keys, in key order or in reverse, with none
	// skipped from that end. It aims for want. It returns at least one, unless it reports that they are all.
	Order(matches rowset.Set, keys Range, descending bool, want int) (rows []uint32, all bool)
	// Origins sets out[i] to the origin of rows[i].
	Origins(rows []uint32, out []Origin)

	// Position returns that of a batch.
	Position(number uint32) line.Pos
	// Before returns how many of the batches lie before a position. That is the number of the batch there, if there is one.
	Before(pos line.Pos) int
	// BatchID returns the ID of a batch.
	BatchID(number uint32) line.BatchID
	// Batch returns a batch without its payload.
	Batch(number uint32) line.Batch
	// InDatasets adds to out the rows of the given datasets, which are in ascending order.
	InDatasets(datasets []line.Dataset, out rowset.Set)
	// DatasetsOf sets out[i] to the dataset of rows[i].
	DatasetsOf(rows []uint32, out []line.Dataset)
	// InBatches adds to out the rows of the given batches.
	InBatches(batches, out rowset.Set)
	// Diverted adds to out the rows of live that are in diverted batches.
	Diverted(live, out rowset.Set)

	Close()
}

// Prober is a Cursor that can tell whether any of some rows has a value in a column, without a tally.
type Prober interface {
	AnyHas(column int, rows rowset.Set) bool
}

// Diverter is a Cursor that keeps what it has found out about diverted batches, of which each count asks again.
type Diverter interface {
	// DivertedBatches returns them in order. The caller must not change the list.
	DivertedBatches() []DivertedBatch
	// RowsOfDiverted returns the rows of some of those, whose numbers are in ascending order.
	RowsOfDiverted(numbers []uint32) rowset.Frozen
}

// DivertedBatch is one of a table's diverted batches.
type DivertedBatch struct {
	ID     line.BatchID
	Number uint32
}

// LaneTallier is a Cursor whose codes are quicker to count than to hand out.
type LaneTallier interface {
	// TallyLane is Tally for the rows 64*lane+i, for each bit i of the mask.
	TallyLane(column, lane int, mask uint64, counts []uint32)
}

// Steps divides rows by time.
type Steps interface {
	// Split appends the steps of those rows of a lane that are in the mask.
	Split(dst []Part, lane int, mask uint64) []Part
	// Count calls add with how many of the rows are in each step. It may name a step more than once.
	Count(rows rowset.Set, add func(step int, lines uint32))
	// Single reports whether there is surely just the step 0.
	Single() bool
	// Start returns the time at which a step starts, or 0 if the steps have no length.
	Start(step int) int64
}

// StepFiller is Steps that can find most rows' steps more quickly than by splitting.
type StepFiller interface {
	// Fill sets out[i] to the step of row 64*lane+i, for some bits i of the mask, and returns the others. Their steps must fit 16 bits.
	Fill(lane int, mask uint64, out *[64]uint16) (left uint64)
}

// Part is some rows of one lane that lie in one step. Steps are numbered from 0, in no particular order.
type Part struct {
	Step int
	Mask uint64
}

// CountBySplitting is Steps.Count, done with Split.
func CountBySplitting(s Steps, rows rowset.Set, add func(step int, lines uint32)) {
	var parts []Part
	for lane, mask := range rows {
		if mask == 0 {
			continue
		}
		parts = s.Split(parts[:0], lane, mask)
		for _, p := range parts {
			add(p.Step, uint32(bits.OnesCount64(p.Mask)))
		}
	}
}

// StepOf returns the step of the given length that holds a time. The first
// and last steps that an int64 can express are cut short. With a length of 0 it is all time.
func StepOf(time, length int64) Span { return ShiftedStepOf(time, length, 0) }

// ShiftedStepOf is StepOf for steps that start later by a phase, which is less than their length.
func ShiftedStepOf(time, length, phase int64) Span {
	all := Span{line.MinKey.Time, line.MaxKey.Time}
	if length == 0 {
		return all
	}
	past := time % length
	if past < 0 {
		past += length
	}
	past -= phase
	if past < 0 {
		past += length
	}
	step := Span{time - past, time + (length - 1 - past)}
	if step.First > time {
		step.First = all.First
	}
	if step.Last < time {
		step.Last = all.Last
	}
	return step
}

// StepStart returns the time by which a count names the step that holds a time.
func StepStart(time, length int64) int64 { return ShiftedStepStart(time, length, 0) }

// ShiftedStepStart is StepStart for the steps of ShiftedStepOf.
func ShiftedStepStart(time, length, phase int64) int64 {
	if length == 0 {
		return 0
	}
	return ShiftedStepOf(time, length, phase).First
}

// Leaf is one leaf of a query, prepared for any table. It is immutable.
type Leaf struct {
	*pattern.Leaf
	IDs idfilter.Test
	// Key is the node's Key, or is empty if that is long.
	Key string
}

// NewLeaf prepares a leaf.
func NewLeaf(node *query.Node) *Leaf {
	const maxKeyBytes = 1 << 10
	l := &Leaf{Leaf: pattern.NewLeaf(node), IDs: idfilter.NewTest(node)}
	if node.Op != query.In && len(node.Field)+len(node.Value) <= maxKeyBytes {
		l.Key = node.Key()
	}
	return l
}

// Tests reports whether the leaf can match a value of a column.
func (l *Leaf) Tests(column int, name string) bool {
	switch column {
	case Message:
		return l.Field == "" || l.Field == query.MessageField
	case Rare:
		return l.Field != query.MessageField
	}
	return l.Reaches(name)
}

// MatchEntry reports whether the leaf matches one entry of a column that it tests.
func (l *Leaf) MatchEntry(column int, name, value string, meter *query.Meter) bool {
	switch column {
	case Message:
		return l.MatchMetered(value, meter)
	case Rare:
		for f := range RareFields(value).All {
			if l.MatchField(f.Name, f.Value, meter) {
				return true
			}
		}
		return false
	}
	return l.MatchField(name, value, meter)
}

// WhenToCache weighs what it takes to match the leaf against all of so many rows, where the search needs only the live ones.
func (l *Leaf) WhenToCache(live rowset.Set, lines int) page.When {
	oneWord := l.IsOneTerm() && l.Words[0].Whole()
	if oneWord && l.Variables() == 0 { // The patterns and the index settle it.
		return page.Soon
	}
	switch count := live.Count(); {
	case 2*count >= lines:
		return page.Soon
	case oneWord: // It is compared with every slot, but no text is read.
		return page.Late
	case l.Op == query.Text && 64*count >= lines:
		return page.Late
	}
	return page.Never
}
