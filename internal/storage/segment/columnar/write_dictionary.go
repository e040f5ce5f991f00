package columnar

import (
	"iter"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/storage/segment/text"
)

// A pattern makes a group if it has minGroup entries, and one for each
// patternBytesPerEntry of its text. Every search reads the groups' patterns,
// and these two bound that to a few bytes a line.
const (
	minGroup             = 32
	patternBytesPerEntry = 8
)

// maxIndexBytes bounds the index of a merge's words. Text whose words all differ, such as base64, takes up to ten times its size there.
const maxIndexBytes = 256 << 20

// splitValues is a column's values in their split form.
type splitValues struct {
	*intern.List
	splitter *pattern.Splitter
	// whole, if it is not nil, has the same values as they were, which spares joining those that make no group.
	whole *intern.List
	// merger, if it is not nil, has the values that are empty in the list.
	merger *pattern.Merger
}

// wholeValues returns a column's dictionary if the only input is a memory table, and otherwise nil.
func (b *builder) wholeValues(column int) *intern.List {
	holder, ok := b.inputs[0].Cursor.(interface{ EntryList(column int) *intern.List })
	if !ok || len(b.inputs) > 1 {
		return nil
	}
	return holder.EntryList(column)
}

// readSplit appends the split forms of the entries of an input's column to a list. It calls added after every few.
func (b *builder) readSplit(in *input, column int, splitter *pattern.Splitter, list *intern.List, added func()) {
	onText := func(values []string) {
		splitter.Split(list, values)
		added()
	}
	file, ok := in.Cursor.(*cursor)
	if !ok {
		in.Entries(column, onText)
		return
	}
	onSplit := func(values []string) {
		list.AppendEach(values)
		added()
	}
	file.eachPart(column, func(s *pattern.Speller, group int) int { return s.Split(group, splitter, onSplit) }, onText)
}

// reserveSplit returns room for the split forms of one column's values, which have up to so many bytes.
func (b *builder) reserveSplit(bytes int64) []byte {
	return intern.Reserve[byte](b.arena, int(bytes)+b.lines*pattern.MaxSplitGrowth+lex.SplitRoom)
}

// noteEntry counts one entry of the column that is being written.
func (b *builder) noteEntry(bytes int) {
	b.info.TextBytes += int64(bytes)
	b.lengths.add(bytes)
}

// noteEntries is noteEntry for some values, each of which has so many bytes more than it has in the list.
func (b *builder) noteEntries(list *intern.List, numbers []uint32, omitted int) {
	for from, to := range b.pieces(len(numbers)) {
		for _, number := range numbers[from:to] {
			b.noteEntry(list.Size(int(number)) + omitted)
		}
	}
}

// placesOf returns the place of each pattern in the order of their text. Text of one pattern, or of similar ones, compresses well together.
func (b *builder) placesOf(s *pattern.Splitter) []uint32 {
	return packed.Inverse(text.NewSorter(b.meter).Order(&s.Patterns.List))
}

// stretches yields the bounds of each stretch of equal keys.
func (b *builder) stretches(keys []uint32) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for from, to := 0, 0; from < len(keys); from = to {
			for to < len(keys) && keys[to] == keys[from] {
				to++
			}
			b.meter.Spend((to-from)/4 + 1)
			if !yield(from, to) {
				return
			}
		}
	}
}

// writeEntries adds the split values with the given numbers to a column's dictionary. patternOf has the pattern at each place
// of numbers, and equal ones are together. It puts the numbers in the order of their entries, which is with the groups first.
func (b *builder) writeEntries(col *column, values splitValues, numbers, patternOf []uint32) {
	grouped, others := numbers[:0], intern.Reserve[uint32](b.arena, len(numbers))
	listed := intern.Reserve[uint32](b.arena, len(numbers)) // where the list has each of the others
	for from, to := range b.stretches(patternOf) {
		p, same := values.splitter.Patterns.At(int(patternOf[from])), numbers[from:to]
		if !makesGroup(p, len(same)) {
			others, listed = append(others, same...), append(listed, same...)
			same = listed[len(listed)-len(same):]
			if values.merger != nil {
				values.merger.Split(patternOf[from], same)
			}
			b.noteEntries(values.List, same, pattern.Omitted(p))
			continue
		}
		if values.merger != nil {
			values.merger.Write(patternOf[from], same, col.Entries, b.noteEntry)
		} else {
			b.noteEntries(values.List, same, pattern.Omitted(p))
			b.groupWriter.Add(p, values.List, same, col.Entries)
		}
		col.Entries += len(same)
		grouped = append(grouped, same...)
	}
	copy(numbers[len(grouped):], others)
	intern.Free(b.arena, others)
	col.groups.Count = b.groupWriter.Len() - col.groups.First
	write := func(v string) {
		b.textWriter.Add(v)
		b.textWriter.IndexValue(v)
	}
	if values.whole != nil {
		b.writeRun(col, values.whole, listed, write)
	} else {
		var room []byte
		b.writeRun(col, values.List, listed, func(split string) { write(values.splitter.Join(split, &room)) })
	}
	intern.Free(b.arena, listed)
}

func makesGroup(p string, entries int) bool {
	return entries >= max(minGroup, len(p)/patternBytesPerEntry) && pattern.MayGroup(p)
}

// writeRun adds the values with the given numbers to a column's dictionary, as text. write stores and indexes one.
func (b *builder) writeRun(col *column, values *intern.List, numbers []uint32, write func(v string)) {
	if len(numbers) == 0 {
		return
	}
	b.textWriter.EndBlock()
	col.runs = append(col.runs, textRun{entry: col.Entries, text: b.textWriter.Len(), count: len(numbers)})
	col.Entries += len(numbers)
	for v := range values.Each(numbers) {
		write(v)
		if len(b.inputs) > 1 && b.textWriter.IndexBytes() > maxIndexBytes {
			page.Fail(ErrTooLarge)
		}
	}
}

// writeDictionary writes those of a field's values that the codes refer to, and changes the codes to the stored ones. They are by row, or by stream if the column is.
func (b *builder) writeDictionary(col *column, f *field, codes []uint32) []uint32 {
	defer b.lengths.endColumn()
	rare := f.splitter == nil
	// Values that seldom repeat go in the order of their rows, so that codes ascend and pack tightly.
	b.numbers, b.stored = intern.Resize(b.arena, b.numbers, f.values.Len()+1), intern.Resize(b.arena, b.stored, f.values.Len()+1)
	numbers, stored, rows := b.numbers[:0], b.stored, 0
	clear(stored)
	for from, to := range b.pieces(len(codes)) {
		var present int
		numbers, present = appendUnseen(numbers, stored, codes[from:to])
		rows += present
	}
	col.Rows, col.groups.First = rows, b.groupWriter.Len()
	if rare && 2*len(numbers) > rows && b.repeatsAreShort(&f.values.List, codes) {
		return b.writeOrdered(col, &f.values.List, codes)
	}
	if rare {
		b.writeRun(col, &f.values.List, numbers, b.writeRare)
	} else {
		b.writeValues(col, f, numbers)
	}
	for entry, number := range numbers {
		b.meter.Spend(1)
		stored[number+1] = uint32(entry + 1)
	}
	return packed.PickInto(codes, stored, codes, b.meter)
}

// appendUnseen appends the entry of each code that seen has a 0 for, and sets that to 1. It also counts the codes that are not 0.
// numbers must have room for one more. New and repeated codes alternate at random, so this has no branch on that.
func appendUnseen(numbers, seen, codes []uint32) (_ []uint32, present int) {
	count, room := len(numbers), numbers[:cap(numbers)]
	for _, code := range codes {
		isPresent := min(code, 1)
		room[count] = code - 1
		count += int(isPresent - seen[code])
		seen[code] = isPresent
		present += int(isPresent)
	}
	return room[:count], present
}

// repeatsAreShort reports whether writing each row's value would add little to writing each value once.
func (b *builder) repeatsAreShort(values *intern.List, codes []uint32) bool {
	const slackBytes = 4 << 20
	bytes := 0
	for from, to := range b.pieces(len(codes)) {
		for _, code := range codes[from:to] {
			if code != 0 {
				bytes += len(values.At(int(code - 1)))
			}
		}
	}
	return bytes <= len(values.Text)+len(values.Text)/2+slackBytes
}

// writeOrdered writes the rare fields of each row, even if another has the same. It changes the codes to the stored ones.
// A search then finds the rows of some entries without reading any code.
func (b *builder) writeOrdered(col *column, values *intern.List, codes []uint32) []uint32 {
	numbers := make([]uint32, 0, col.Rows)
	for row, code := range codes {
		if code != 0 {
			numbers = append(numbers, code-1)
			codes[row] = uint32(len(numbers))
		}
	}
	col.ordered = true
	b.writeRun(col, values, numbers, b.writeRare)
	return codes
}

// writeValues is writeEntries for a field.
func (b *builder) writeValues(col *column, f *field, numbers []uint32) {
	if col.byStream || len(numbers) <= col.Rows/8 {
		b.sortValues(f, numbers)
	}
	byNumber := intern.Make[uint32](b.arena, f.values.Len())
	if f.splitter.Patterns.Len() > 1 {
		for number := range byNumber {
			b.meter.Spend(1)
			byNumber[number] = pattern.NumberOf(f.values.At(number))
		}
		places := b.pick(b.placesOf(f.splitter), byNumber)
		b.sorter.Sort(numbers, places)
		intern.Free(b.arena, places)
	}
	patternOf := b.pick(byNumber, numbers)
	intern.Free(b.arena, byNumber)
	b.writeEntries(col, splitValues{List: &f.values.List, splitter: f.splitter, whole: f.whole}, numbers, patternOf)
	intern.Free(b.arena, patternOf)
}

// sortValues sorts values that repeat by length and then as text, so that a comparison selects one range of codes.
// Only the order within a pattern lasts, and there the split forms differ where the values do.
func (b *builder) sortValues(f *field, numbers []uint32) {
	lengths := make([]uint32, f.values.Len())
	for _, number := range numbers {
		lengths[number] = uint32(len(f.values.At(int(number))))
	}
	b.sorter.Sort(numbers, packed.Inverse(text.NewSorter(b.meter).Order(&f.values.List)))
	b.sorter.Sort(numbers, lengths)
}

func (b *builder) writeRare(v string) {
	b.noteEntry(len(v))
	b.textWriter.Add(v)
	for f := range table.RareFields(v).All {
		b.textWriter.IndexName(f.Name)
		b.textWriter.IndexValue(f.Value)
	}
}

// writeCodes writes a list of codes.
func (b *builder) writeCodes(list []uint32) (stored codes) {
	firstPresent := slices.IndexFunc(list, func(code uint32) bool { return code != 0 })
	if firstPresent < 0 {
		return codes{}
	}
	if !slices.Contains(list, 0) {
		stored.entries = packed.WriteEach(b.out, len(list), func(from int, entries []uint64) {
			for i, code := range list[from:][:len(entries)] {
				entries[i] = uint64(code - 1)
			}
		})
		return stored
	}
	stored.present = packed.WriteEach(b.out, len(list), func(from int, present []uint64) {
		for i, code := range list[from:][:len(present)] {
			present[i] = uint64(min(code, 1))
		}
	})
	entry := list[firstPresent] - 1
	stored.entries = packed.WriteEach(b.out, len(list), func(from int, entries []uint64) {
		last := entry
		for i, code := range list[from:][:len(entries)] {
			if code != 0 {
				last = code - 1
			}
			entries[i] = uint64(last)
		}
		entry = last
	})
	return stored
}
