package pattern

import (
	"encoding/binary"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Merger makes groups out of those of other segments, and out of split values.
//
// A value that is already in a group is stored: it stays in its file, and an empty string stands for it in the list
// of split values. A new group takes each slot that it can as cells, and spells only the others:
//
//	pattern   order _-_ took _ in trace _
//	slots     88, 4123   numbers, which are copied
//	          30ms       a word, whose number is translated
//	          6b28ac4a   spelled, and then taken as Writer.Add takes it
//
// The groups have the same bytes as if every value had been split and given to Writer.Add.
type Merger struct {
	w        *Writer
	splitter *Splitter
	values   *intern.List
	inputs   []mergedInput
	// groups has the stored groups of each pattern, by the Splitter's number.
	groups map[uint32][]storedGroup

	// spans and listed are the values that are being worked on: the stored ones, and the numbers of the others.
	// That is their read order. order has the index in that of each value, as the caller gave them.
	spans  []storedSpan
	listed []uint32
	order  []uint32
	// chosen and indexOf are by a value's number. They are memory for choose.
	chosen  rowset.Set
	indexOf []uint32

	// The rest is memory for one new group. cells has those of each slot in turn, in read order.
	slots   []mergedSlot
	spelled []uint32
	cells   []uint64
	words   []lex.Word
	sizes   []uint32
	text    []byte
}

// mergedInput is one of the files.
type mergedInput struct {
	*Speller
	// renumbered has one more than the Writer's number for each of the file's slot words, or 0 until that is known.
	renumbered []uint32
}

// storedGroup is a group of an input, whose values have the numbers from first on.
type storedGroup struct{ input, group, first, entries int }

// storedSpan is the entries of an input's group with from <= index < to.
type storedSpan struct{ input, group, from, to int }

// NewMerger returns a Merger for a list that will have up to so many of the splitter's values.
func NewMerger(w *Writer, splitter *Splitter, values *intern.List, most int) *Merger {
	return &Merger{
		w: w, splitter: splitter, values: values, groups: map[uint32][]storedGroup{},
		chosen: rowset.New(most), indexOf: intern.Make[uint32](w.arena, most),
	}
}

// Free gives back the Merger's memory.
func (m *Merger) Free() {
	for _, list := range [...][]uint32{m.listed, m.order, m.indexOf, m.sizes} {
		intern.Free(m.w.arena, list)
	}
	for _, in := range m.inputs {
		intern.Free(m.w.arena, in.renumbered)
	}
	intern.Free(m.w.arena, m.cells)
	intern.Free(m.w.arena, m.words)
	*m = Merger{}
}

// Add makes a group's values the next ones of the list. It returns the number of their pattern, and how many they are.
func (m *Merger) Add(s *Speller, group int) (pattern uint32, entries int) {
	if len(m.inputs) == 0 || m.inputs[len(m.inputs)-1].Speller != s {
		m.inputs = append(m.inputs, mergedInput{s, intern.Make[uint32](m.w.arena, s.c.store.Words)})
	}
	number, _ := m.splitter.Patterns.Add(s.enter(group))
	pattern, entries = uint32(number), s.c.group.entries
	m.groups[pattern] = append(m.groups[pattern], storedGroup{len(m.inputs) - 1, group, m.values.Len(), entries})
	for range entries {
		m.values.Ends = append(m.values.Ends, uint32(len(m.values.Text)))
	}
	m.w.meter.Spend(entries)
	return pattern, entries
}

// choose sets the values to work on, which all have one pattern.
func (m *Merger) choose(pattern uint32, numbers []uint32) {
	chosen, indexOf, index := m.chosen, m.indexOf, uint32(0)
	for _, number := range numbers {
		chosen.Add(int(number))
		indexOf[number] = notStored
	}
	m.w.meter.Spend(len(numbers))
	m.spans = m.spans[:0]
	for _, g := range m.groups[pattern] {
		end := g.first + g.entries
		for number := chosen.Next(g.first, end); number < end; number = chosen.Next(number, end) {
			from := number
			for ; number < end && chosen.Has(number); number++ {
				indexOf[number] = index
				index++
			}
			m.spans = append(m.spans, storedSpan{g.input, g.group, from - g.first, number - g.first})
			m.w.meter.Spend(number - from)
		}
	}
	m.order, m.listed = intern.Resize(m.w.arena, m.order, len(numbers)), intern.Resize(m.w.arena, m.listed, len(numbers)-int(index))[:0]
	for i, number := range numbers {
		chosen[number/64], m.order[i] = 0, indexOf[number]
		if m.order[i] == notStored {
			m.order[i] = index + uint32(len(m.listed))
			m.listed = append(m.listed, number)
		}
	}
	m.w.meter.Spend(len(numbers))
}

const notStored = ^uint32(0)

// enter makes a span's group the current one of its file.
func (m *Merger) enter(span storedSpan) *Speller {
	s := m.inputs[span.input].Speller
	s.enter(span.group)
	return s
}

// Split is for values of one pattern that make no group. It adds the stored ones to the list, and changes their numbers to the new ones.
func (m *Merger) Split(pattern uint32, numbers []uint32) {
	if len(m.groups[pattern]) == 0 {
		return
	}
	m.choose(pattern, numbers)
	first := m.values.Len()
	for _, span := range m.spans {
		s := m.enter(span)
		s.parts.Text = binary.LittleEndian.AppendUint32(s.parts.Text, pattern)
		s.addSeparators()
		s.spellEntries(span.from, span.to, m.values.AppendEach)
	}
	for i, index := range m.order {
		if number := first + int(index); number < m.values.Len() {
			numbers[i] = uint32(number)
		}
	}
}

// Write is Writer.Add for the list's values. It calls noteSize with the size of each.
func (m *Merger) Write(pattern uint32, numbers []uint32, first int, noteSize func(bytes int)) {
	text := m.splitter.Patterns.At(int(pattern))
	slots := Slots(text)
	for some := range slices.Chunk(numbers, maxEntries(slots)) {
		m.choose(pattern, some)
		m.writeGroup(text, first)
		for _, size := range m.sizes {
			m.w.meter.Spend(2)
			noteSize(len(text) - slots + int(size))
		}
		first += len(some)
	}
}
