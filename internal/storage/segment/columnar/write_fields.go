package columnar

import (
	"strings"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// field is one column's values, and the code of each line by input number.
type field struct {
	values intern.Table
	codes  []uint32
	// splitter has made the values, which are in their split form. It is nil for the column Rare, whose values are whole.
	splitter *pattern.Splitter
	// distinct says that the values come from one dictionary, so they need no hashing.
	distinct bool
	// whole is that dictionary, if it lies in memory.
	whole *intern.List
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

// readValues adds the entries of an input's column to f. It returns the code in f for each of the column's, in memory that writeDictionary reuses.
func (b *builder) readValues(f *field, in *input, column int) (recoded []uint32) {
	b.stored = intern.Resize(b.arena, b.stored, in.Columns()[column].Entries+1)
	recoded = append(b.stored[:0], 0)
	read := &b.few
	if f.distinct {
		read, f.whole = &f.values.List, b.wholeValues(column)
	}
	b.few.Reset()
	number := func() { recoded = b.appendCodes(recoded, f) }
	if f.splitter != nil {
		b.readSplit(in, column, f.splitter, read, number)
		return recoded
	}
	in.Entries(column, func(values []string) {
		read.AppendEach(values)
		number()
	})
	return recoded
}

// appendCodes appends the codes of the values that have just been read: into f if they are distinct, and otherwise into b.few.
func (b *builder) appendCodes(codes []uint32, f *field) []uint32 {
	first := len(codes)
	if f.distinct {
		for len(codes) <= f.values.Len() {
			codes = append(codes, uint32(len(codes)))
		}
	} else {
		b.fewValues, codes = b.few.Strings(b.fewValues[:0]), codes[:first+b.few.Len()]
		f.values.AddAll(b.fewValues, codes[first:])
		b.few.Reset()
		for i := range codes[first:] {
			codes[first+i]++
		}
	}
	b.meter.Spend(24 * (len(codes) - first))
	return codes
}

// readInto sets the codes of an input's lines in f to those of one of its columns.
func (b *builder) readInto(f *field, in *input, column int) {
	codes := in.part(f.codes)
	packed.PickInto(codes, b.readValues(f, in, column), in.AllCodes(column, codes), b.meter)
}

// newField returns a field with room for any column's values, and as much again up to spare bytes. Only as much of that takes memory as they fill.
func (b *builder) newField(spare int64) *field {
	f := &field{values: intern.Table{Meter: b.meter, Arena: b.arena}, codes: b.newList()}
	var size int64
	for _, in := range b.inputs {
		size += in.info.TextBytes - in.info.MessageBytes
	}
	f.values.List = intern.List{Text: b.reserveSplit(size + min(size, spare)), Ends: intern.Reserve[uint32](b.arena, b.lines)}
	return f
}

// startField returns a field with no values yet, and with any codes. The next call reuses its memory.
func (b *builder) startField(plan *fieldPlan, name string) *field {
	f := plan.current
	f.values.Reset()
	f.splitter.Patterns.Reset()
	f.whole, f.distinct = nil, len(b.inputs) == 1 && len(plan.promoted[name]) == 0
	if !f.distinct {
		f.values.Reserve(b.entriesOf(name))
	}
	return f
}

// readField returns a field that has a column in the plan. It has no values for any other.
// The next call reuses its memory.
func (b *builder) readField(plan *fieldPlan, name string) *field {
	f := b.startField(plan, name)
	promoted, planned := plan.promoted[name]
	for i := range b.inputs {
		in := &b.inputs[i]
		if column, ok := table.ColumnOf(in, name); ok && planned {
			b.readInto(f, in, column)
		} else {
			clear(in.part(f.codes))
		}
	}
	for _, p := range promoted {
		b.few.Reset()
		f.splitter.Split(&b.few, []string{p.value})
		number, _ := f.values.Add(b.few.At(0))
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
	rare, rowCodes := &b.columns[table.Rare], b.newList()
	byRow := func(f *field) []uint32 { return packed.PickInto(rowCodes, f.codes, b.byRow, b.meter) }
	if plan.rare.values.Len() > 0 {
		rare.codes = b.writeCodes(b.writeDictionary(rare, plan.rare, byRow(plan.rare)))
	}
	plan.rare.values.Free() // The promoted values lie in its text.
	intern.Free(b.arena, plan.rare.codes)
	plan.rare = nil

	streams := b.newStreams()
	for _, name := range plan.columns {
		col := column{Column: table.Column{Name: strings.Clone(name)}} // The name may lie in the arena.
		f, joined := b.readOrJoin(plan, name, streams)
		col.byStream = joined
		if joined {
			b.writeDictionary(&col, f, streams.codes[len(streams.codes)-1])
		} else {
			codes := b.writeDictionary(&col, f, byRow(f))
			b.nameWriter.addColumn(name, codes, col.Rows)
			b.meter.Spend(len(codes) / 2)
			col.sections, col.codes = sectionsOfCodes(codes), b.writeCodes(codes)
		}
		b.columns = append(b.columns, col)
	}
	if len(streams.codes) > 0 {
		b.writeStreams(streams, rowCodes)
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
