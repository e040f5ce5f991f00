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
	var size int64
	for _, in := range b.inputs {
		size += in.info.MessageBytes
	}
	splitter := &pattern.Splitter{Patterns: intern.Table{Meter: b.meter, Arena: b.arena}}
	// Patterns can take as much as the messages, but seldom do. Room counts against a limit on address space, used or not.
	const usualPatternBytes = 16 << 20
	mostPatternBytes := int(size) + b.lines
	splitter.Patterns.Text = intern.Reserve[byte](b.arena, min(mostPatternBytes, usualPatternBytes))
	messages := intern.List{Text: b.reserveSplit(size), Ends: b.newList()[:0]}
	patternOf := b.newList()[:0]
	for i := range b.inputs {
		b.readSplit(&b.inputs[i], table.Message, splitter, &messages, func() {
			if text := splitter.Patterns.Text; len(text) > usualPatternBytes/2 && cap(text) < mostPatternBytes {
				splitter.Patterns.Text = append(intern.Reserve[byte](b.arena, mostPatternBytes), text...)
				intern.Free(b.arena, text)
			}
			for len(patternOf) < messages.Len() {
				patternOf = append(patternOf, pattern.NumberOf(messages.At(len(patternOf))))
			}
		})
	}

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
		b.writeEntries(col, splitValues{&messages, splitter, b.wholeValues(table.Message)}, order[from:to], patternOf[from:to])
	}
	col.Rows, b.byRow = b.lines, order
	b.info.MessageBytes = b.info.TextBytes // No other column is written yet.
	intern.Free(b.arena, messages.Text)
	intern.Free(b.arena, messages.Ends)
	intern.Free(b.arena, splitter.Patterns.Text)
	intern.Free(b.arena, patternOf)
	intern.Free(b.arena, sections)
	splitter.Patterns.Free()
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
