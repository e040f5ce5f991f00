package table

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Excerpt returns a table of the batches at some rising positions, which it numbers anew from first. edit may change each one's header.
// It has no value that only other batches have. It copies no text, and is only for a merge or a Digest.
func Excerpt(t Table, positions []line.Pos, first line.Pos, edit func(number int, b *line.Batch), pause query.Pause) (Table, error) {
	e := &excerpt{whole: t, info: Info{First: first, Last: first + line.Pos(len(positions)) - 1}}
	return e, Use(t, pause, func(c Cursor, _ *rowset.Arena) {
		e.numbers = make([]uint32, t.Info().Batches())
		for i, pos := range positions {
			number := c.Before(pos)
			e.numbers[number], e.batches = uint32(i+1), append(e.batches, c.Batch(uint32(number)))
			edit(i, &e.batches[i])
		}
		room := make([]uint32, t.Info().Lines)
		e.findRows(c, room)
		for column := range c.Columns() {
			e.addColumn(c, column, room)
		}
		e.sumUpBatches()
	})
}

type excerpt struct {
	Table // nil, since the other methods are not for use
	whole Table
	info  Info
	// numbers has, for each batch of the whole, 0 or else its number here plus one.
	numbers []uint32
	batches []line.Batch
	// rows are those of the whole, in order.
	rows    []uint32
	columns []Column
	sources []columnSource
}

// columnSource is a column of the whole, and those of its entries that are kept.
type columnSource struct {
	column  int
	entries rowset.Set
}

func (e *excerpt) findRows(c Cursor, room []uint32) {
	kept, place := rowset.New(len(room)), 0
	places := c.AllOrigins(room, func(origins []Origin) {
		for _, o := range origins {
			if e.numbers[o.Batch] != 0 {
				kept.Add(place)
				e.info.Cover(Span{o.Time, o.Time})
			}
			place++
		}
		c.Meter().Spend(8 * len(origins))
	})
	for row, place := range places {
		c.Meter().Spend(1)
		if kept.Has(int(place)) {
			e.rows = append(e.rows, uint32(row))
		}
	}
	e.info.Lines = int64(len(e.rows))
}

func (e *excerpt) addColumn(c Cursor, column int, room []uint32) {
	about, source := Column{Name: c.Columns()[column].Name}, columnSource{column, rowset.New(c.Columns()[column].Entries)}
	var codes []uint32
	if column != Message {
		codes = c.AllCodes(column, room)
	}
	for some := range slices.Chunk(e.rows, rowsAtOnce) {
		c.Meter().Spend(len(some))
		for _, row := range some {
			code := row + 1
			if codes != nil {
				code = codes[row]
			}
			if code != 0 {
				about.Rows++
				source.entries.Add(int(code - 1))
			}
		}
	}
	if about.Rows == 0 && column >= FirstField {
		return
	}
	source.each(c, func(values []string) {
		about.Entries += len(values)
		for _, value := range values {
			e.info.TextBytes += int64(len(value))
		}
	})
	if column == Message {
		e.info.MessageBytes = e.info.TextBytes
	}
	e.columns, e.sources = append(e.columns, about), append(e.sources, source)
}

func (s columnSource) each(whole Cursor, visit func(values []string)) {
	var kept []string
	entry := 0
	whole.Entries(s.column, func(values []string) {
		kept = kept[:0]
		for _, value := range values {
			if s.entries.Has(entry) {
				kept = append(kept, value)
			}
			entry++
		}
		if len(kept) > 0 {
			visit(kept)
		}
	})
}

// newCodes returns the new code for each code of the whole that is kept, and for 0. It reuses the memory of an earlier result.
func (s columnSource) newCodes(whole Cursor, earlier []uint32) []uint32 {
	entries := whole.Columns()[s.column].Entries
	recoded, code := slices.Grow(earlier[:0], entries+1)[:entries+1], uint32(0)
	for entry := range s.entries.All {
		code++
		recoded[entry+1] = code
	}
	return recoded
}

func (e *excerpt) sumUpBatches() {
	var shares Shares
	for i, b := range e.batches {
		lines := int64(b.Lines)
		shares = shares.Add(Share{b.Dataset, lines, e.info.TextBytes * lines / max(e.info.Lines, 1), b.Arrival, b.Arrival})
		if i == 0 || b.Arrival > e.info.MaxArrival {
			e.info.MaxArrival = b.Arrival
		}
		e.info.Cover(Span{b.MinTime, b.MinTime}) // It may have no line.
		if b.Diverted {
			e.info.Diverted++
		}
	}
	e.info.Datasets = shares.ForInfo()
}

func (e *excerpt) Info() *Info { return &e.info }

func (e *excerpt) Open(sets *rowset.Arena, meter *query.Meter) Cursor {
	return &excerptCursor{of: e, whole: e.whole.Open(sets, meter), room: make([]uint32, e.whole.Info().Lines)}
}

type excerptCursor struct {
	Cursor // nil, since the other methods are not for use
	of     *excerpt
	whole  Cursor
	// room has an item for each row of the whole. recoded is memory for reuse.
	room, recoded []uint32
}

func (c *excerptCursor) Close()                          { c.whole.Close() }
func (c *excerptCursor) Columns() []Column               { return c.of.columns }
func (c *excerptCursor) Batch(number uint32) line.Batch  { return c.of.batches[number] }
func (c *excerptCursor) Position(number uint32) line.Pos { return c.of.info.First + line.Pos(number) }
func (c *excerptCursor) CodesByStream(int) []uint32      { return nil }

func (c *excerptCursor) Entries(column int, visit func(values []string)) {
	c.of.sources[column].each(c.whole, visit)
}

func (c *excerptCursor) AllCodes(column int, room []uint32) []uint32 {
	source := c.of.sources[column]
	c.recoded = source.newCodes(c.whole, c.recoded)
	codes, out := c.whole.AllCodes(source.column, c.room), room[:0]
	for some := range slices.Chunk(c.of.rows, rowsAtOnce) {
		c.whole.Meter().Spend(len(some))
		for _, row := range some {
			out = append(out, c.recoded[codes[row]])
		}
	}
	return out
}

func (c *excerptCursor) AllOrigins(room []uint32, visit func(origins []Origin)) []uint32 {
	var kept []Origin
	newPlaces, visited := make([]uint32, 0, len(c.room)), 0
	places := c.whole.AllOrigins(c.room, func(origins []Origin) {
		kept = kept[:0]
		for _, o := range origins {
			newPlaces = append(newPlaces, uint32(visited+len(kept)))
			if number := c.of.numbers[o.Batch]; number != 0 {
				kept = append(kept, Origin{o.Time, number - 1, o.Index})
			}
		}
		visited += len(kept)
		visit(kept)
	})
	for i, row := range c.of.rows {
		c.whole.Meter().Spend(1)
		room[i] = newPlaces[places[row]]
	}
	return room
}
