package segment

import (
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A column with more entries than this is of a field like an ID, which would soon fill any numbering.
const maxNumberedEntries = 16 << 10

// tableValues counts rows of one table by value. It is pooled for the sake of its memory.
type tableValues struct {
	cursor table.Cursor
	sets   *rowset.Arena
	lines  int
	// found is the rows that are being added. rows and streams are worked out from those when they are first needed.
	found   rowset.Frozen
	rows    rowset.Set
	streams []table.StreamCount

	// byCode is all 0 between two fields.
	byCode   []uint32
	codes    []uint32
	numbers  []table.Number
	numberer table.Numberer
}

var tableValuesPool = sync.Pool{New: func() any { return new(tableValues) }}

// add adds some rows to each tally that has not failed.
func (m *tableValues) add(tallies []*ValueTally, rows rowset.Frozen) {
	m.found = rows
	for _, t := range tallies {
		if rows.Count() > 0 && !t.Failed {
			t.Failed = !m.addTo(t)
		}
	}
	m.found, m.rows, m.streams = rowset.Frozen{}, nil, m.streams[:0]
}

func (m *tableValues) thawed() rowset.Set {
	if m.rows == nil {
		m.rows = m.found.Thaw(m.sets, m.lines)
	}
	return m.rows
}

// addTo adds the rows to a tally, and reports whether all their values have numbers.
func (m *tableValues) addTo(t *ValueTally) bool {
	before := t.Lines[0]
	column := columnOrNone(m.cursor, t.Field)
	if column == noColumn {
		t.Lines[0] += uint64(m.found.Count())
	} else if !m.addColumn(t, column) {
		return false
	}
	if t.Lines[0] == before {
		return true
	}
	return (!table.MayBeRare(m.cursor.Columns(), t.Field) || m.addRare(t, column)) && m.addElements(t)
}

func (m *tableValues) addColumn(t *ValueTally, column int) bool {
	c, entries := m.cursor, m.cursor.Columns()[column].Entries
	if entries > maxNumberedEntries {
		return false
	}
	var numbers []table.Number
	if keeper, ok := c.(table.Numbered); ok {
		numbers = keeper.Numbers(column, t.Numbering)
		t.reachAll()
	}
	m.byCode = slices.Grow(m.byCode[:0], entries+1)[:entries+1]
	streams, ok := c.(table.Streams)
	if !ok || !streams.ByStream(column) {
		c.Tally(column, m.thawed(), m.byCode)
		return m.addCodes(t, column, numbers)
	}
	if len(m.streams) == 0 {
		m.streams = streams.AppendStreams(m.streams, m.found)
	}
	if numbers != nil {
		addStreams(t.Lines, numbers, m.streams)
		return true
	}
	for i, code := range streams.StreamCodes(column, m.streams) {
		m.byCode[code] += m.streams[i].Rows
	}
	return m.addCodes(t, column, nil)
}

// addStreams adds each stream's rows to the lines of its number. Neighbours often
// have the same, and then each addition would wait for the last. Distant ones seldom do.
func addStreams(lines []uint64, numbers []table.Number, streams []table.StreamCount) {
	quarter := len(streams) / 4
	a, b, c, d := streams[:quarter], streams[quarter:][:quarter], streams[2*quarter:][:quarter], streams[3*quarter:][:quarter]
	for i := range a {
		lines[numbers[a[i].Stream]] += uint64(a[i].Rows)
		lines[numbers[b[i].Stream]] += uint64(b[i].Rows)
		lines[numbers[c[i].Stream]] += uint64(c[i].Rows)
		lines[numbers[d[i].Stream]] += uint64(d[i].Rows)
	}
	for _, s := range streams[4*quarter:] {
		lines[numbers[s.Stream]] += uint64(s.Rows)
	}
}

// addCodes moves byCode to the tally. known has the number of each code, or is nil.
func (m *tableValues) addCodes(t *ValueTally, column int, known []table.Number) bool {
	defer clear(m.byCode)
	if known != nil {
		for code, lines := range m.byCode {
			t.Lines[known[code]] += uint64(lines)
		}
		return true
	}
	m.codes = m.codes[:0]
	for code, lines := range m.byCode {
		if lines > 0 {
			m.codes = append(m.codes, uint32(code))
		}
	}
	m.numbers = slices.Grow(m.numbers[:0], len(m.codes))[:len(m.codes)]
	if !m.numberer.Number(m.cursor, column, m.codes, t.Numbering, m.numbers) {
		return false
	}
	t.reachAll()
	for i, code := range m.codes {
		t.Lines[m.numbers[i]] += uint64(m.byCode[code])
	}
	return true
}

// addRare moves the rows that have the field among their rare ones from no value to their own.
func (m *tableValues) addRare(t *ValueTally, column int) (hadRoom bool) {
	const rowsAtOnce = 32
	rare := m.sets.New(m.lines)
	m.cursor.WithRare(t.Field, m.thawed(), rare)
	hadRoom = true
	for rows := range slices.Chunk(rare.AppendTo(nil), table.FewAtOnce(m.cursor, rowsAtOnce)) {
		var codes [rowsAtOnce]uint32
		if column != noColumn {
			m.cursor.Codes(column, rows, codes[:len(rows)])
		}
		table.ReadField(m.cursor, t.Field, rows, func(i int, value string) {
			hadRoom = hadRoom && (codes[i] != 0 || t.moveTo(value))
		})
		if !hadRoom {
			break
		}
	}
	return hadRoom
}

// addElements does the same for the rows in which the field's name leads into an array.
func (m *tableValues) addElements(t *ValueTally) (hadRoom bool) {
	const rowsAtOnce = 256
	arrays := arraysBefore(m.cursor, t.Field)
	if arrays == nil {
		return true
	}
	found := m.sets.Clone(m.thawed())
	arrays.filter(m.cursor, m.sets, found)
	hadRoom = true
	for rows := range slices.Chunk(listRows(found), table.FewAtOnce(m.cursor, rowsAtOnce)) {
		readRecords(m.cursor, query.Fields{Names: []string{t.Field}}, rows, func(_ int, r *line.Record) bool {
			_, counted := r.Field(t.Field)
			value, ok := query.MeteredValueOf(r, t.Field, m.cursor.Meter())
			hadRoom = counted || !ok || t.moveTo(value)
			return hadRoom
		})
		if !hadRoom {
			break
		}
	}
	return hadRoom
}

// moveTo moves one line from no value to a value, and reports whether that has a number.
func (t *ValueTally) moveTo(value string) bool {
	var number [1]table.Number
	if !t.Numbering.Add([]string{value}, number[:]) {
		return false
	}
	t.reach(int(number[0]))
	t.Lines[0]--
	t.Lines[number[0]]++
	return true
}
