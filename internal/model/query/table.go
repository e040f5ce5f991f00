package query

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A gateway gives a plan's TableStages the finished rows one at a time, in any order, and each stage passes
// rows on to the next. A row carries its own place in the order. So only limit and stats hold any
// rows, and a stage can see every one of a million groups that the gateway never has all at once.

// TableStage runs on the gateway, on the rows of a stats stage. It is never sent.
type TableStage interface {
	// String spells the stage in our own language, without its bar.
	String() string
	// Columns returns those of the rows that the stage passes on, given those that it takes.
	Columns(Columns) Columns
	// Feed returns the sink that runs the stage, and passes its rows to next. It tells the meter of any
	// work on a row that takes more than a look at each of its columns, before that is done.
	Feed(next RowSink, meter *Meter) RowSink
}

// ColumnWork is what looking up or setting one of a row's columns costs on a Meter.
const ColumnWork = 8

// RowSink takes rows, which are then its own, and after the last one is closed.
type RowSink interface {
	Add(*Row) error
	Close() error
	// Bytes is about the memory of what the sink holds, with the sinks after it.
	Bytes() int
}

// Columns names the fields that rows go by, and their values. No name is in both.
type Columns struct{ By, Values []string }

// Names lists them all.
func (c Columns) Names() []string { return slices.Concat(c.By, c.Values) }

// Row is one group's lines, in one step of time if there are steps.
type Row struct {
	// Time is when the step starts, or zero. Span is how much of the range the row covers.
	Time time.Time
	Span time.Duration
	// By leaves out a field that the lines lack.
	By map[string]string
	// Values may leave out a column that has no result. Before, unless it is nil, has the same columns for an earlier range.
	Values, Before map[string]Result
	// Order is the row's place. The least bytes come first.
	Order []byte
}

// Place gives a row its first Order: by time, then by one result from the highest, and then by its group's key.
func (r *Row) Place(first Result, key string) {
	r.Order = append(first.AppendHighestFirst(appendTimeOrder(make([]byte, 0, 32+len(key)), r.Time, false)), key...)
}

// Clone returns a row that stages can change without changing r.
func (r *Row) Clone() *Row {
	own := *r
	own.By, own.Values, own.Before = maps.Clone(r.By), maps.Clone(r.Values), maps.Clone(r.Before)
	return &own
}

// Text returns the value of any column as a field would hold it.
func (r *Row) Text(column string) (text string, ok bool) {
	if text, ok := r.By[column]; ok {
		return text, true
	}
	return r.Values[column].Text()
}

// sortedText is Text, but may end where the rest could not change the row's place.
func (r *Row) sortedText(column string) (text string, ok bool) {
	if text, ok := r.By[column]; ok {
		return text, true
	}
	return r.Values[column].spell(MaxSortedBytes)
}

// RefuseCutLists fails if a stage that reads some columns would get only a part of a list, and so might answer wrongly.
func (r *Row) RefuseCutLists(reads Fields) error {
	for name, result := range r.Values {
		if result.IsCut() && reads.DependOn(name) {
			return fmt.Errorf("the list %s was cut at %d values, so no later stage can use it: to test for a value write count() if (QUERY), and for all values go by the field", name, len(result.Texts.Values))
		}
	}
	return nil
}

// eachValues calls change with Values, and with Before if there is one.
func (r *Row) eachValues(change func(values map[string]Result)) {
	change(r.Values)
	if r.Before != nil {
		change(r.Before)
	}
}

// Bytes is about the row's memory.
func (r *Row) Bytes() int {
	size := 256 + len(r.Order)
	for _, text := range r.By {
		size += 64 + len(text)
	}
	r.eachValues(func(values map[string]Result) {
		for _, result := range values {
			size += result.Bytes()
		}
	})
	return size
}

// EachRow returns the sink of a stage that holds no rows. Its function may change a row, and reports whether that is kept.
func EachRow(next RowSink, keeps func(*Row) bool) RowSink { return eachRow{next, keeps} }

type eachRow struct {
	RowSink
	keeps func(*Row) bool
}

func (s eachRow) Add(r *Row) error {
	if !s.keeps(r) {
		return nil
	}
	return s.RowSink.Add(r)
}

// Feed returns the sink that runs some stages in order, and passes their rows to last.
func Feed(stages []TableStage, last RowSink, meter *Meter) RowSink {
	for _, s := range slices.Backward(stages) {
		last = s.Feed(last, meter)
	}
	return last
}

// MaxHeldBytes bounds the memory of what one table stage holds.
const MaxHeldBytes = 128 << 20

// ErrRowsTooLarge reports that a stage would pass MaxHeldBytes.
var ErrRowsTooLarge = errors.New("the rows take too much memory: go by fewer or shorter fields, or put a where or a smaller limit earlier")

// FirstRows is a sink that keeps the first N rows, in order.
type FirstRows struct {
	N int
	// Rows is whole once the sink is closed. Cut then says that there were more.
	Rows []*Row
	Cut  bool

	bytes int
}

// maxUntrimmedBytes leaves room for rows that are yet to be dropped, so that sorting is seldom needed.
const maxUntrimmedBytes = MaxHeldBytes + MaxHeldBytes/4

// Add takes a row.
func (f *FirstRows) Add(r *Row) error {
	if f.Cut && bytes.Compare(r.Order, f.Rows[f.N-1].Order) > 0 {
		return nil
	}
	f.Rows, f.bytes = append(f.Rows, r), f.bytes+r.Bytes()
	if len(f.Rows) > 2*f.N || f.bytes > maxUntrimmedBytes {
		return f.Close()
	}
	return nil
}

// Bytes is about the memory of the rows.
func (f *FirstRows) Bytes() int { return f.bytes }

// Close sorts the rows, and drops those after the first N.
func (f *FirstRows) Close() error {
	slices.SortFunc(f.Rows, func(a, b *Row) int { return bytes.Compare(a.Order, b.Order) })
	if len(f.Rows) > f.N {
		for _, r := range f.Rows[f.N:] {
			f.bytes -= r.Bytes()
		}
		f.Rows, f.Cut = slices.Delete(f.Rows, f.N, len(f.Rows)), true
	}
	if f.bytes > MaxHeldBytes {
		return ErrRowsTooLarge
	}
	return nil
}

// Columns returns those of the plan's answer, which must have an Aggregate.
func (p *Plan) Columns() Columns {
	columns := p.Aggregate.Columns()
	for _, s := range p.Table {
		columns = s.Columns(columns)
	}
	return columns
}

// Leading is how many groups are kept by the top stages that come straight after the Aggregate, or 0 if there are none.
// The other groups need not leave their shards. rest has the stages after those.
func (p *Plan) Leading() (groups int, rest []TableStage) {
	for rest = p.Table; len(rest) > 0; rest = rest[1:] {
		top, ok := rest[0].(*Top)
		if !ok {
			break
		}
		if groups == 0 || top.N < groups {
			groups = top.N
		}
	}
	return groups, rest
}

// LeadingRows is how many rows, in their first order, are all that the table stages need. It is 0 if they need every one, or there is none.
// With no steps, those are the highest groups.
func (p *Plan) LeadingRows() int {
	for _, s := range p.Table {
		if limit, ok := s.(*Limit); ok {
			return limit.N
		}
		if sort, ok := s.(*Sort); !ok || !slices.Equal(sort.Keys, []SortKey{{p.Aggregate.Functions[0].Label, true}}) {
			break
		}
	}
	return 0
}
