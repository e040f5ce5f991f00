package columnar

import (
	"strings"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// field is one column's values, and the code of each line by input number.
type field struct {
	values intern.Table
	codes  []uint32
	// distinct says that the values come from one dictionary, so they need no hashing.
	distinct bool
}

// fieldPlan says which fields get columns.
type fieldPlan struct {
	// columns are their names, in the order in which they are tried for streams.
	columns []string
	// promoted has, for each of them, the values that the inputs kept as rare.
	promoted map[string][]lineValue
	// rare has all the other fields.
	rare *field
	// current is the one that was read last.
	current *field
	// movedBytes is the memory that moving fields has taken.
	movedBytes int
}

type lineValue struct {
	number uint32 // the line's input number
	value  string
}

const entriesAtOnce = 256

// readEntries calls visit with the entries of an input's column, in order and a few at a time. They are valid only during the call.
func (in *input) readEntries(column int, visit func(first int, values []string)) {
	var codes [entriesAtOnce]uint32
	var values [entriesAtOnce]string
	var text []byte
	total := in.Columns()[column].Entries
	if column == table.Message {
		total = len(in.rows)
	}
	for first, atOnce := 0, in.info.AtOnce(entriesAtOnce); first < total; first += atOnce {
		n := min(atOnce, total-first)
		for i := range n {
			codes[i] = uint32(first + i + 1)
		}
		text = text[:0]
		in.Values(column, codes[:n], values[:n], &text)
		visit(first, values[:n])
	}
}

// readInto sets the codes of an input's lines in f to those of one of its columns.
func (b *builder) readInto(f *field, in *input, column int) {
	entries := in.Columns()[column].Entries
	recoded := make([]uint32, entries+1)
	in.readEntries(column, func(first int, values []string) {
		b.meter.Spend(24 * len(values))
		numbers := recoded[first+1:][:len(values)]
		f.add(values, numbers)
		for i := range numbers {
			numbers[i]++
		}
	})
	codes := f.codes[in.first:][:len(in.rows)]
	in.Codes(column, in.rows, codes)
	packed.PickInto(codes, recoded, codes, b.meter)
}

// add sets numbers[i] to the number of values[i].
func (f *field) add(values []string, numbers []uint32) {
	if !f.distinct {
		f.values.AddAll(values, numbers)
		return
	}
	for i, v := range values {
		numbers[i] = uint32(f.values.Append(v))
	}
}

// newField returns a field with room for any column's values, and as much again up to spare bytes. Only as much of that takes memory as they fill.
func (b *builder) newField(spare int64) *field {
	f := &field{values: intern.Table{Meter: b.meter, Arena: b.arena}, codes: b.newList()}
	var size int64
	for _, in := range b.inputs {
		size += in.info.TextBytes - in.info.MessageBytes
	}
	if len(b.inputs) > 1 {
		f.values.List = intern.List{Text: intern.Reserve[byte](b.arena, int(size+min(size, spare))), Ends: intern.Reserve[uint32](b.arena, b.lines)}
	}
	return f
}

// readField returns a field that has a column in the plan. It has no values for any other.
// The next call reuses its memory.
func (b *builder) readField(plan *fieldPlan, name string) *field {
	f := plan.current
	clear(f.codes)
	f.values.Free()
	f.values.List = intern.List{Text: f.values.Text[:0], Ends: f.values.Ends[:0]}
	promoted, ok := plan.promoted[name]
	if !ok {
		return f
	}
	f.distinct = len(b.inputs) == 1 && len(promoted) == 0
	if !f.distinct {
		f.values.Reserve(b.entriesOf(name))
	}
	for i := range b.inputs {
		if column, ok := table.ColumnOf(b.inputs[i], name); ok {
			b.readInto(f, &b.inputs[i], column)
		}
	}
	for _, p := range promoted {
		number, _ := f.values.Add(p.value)
		f.codes[p.number] = uint32(number + 1)
	}
	return f
}

// entriesOf returns how many entries the inputs have for a field, in all.
func (b *builder) entriesOf(name string) (entries int) {
	for _, in := range b.inputs {
		if column, ok := table.ColumnOf(in, name); ok {
			entries += in.Columns()[column].Entries
		}
	}
	return entries
}

// writeFields writes every column but the message.
func (b *builder) writeFields(plan *fieldPlan) {
	rare := &b.columns[table.Rare]
	b.rowCodes = b.newList()
	rare.codes = b.writeCodes(b.writeDictionary(rare, plan.rare, true))
	plan.rare = nil

	streams, major := &streams{of: b.newList(), spare: b.newList(), meter: b.meter, count: 1}, -1
	for _, name := range plan.columns {
		f := b.readField(plan, name)
		col := column{Column: table.Column{Name: strings.Clone(name)}} // The name may lie in the arena.
		codes := b.writeDictionary(&col, f, false)
		b.nameWriter.addColumn(name, codes)
		b.meter.Spend(len(codes) / 2)
		// The sort field's codes cost nothing by row, as they change only between sections.
		col.byStream = name != sortField && streams.add(codes, col.Entries)
		if col.byStream && name == innerField {
			major = len(streams.codes) - 1
		}
		if !col.byStream {
			col.sections = sectionsOfCodes(codes)
			col.codes = b.writeCodes(codes)
		}
		b.columns = append(b.columns, col)
	}
	if len(streams.codes) == 0 {
		return
	}
	streams.sort(major)
	b.streams, b.streamCount = packed.Write(b.out, streams.of), streams.count
	rows := make([]uint32, streams.count)
	for from, to := range b.pieces(b.lines) {
		for _, stream := range streams.of[from:to] {
			rows[stream]++
		}
	}
	b.streamRows = packed.Write(b.out, rows)
	for i := range b.columns {
		if col := &b.columns[i]; col.byStream {
			col.codes = b.writeCodes(streams.codes[0])
			streams.codes = streams.codes[1:]
		}
	}
}

// sectionsOfCodes returns the stretches of rows that have one code, or nil if there are over maxSections.
func sectionsOfCodes(codes []uint32) (sections []section) {
	for row, code := range codes {
		if row == 0 || code != codes[row-1] {
			if len(sections) == maxSections {
				return nil
			}
			sections = append(sections, section{code: int(code)})
		}
		sections[len(sections)-1].end = row + 1
	}
	return sections
}
