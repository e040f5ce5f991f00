package table

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// rareTombstone is a tombstone's field, as a value of the column Rare. A merge gives it a column if many lines have it.
var rareTombstone = string(AppendRare(nil, line.Field{Name: deletion.TombstoneField}))

// Erased returns a table in which some rows, in ascending order, are tombstones.
// It has no value that only those rows had. It copies no text, and is only for a merge or a Digest.
func Erased(t Table, rows []uint32, pause query.Pause) (Table, error) {
	e := &erased{whole: t, info: *t.Info(), rows: rows}
	e.info.TextBytes += int64(len(rareTombstone)) // A merge takes it as a bound.
	return e, Use(t, pause, func(c Cursor, _ *rowset.Arena) {
		room := make([]uint32, e.info.Lines)
		e.columns, e.sources = []Column{c.Columns()[Message]}, []columnSource{{}}
		for column := Rare; column < len(c.Columns()); column++ {
			e.addColumn(c, column, room)
		}
		e.addTombstone(c)
		e.reduceShares(c)
	})
}

type erased struct {
	Table   // nil, since the other methods would show the rows' text
	whole   Table
	info    Info
	rows    []uint32
	columns []Column
	sources []columnSource
	// tombstone is the code of rareTombstone. It is the last unless a row that is kept has it.
	tombstone      uint32
	addedTombstone bool
}

// keptCodes returns a column's codes in the whole, with 0 for the erased rows.
func (e *erased) keptCodes(whole Cursor, column int, room []uint32) []uint32 {
	room = append(room[:0], whole.AllCodes(column, room)...)
	for _, row := range e.rows {
		room[row] = 0
	}
	whole.Meter().Spend(len(room))
	return room
}

func (e *erased) addColumn(c Cursor, column int, room []uint32) {
	about, source := Column{Name: c.Columns()[column].Name}, columnSource{column, rowset.New(c.Columns()[column].Entries)}
	for _, code := range e.keptCodes(c, column, room) {
		if code != 0 {
			about.Rows++
			source.entries.Add(int(code - 1))
		}
	}
	about.Entries = source.entries.Count()
	if about.Rows > 0 || column == Rare {
		e.columns, e.sources = append(e.columns, about), append(e.sources, source)
	}
}

func (e *erased) addTombstone(c Cursor) {
	rare, passed := &e.columns[Rare], 0
	e.sources[Rare].each(c, func(values []string) {
		if at := slices.Index(values, rareTombstone); at >= 0 {
			e.tombstone = uint32(passed + at + 1)
		}
		passed += len(values)
	})
	if e.tombstone == 0 && len(e.rows) > 0 {
		rare.Entries++
		e.tombstone, e.addedTombstone = uint32(rare.Entries), true
	}
	rare.Rows += len(e.rows)
}

// reduceShares takes an average line's text from a dataset for each of its erased rows.
func (e *erased) reduceShares(c Cursor) {
	datasets, counts := make([]line.Dataset, len(e.rows)), map[line.Dataset]int64{}
	c.DatasetsOf(e.rows, datasets)
	for _, d := range datasets {
		counts[d]++
	}
	e.info.Datasets = slices.Clone(e.info.Datasets)
	for i, share := range e.info.Datasets {
		e.info.Datasets[i].TextBytes -= share.TextBytes * counts[share.Dataset] / max(share.Lines, 1)
	}
}

func (e *erased) Info() *Info { return &e.info }

func (e *erased) Open(sets *rowset.Arena, meter *query.Meter) Cursor {
	return &erasedCursor{of: e, whole: e.whole.Open(sets, meter)}
}

type erasedCursor struct {
	Cursor // nil, as in erased
	of     *erased
	whole  Cursor
	// recoded is memory for reuse.
	recoded []uint32
}

func (c *erasedCursor) Close()                          { c.whole.Close() }
func (c *erasedCursor) Columns() []Column               { return c.of.columns }
func (c *erasedCursor) Batch(number uint32) line.Batch  { return c.whole.Batch(number) }
func (c *erasedCursor) Position(number uint32) line.Pos { return c.whole.Position(number) }
func (c *erasedCursor) CodesByStream(int) []uint32      { return nil }

func (c *erasedCursor) AllOrigins(room []uint32, visit func(origins []Origin)) []uint32 {
	return c.whole.AllOrigins(room, visit)
}

func (c *erasedCursor) Entries(column int, visit func(values []string)) {
	if column == Message {
		c.messages(visit)
		return
	}
	c.of.sources[column].each(c.whole, visit)
	if column == Rare && c.of.addedTombstone {
		visit([]string{rareTombstone})
	}
}

func (c *erasedCursor) messages(visit func(values []string)) {
	var kept []string
	rows, first := c.of.rows, 0
	c.whole.Entries(Message, func(values []string) {
		kept = append(kept[:0], values...)
		for ; len(rows) > 0 && int(rows[0]) < first+len(kept); rows = rows[1:] {
			kept[int(rows[0])-first] = ""
		}
		first += len(kept)
		visit(kept)
	})
}

func (c *erasedCursor) AllCodes(column int, room []uint32) []uint32 {
	source := c.of.sources[column]
	c.recoded = source.newCodes(c.whole, c.recoded)
	codes := c.of.keptCodes(c.whole, source.column, room)
	for row, code := range codes {
		codes[row] = c.recoded[code]
	}
	for i := 0; i < len(c.of.rows) && column == Rare; i++ {
		codes[c.of.rows[i]] = c.of.tombstone
	}
	return codes
}
