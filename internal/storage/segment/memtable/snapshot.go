package memtable

import (
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Snapshot is the batches that a Table had at one moment. It is a table.Table.
type Snapshot struct {
	table *Table
	info  table.Info
	// blank is what all its cursors start as, once one has been opened. A job opens about six.
	blank atomic.Pointer[cursor]
}

// Snapshot returns the batches added so far.
func (t *Table) Snapshot() *Snapshot { return t.current.Load() }

// Info sums up the snapshot.
func (s *Snapshot) Info() *table.Info { return &s.info }

// ID is the same for all the snapshots of one Table.
func (s *Snapshot) ID() table.ID { return s.table.id }

// Find returns the number of a batch.
func (s *Snapshot) Find(id line.BatchID, among int) (number int, found bool, err error) {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	number, found = s.table.numbers[id]
	for found && number >= min(among, s.info.Batches()) {
		number, found = s.table.earlier[number]
	}
	return number, found, nil
}

// cursor holds copies of the table's slices, so it needs no lock. They may
// reach past the snapshot's rows, into those of later batches.
type cursor struct {
	rows
	lines     int
	textBytes int
	about     []table.Column
	columns   []column
	names     *nameIndex
	leaves    *leafCache
	words     *wordFilters
	digits    *digitColumns
	sets      *rowset.Arena
	meter     *query.Meter
}

type column struct {
	values, oddWords intern.List
	codes, odd       []uint32
	rareBefore       int
}

// Open starts a piece of work.
func (s *Snapshot) Open(sets *rowset.Arena, meter *query.Meter) table.Cursor {
	blank := s.blank.Load()
	if blank == nil {
		blank = s.newCursor()
		s.blank.Store(blank)
	}
	c := *blank
	c.sets, c.meter = sets, meter
	return &c
}

func (s *Snapshot) newCursor() *cursor {
	t := s.table
	t.mu.Lock()
	defer t.mu.Unlock()
	c := &cursor{rows: t.rows, lines: int(s.info.Lines), names: &t.names, words: &t.words, digits: &t.digits, leaves: &t.leaves, textBytes: int(s.info.TextBytes)}
	c.about, c.columns = make([]table.Column, len(t.columns)), make([]column, len(t.columns))
	for i, w := range t.columns {
		c.about[i] = table.Column{Name: w.name, Rows: w.rows, Entries: w.values.Len()}
		c.columns[i] = column{values: w.values.List, oddWords: w.oddWords, codes: w.codes[:min(len(w.codes), c.lines)], odd: w.odd, rareBefore: w.rareBefore}
	}
	c.about[table.Message].Rows = c.lines
	table.NoteReceipts(c.about, s.info.ReceiptLines()) // Later batches may have added to the Rows, which is safe.
	c.times, c.batches = c.times[:c.lines], c.batches[:s.info.Batches()]
	return c
}

func (c *cursor) Close() {}

func (c *cursor) Meter() *query.Meter { return c.meter }

func (c *cursor) Columns() []table.Column { return c.about }

func (c *cursor) code(column, row int) uint32 {
	if column == table.Message {
		return uint32(row + 1)
	}
	if codes := c.columns[column].codes; row < len(codes) {
		return codes[row]
	}
	return 0
}

func (c *cursor) Codes(column int, rows, out []uint32) {
	codes := c.columns[column].codes
	for i, row := range rows {
		switch {
		case column == table.Message:
			out[i] = row + 1
		case int(row) < len(codes):
			out[i] = codes[row]
		default:
			out[i] = 0
		}
	}
}

func (c *cursor) LaneCodes(column, lane int, mask uint64, out *packed.Values) (same bool) {
	for ; mask != 0; mask &= mask - 1 {
		i := bits.TrailingZeros64(mask) & 63
		out[i] = uint64(c.code(column, lane*packed.LaneValues+i))
	}
	return false
}

func (c *cursor) Tally(column int, rows rowset.Set, counts []uint32) {
	for lane := rows.NextWord(0); lane < len(rows); lane = rows.NextWord(lane + 1) {
		c.TallyLane(column, lane, rows[lane], counts)
	}
}

func (c *cursor) TallyLane(column, lane int, mask uint64, counts []uint32) {
	codes, first := c.columns[column].codes, lane*packed.LaneValues
	if first+packed.LaneValues > len(codes) {
		for ; mask != 0; mask &= mask - 1 {
			counts[c.code(column, first+bits.TrailingZeros64(mask))]++
		}
		return
	}
	for own := (*[packed.LaneValues]uint32)(codes[first:]); mask != 0; mask &= mask - 1 {
		counts[own[bits.TrailingZeros64(mask)&63]]++
	}
}

// AnyHas is much quicker than Tally here, since it can stop at the first such row.
func (c *cursor) AnyHas(column int, rows rowset.Set) bool {
	codes := c.columns[column].codes
	for lane := 0; lane < len(rows) && 64*lane < len(codes); lane++ {
		if rows[lane] == 0 {
			continue
		}
		for i, code := range codes[64*lane : min(64*lane+64, len(codes))] {
			if code != 0 && rows[lane]>>i&1 != 0 {
				return true
			}
		}
	}
	return false
}

func (c *cursor) Sections(int, func(from, to int, code uint32)) bool { return false }

func (c *cursor) Values(column int, codes []uint32, out []string, _ *[]byte) {
	for i, code := range codes {
		if code != 0 {
			out[i] = c.columns[column].values.At(int(code - 1))
		}
	}
	const pageLines = 512
	if len(codes) <= pageLines {
		for _, code := range codes {
			if code != 0 {
				c.columns[column].prefetch(int(code - 1))
			}
		}
	}
}

func (c *cursor) Origins(rows []uint32, out []table.Origin) {
	for i, row := range rows {
		number := c.batchOf[row]
		out[i] = table.Origin{Time: c.times[row], Batch: number, Index: row - c.batches[number].firstRow}
	}
}

func (c *cursor) Position(number uint32) line.Pos { return c.batches[number].pos }

func (c *cursor) Before(pos line.Pos) int {
	return sort.Search(len(c.batches), func(i int) bool { return c.batches[i].pos >= pos })
}

func (c *cursor) BatchID(number uint32) line.BatchID { return c.batches[number].ID }

func (c *cursor) Batch(number uint32) line.Batch { return c.batches[number].Batch }

func (b *batch) addRows(out rowset.Set) { out.AddRange(int(b.firstRow), int(b.firstRow+b.Lines)) }

func (c *cursor) InBatches(batches, out rowset.Set) {
	for number := range batches.All {
		c.batches[number].addRows(out)
	}
}

func (c *cursor) InDatasets(datasets []line.Dataset, out rowset.Set) {
	for i := range c.batches {
		if _, listed := slices.BinarySearch(datasets, c.batches[i].Dataset); listed {
			c.batches[i].addRows(out)
		}
	}
}

func (c *cursor) DatasetsOf(rows []uint32, out []line.Dataset) {
	for i, row := range rows {
		out[i] = c.batches[c.batchOf[row]].Dataset
	}
}

func (c *cursor) Diverted(live, out rowset.Set) {
	defer c.sets.Release(c.sets.Mark())
	diverted := c.sets.New(c.lines)
	for i := range c.batches {
		if c.batches[i].Diverted {
			c.batches[i].addRows(diverted)
		}
	}
	diverted.And(live)
	out.Or(diverted)
}
