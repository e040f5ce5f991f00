// Package memtable holds the newest batches of a replica, searchable at once.
//
// Everything in it only grows: each column's values lie end to end in one buffer,
// and each row adds a code to each column. So a line costs the same to add
// whatever the size of its batch, and a snapshot is just a number of rows. Adding
// builds no index. A search scans the buffers, less the parts that earlier searches' filters of words rule out.
package memtable

import (
	"sync"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Table is a memory table. One goroutine at a time may call Add, while any number use its snapshots.
type Table struct {
	id      table.ID
	current atomic.Pointer[Snapshot]
	names   nameIndex
	words   wordFilters
	digits  digitColumns
	leaves  leafCache

	// mu guards the lengths of what follows. The contents up to those lengths never change.
	mu      sync.Mutex
	rows    rows
	columns []*columnWriter
	// numbers has the last copy of each batch, and earlier leads from a copy to the one before it.
	numbers map[line.BatchID]int
	earlier map[int]int

	// Only Add uses the rest.
	byName      map[string]int
	rareNames   intern.Table
	rareLines   []uint32 // by the name's number
	expected    expectation
	shares      table.Shares
	mayHaveGaps bool
}

// rows is everything but the columns.
type rows struct {
	times   []int64
	batchOf []uint32
	// laneTimes has the earliest and latest time of each full lane of 64 rows.
	laneTimes []table.Span
	batches   []batch
}

type batch struct {
	line.Batch
	firstRow uint32
	pos      line.Pos
}

// New returns an empty table, whose first batch will be at first.
func New(first line.Pos) *Table {
	t := &Table{id: table.NewID(), numbers: map[line.BatchID]int{}, earlier: map[int]int{}, byName: map[string]int{}}
	t.columns = []*columnWriter{table.Message: {}, table.Rare: {}}
	t.current.Store(&Snapshot{table: t, info: table.Info{First: first, Last: first - 1}})
	return t
}

// NewWithGaps is New for a table whose later batches may skip positions.
func NewWithGaps(first line.Pos) *Table {
	t := New(first)
	t.mayHaveGaps = true
	return t
}

// expectation is how large the table before grew. Room for as much spares a table most copying as it grows.
type expectation struct {
	lines, messageBytes int
	rare                columnSize
	fields              map[string]columnSize
}

// Close lets go of the memory that only Add needs. The table takes no more batches.
func (t *Table) Close() {
	t.rareNames, t.rareLines = intern.Table{}, nil
	for _, c := range t.columns {
		c.values.Free()
	}
}

// Next returns an empty table that will probably grow as large as this one. It may not be called during an Add.
func (t *Table) Next(first line.Pos) *Table {
	next := New(first)
	next.expected = expectation{len(t.rows.times), len(t.columns[table.Message].values.Text), t.columns[table.Rare].size(), map[string]columnSize{}}
	for _, c := range t.columns[table.FirstField:] {
		next.expected.fields[c.name] = c.size()
	}
	return next
}

// makeRoom readies an empty table for what it expects. That takes a while, so no search waits for it.
func (t *Table) makeRoom() {
	lines := t.expected.lines
	times, batchOf := withRoom[int64](lines), withRoom[uint32](lines)
	messages := intern.List{Text: withRoom[byte](t.expected.messageBytes), Ends: withRoom[uint32](lines)}
	rare := newColumn("", t.expected.rare)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.columns[table.Rare] = rare
	t.rows.times, t.rows.batchOf, t.columns[table.Message].values.List = times, batchOf, messages
}

func (t *Table) sumUp(info *table.Info, pos line.Pos, b *line.Batch, times []int64) {
	if info.Batches() == 0 {
		info.MaxArrival = b.Arrival
	}
	info.Gaps, info.Last = info.Gaps+int(pos-info.Last-1), pos
	info.Lines += int64(len(times))
	info.MaxArrival = max(info.MaxArrival, b.Arrival)
	if b.Diverted {
		info.Diverted++
	}
	// A batch is looked up by the time in its header.
	span := table.Span{First: b.MinTime, Last: b.MinTime}
	for _, time := range times {
		wider := table.Span{First: min(span.First, time), Last: max(span.Last, time)}
		if uint64(wider.Last-wider.First) > table.SpanGap {
			info.Cover(span)
			wider = table.Span{First: time, Last: time}
		}
		span = wider
	}
	info.Cover(span)

	const rowBytes, batchBytes = 12, 160
	textBefore := info.TextBytes
	info.TextBytes, info.MessageBytes = 0, int64(len(t.columns[table.Message].values.Text))
	info.Bytes = info.Lines*rowBytes + int64(info.Batches()*batchBytes+t.rareNames.Bytes())
	for _, c := range t.columns {
		info.TextBytes += int64(len(c.values.Text))
		info.Bytes += int64(c.bytes())
	}
	t.shares = t.shares.Add(table.Share{
		Dataset: b.Dataset, Lines: int64(len(times)), TextBytes: info.TextBytes - textBefore, MinArrival: b.Arrival, MaxArrival: b.Arrival,
	})
	info.Datasets = t.shares.ForInfo()
}

func spanOf(times []int64) table.Span {
	span := table.Span{First: times[0], Last: times[0]}
	for _, time := range times {
		span.First, span.Last = min(span.First, time), max(span.Last, time)
	}
	return span
}
