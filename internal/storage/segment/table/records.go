package table

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
)

// Records reads whole lines a column at a time, which reads each page once for
// all the rows that share it. The zero value is ready to use.
type Records struct {
	// Wants, if set, says which fields to read. The lines may lack the others, and have an empty message if that is not wanted.
	Wants func(name string) bool

	// places has, for each row as it was asked for, its place among the sorted rows.
	places  []uint32
	rows    []uint32
	columns []Column
	// read lists the columns that are wanted. codes and values have the sorted rows of the first of those, then of the second, and so on.
	read   []int
	codes  []uint32
	values []string
	text   []byte
}

// Read replaces the lines that r holds.
func (r *Records) Read(c Cursor, rows []uint32) {
	order := packed.Sequence(len(rows))
	if !slices.IsSorted(rows) {
		packed.SortBy(order, rows)
	}
	r.places, r.rows, r.columns = packed.Inverse(order), packed.Pick(rows, order), c.Columns()
	r.read = r.read[:0]
	for column := range r.columns {
		if r.wants(column) {
			r.read = append(r.read, column)
		}
	}
	n, cells := len(rows), len(rows)*len(r.read)
	r.codes, r.values = slices.Grow(r.codes[:0], cells)[:cells], slices.Grow(r.values[:0], cells)[:cells]
	r.text = r.text[:0]
	for k, column := range r.read {
		codes := r.codes[k*n:][:n]
		c.Codes(column, r.rows, codes)
		c.Values(column, codes, r.values[k*n:][:n], &r.text)
	}
}

func (r *Records) wants(column int) bool {
	switch {
	case column == Rare:
		return r.columns[Rare].Entries > 0
	case r.Wants == nil:
		return true
	case column == Message:
		return r.Wants(query.MessageField)
	}
	return r.Wants(r.columns[column].Name)
}

// Get sets all but the time of a record to that of the row at index i. It appends to record.Fields.
// The strings are valid until the next Read.
func (r *Records) Get(i int, record *line.Record) {
	at, n := int(r.places[i]), len(r.rows)
	var rare string
	record.Message = ""
	for k, column := range r.read {
		switch value := r.values[k*n+at]; {
		case r.codes[k*n+at] == 0:
		case column == Message:
			record.Message = value
		case column == Rare:
			rare = value
		default:
			record.Fields = append(record.Fields, line.Field{Name: r.columns[column].Name, Value: value})
		}
	}
	if rare != "" {
		for f := range RareFields(rare).All {
			record.Fields = append(record.Fields, f)
		}
	}
}

// Reset lets go of the lines, and of the table that they may point into.
func (r *Records) Reset() {
	clear(r.values[:cap(r.values)])
	r.columns = nil
}

// Bytes returns the memory that r keeps for reuse.
func (r *Records) Bytes() int { return cap(r.text) + 20*cap(r.values) }

// ColumnOf returns the column of the message or of a field, if it has one.
// Some lines may still have the field in the column Rare.
func ColumnOf(c Cursor, name string) (column int, ok bool) {
	if name == query.MessageField {
		return Message, true
	}
	at := slices.IndexFunc(c.Columns()[FirstField:], func(c Column) bool { return c.Name == name })
	return FirstField + at, at >= 0
}

// ReadField calls visit with the index of each row that has a field or the
// message, and its value there. The values stay valid while the table does.
func ReadField(c Cursor, name string, rows []uint32, visit func(i int, value string)) {
	var text []byte
	codes, values := make([]uint32, len(rows)), make([]string, len(rows))
	read := func(column int, value func(string) (string, bool)) {
		c.Codes(column, rows, codes)
		c.Values(column, codes, values, &text)
		for i, code := range codes {
			if code == 0 {
				continue
			}
			if v, ok := value(values[i]); ok {
				visit(i, v)
			}
		}
	}
	column, ok := ColumnOf(c, name)
	if ok {
		read(column, func(v string) (string, bool) { return v, true })
	}
	if column != Message {
		read(Rare, func(v string) (string, bool) { return RareFields(v).Get(name) })
	}
}
