package columnar

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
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
	messages, patternOf := b.readMessages()
	splitter := messages.splitter
	sections := b.sectionsOf(b.readField(fields, sortField))
	inner := b.readField(fields, innerField)
	keys := inner.codes
	innerBits, patternBits := bits.Len(uint(inner.values.Len())), bits.Len(uint(splitter.Patterns.Len()))
	if innerBits+patternBits+bits.Len(maxSections-1) > 32 { // They do not fit one key.
		b.sorter.Sort(order, keys)
		clear(keys)
		innerBits = 0
	}
	placeOf := b.placesOf(splitter)
	for from, to := range b.pieces(b.lines) {
		for i := from; i < to; i++ {
			keys[i] |= (sections[i]<<patternBits | placeOf[patternOf[i]]) << innerBits
		}
	}
	b.sorter.Sort(order, keys)
	// From here on, sections and patterns are by place in the order.
	patternAt := packed.Inverse(placeOf)
	for from, to := range b.pieces(b.lines) {
		for i := from; i < to; i++ {
			key := b.sorter.Key(i) >> innerBits
			sections[i], patternOf[i] = key>>patternBits, patternAt[key&(1<<patternBits-1)]
		}
	}

	col := &b.columns[table.Message]
	col.groups.First = b.groupWriter.Len()
	for from, to := range b.stretches(sections) {
		b.writeEntries(col, messages, order[from:to], patternOf[from:to])
	}
	col.Rows, b.byRow = b.lines, order
	b.info.MessageBytes = b.info.TextBytes // No other column is written yet.
	if messages.merger != nil {
		messages.merger.Free()
	}
	intern.Free(b.arena, messages.Text)
	intern.Free(b.arena, messages.Ends)
	intern.Free(b.arena, splitter.Patterns.Text)
	intern.Free(b.arena, patternOf)
	intern.Free(b.arena, sections)
	splitter.Patterns.Free()
}

// readMessages returns the message and the pattern of each line, by input number. Those that an input has in groups stay there.
func (b *builder) readMessages() (_ splitValues, patternOf []uint32) {
	var size int64
	for _, in := range b.inputs {
		size += in.info.MessageBytes
	}
	splitter := &pattern.Splitter{Patterns: intern.Table{Meter: b.meter, Arena: b.arena}}
	// Patterns can take as much as the messages, but seldom do. Room counts against a limit on address space, used or not.
	const usualPatternBytes = 16 << 20
	mostPatternBytes := int(size) + b.lines
	splitter.Patterns.Text = intern.Reserve[byte](b.arena, min(mostPatternBytes, usualPatternBytes))
	keepRoom := func() {
		if text := splitter.Patterns.Text; len(text) > usualPatternBytes/2 && cap(text) < mostPatternBytes {
			splitter.Patterns.Text = append(intern.Reserve[byte](b.arena, mostPatternBytes), text...)
			intern.Free(b.arena, text)
		}
	}
	// A merger may add each of its values to the list after all.
	list := &intern.List{Text: b.reserveSplit(size), Ends: intern.Reserve[uint32](b.arena, 2*b.lines)}
	messages := splitValues{List: list, splitter: splitter, whole: b.wholeValues(table.Message)}
	patternOf = b.newList()[:0]
	onText := func(values []string) {
		splitter.Split(list, values)
		keepRoom()
		for len(patternOf) < list.Len() {
			patternOf = append(patternOf, pattern.NumberOf(list.At(len(patternOf))))
		}
	}
	for _, in := range b.inputs {
		file, ok := in.Cursor.(*cursor)
		if !ok {
			in.Entries(table.Message, onText)
			continue
		}
		if messages.merger == nil {
			messages.merger = pattern.NewMerger(b.groupWriter, splitter, list, b.lines)
		}
		file.eachPart(table.Message, func(s *pattern.Speller, group int) int {
			number, entries := messages.merger.Add(s, group)
			keepRoom()
			for range entries {
				patternOf = append(patternOf, number)
			}
			return entries
		}, onText)
	}
	return messages, patternOf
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
