package columnar

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Rows are sorted first by sortField. Its most frequent values, up to maxSections, each get a section of their own.
const (
	sortField   = "level"
	maxSections = 16
	// The rows of one pattern are sorted by innerField, and so are the streams. Most
	// blocks of codes then span one service, and a search for another skips them unread.
	innerField = "service"
)

// writeMessages turns the given order of the lines into that of the rows: by section,
// pattern and innerField, and otherwise as they were. It writes the column Message.
func (b *builder) writeMessages(order []uint32, fields *fieldPlan) {
	var size int64
	for _, in := range b.inputs {
		size += in.info.MessageBytes
	}
	split := splitValues{patterns: intern.Table{Meter: b.meter, Arena: b.arena}, patternOf: b.newList()[:0]}
	split.patterns.Text = intern.Reserve[byte](b.arena, int(size)+b.lines)
	var messages intern.Lists
	spelled := intern.Arena{Meter: b.meter}
	defer spelled.Close()
	for i := range b.inputs {
		list := b.inputs[i].readMessages(&spelled, func(values []string) { b.split(&split, values) })
		messages.Add(list)
		b.info.MessageBytes += int64(len(list.Text))
	}

	sections := b.sectionsOf(b.readField(fields, sortField))
	inner := b.readField(fields, innerField)
	keys := inner.codes
	innerBits, patternBits := bits.Len(uint(inner.values.Len())), bits.Len(uint(split.patterns.Len()))
	if innerBits+patternBits+bits.Len(maxSections-1) > 32 { // They do not fit one key.
		b.sorter.Sort(order, keys)
		clear(keys)
		innerBits = 0
	}
	placeOf := b.placesOf(&split)
	for from, to := range b.pieces(b.lines) {
		for i := from; i < to; i++ {
			keys[i] |= (sections[i]<<patternBits | placeOf[split.patternOf[i]]) << innerBits
		}
	}
	b.sorter.Sort(order, keys)
	// From here on, sections and patterns are by place in the order.
	patternOf, patternAt := split.patternOf, packed.Inverse(placeOf)
	for from, to := range b.pieces(b.lines) {
		for i := from; i < to; i++ {
			key := b.sorter.Key(i) >> innerBits
			sections[i], patternOf[i] = key>>patternBits, patternAt[key&(1<<patternBits-1)]
		}
	}

	col := &b.columns[table.Message]
	col.groups.First = b.groupWriter.Len()
	for from, to := range b.stretches(sections) {
		b.writeEntries(col, &messages, &split.patterns.List, order[from:to], patternOf[from:to])
	}
	col.Rows, b.byRow = b.lines, order
	spelled.FreeAll()
	intern.Free(b.arena, split.patterns.Text)
	intern.Free(b.arena, patternOf)
	intern.Free(b.arena, sections)
	split.patterns.Free()
}

// messageHolder is a Cursor whose messages lie in memory already.
type messageHolder interface {
	Messages() intern.List
}

// readMessages returns the message of each row, and calls visit with them, in order and a few at a time.
func (in *input) readMessages(arena *intern.Arena, visit func(values []string)) (list intern.List) {
	holder, ok := in.Cursor.(messageHolder)
	if ok {
		list = holder.Messages()
		eachFew(&list, visit)
		return list
	}
	list = intern.List{Text: intern.Make[byte](arena, int(in.info.MessageBytes))[:0], Ends: make([]uint32, 0, len(in.rows))}
	in.readEntries(table.Message, func(_ int, values []string) {
		for _, v := range values {
			list.Append(v)
		}
		visit(values)
	})
	return list
}

// eachFew calls visit with a list's strings, in order and a few at a time.
func eachFew(list *intern.List, visit func(values []string)) {
	var room [entriesAtOnce]string
	for first := 0; first < list.Len(); first += entriesAtOnce {
		some := room[:min(entriesAtOnce, list.Len()-first)]
		for i := range some {
			some[i] = list.At(first + i)
		}
		visit(some)
	}
}

// sectionsOf returns the section of each line, by input number.
func (b *builder) sectionsOf(levels *field) []uint32 {
	lines := make([]int, levels.values.Len()+1)
	for from, to := range b.pieces(b.lines) {
		for _, code := range levels.codes[from:to] {
			lines[code]++
		}
	}
	byLines := packed.Sequence(len(lines))
	slices.SortStableFunc(byLines, func(a, b uint32) int { return cmp.Compare(lines[b], lines[a]) })
	sectionOf := packed.Inverse(byLines)
	for code := range sectionOf {
		sectionOf[code] = min(sectionOf[code], maxSections-1)
	}
	return b.pick(sectionOf, levels.codes)
}
