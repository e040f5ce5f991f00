package pattern

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/storage/segment/idfilter"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
)

// This file writes one of a Merger's groups, a slot at a time.

// mergedSlot is what is known of a slot of the new group.
type mergedSlot struct {
	// spelling is exact if all the stored words are numbers. Otherwise it has the classes of some.
	spelling
	// kinds has a bit for each kind that the slot has in the stored groups.
	kinds uint8
	// separator is the byte after the slot's word in a split form.
	separator byte
}

// keepsItsCells reports whether the slot is sure to have the kind that it has in every stored group, and that is no ID's.
func (s *mergedSlot) keepsItsCells() bool {
	return s.staysNumbers() || s.kinds == 1<<kindWord && s.class&otherLetter != 0
}

func (s *mergedSlot) staysNumbers() bool {
	return s.kinds == 1<<kindNumber && s.slot().kind == kindNumber
}

// writeGroup writes the chosen values, and sets the size of each one's words.
func (m *Merger) writeGroup(pattern string, first int) {
	w, entries := m.w, len(m.order)
	stored := entries - len(m.listed)
	w.takeWords(Slots(pattern), m.values, m.listed, entries)
	m.slots = m.slots[:0]
	for rest, words := pattern, w.slotWords; len(words) > 0; words = words[entries:] {
		_, rest, _ = strings.Cut(rest, oneSlot)
		m.slots = append(m.slots, mergedSlot{spelling: noSpelling.with(words[stored:entries], w.source), separator: separator(rest)})
		w.meter.Spend(len(m.listed) / 2)
	}
	m.readCells()
	m.chooseSpelled()
	m.spellSlots()

	g := w.startGroup(pattern, first, entries)
	m.sizes = intern.Resize(w.arena, m.sizes, entries)
	clear(m.sizes)
	for k := range m.slots {
		words, cells := w.slotWords[k*entries:][:entries], m.cells[k*entries:][:entries]
		switch {
		case slices.Contains(m.spelled, uint32(k)):
			m.addSpelled(&g, words)
		case m.slots[k].staysNumbers():
			m.noteIDs(k, stored)
			parseDecimals(cells[stored:], w.source, words[stored:])
			m.addNumbers(&g, m.slots[k].spelling, cells)
		default:
			m.addWords(&g, words, cells[:stored])
		}
		w.meter.Spend(entries)
	}
	w.endGroup(&g)
}

// readCells reads the stored slots of numbers and words. A word's cell has its input's index above its number.
func (m *Merger) readCells() {
	entries, at := len(m.order), 0
	m.cells = intern.Resize(m.w.arena, m.cells, len(m.slots)*entries)
	for _, span := range m.spans {
		s := m.enter(span)
		for first := span.from; first < span.to; {
			block, from := first/packed.LaneValues, first%packed.LaneValues
			n := min(span.to-first, packed.LaneValues-from)
			for k := range s.c.slots {
				slot := &s.c.slots[k]
				base := slot.base
				switch slot.kind {
				case kindNumber:
				case kindWord:
					base += uint64(span.input) << 32
				default:
					continue
				}
				s.c.lane(slot.nearLimb(), block).Unpack(base, &s.cells)
				copy(m.cells[k*entries+at+first-span.from:], s.cells[from:][:n])
			}
			m.w.meter.Spend(packed.LaneValues * len(m.slots))
			first += n
		}
		for k := range m.slots {
			m.noteSpelling(&m.slots[k], s, &s.c.slots[k], m.cells[k*entries+at:][:span.to-span.from])
		}
		at += span.to - span.from
	}
}

// noteSpelling adds what some cells of a stored slot tell.
func (m *Merger) noteSpelling(merged *mergedSlot, s *Speller, stored *slot, cells []uint64) {
	merged.kinds |= 1 << stored.kind
	switch {
	case stored.kind == kindNumber:
		least, greatest := packed.Bounds(cells)
		merged.class |= digit
		merged.shortest = min(merged.shortest, max(stored.digits, decimalDigits(least)))
		merged.longest = max(merged.longest, stored.digits, decimalDigits(greatest))
		merged.padded = merged.padded || decimalDigits(least) < stored.digits
	case stored.kind == kindWord && merged.class&otherLetter == 0:
		merged.class |= ClassOf(s.word(uint32(cells[0])))
	}
}

// chooseSpelled lists the slots that must be spelled. Two words that are joined may be a pair of numbers, which
// has a key in the filter of IDs. So of slots that are joined, all are spelled unless all stay numbers.
func (m *Merger) chooseSpelled() {
	m.spelled = m.spelled[:0]
	for from := 0; from < len(m.slots); {
		to, kept := from+1, m.slots[from].keepsItsCells()
		for ; lex.IsJoiner(m.slots[to-1].separator); to++ {
			kept = kept && m.slots[to-1].staysNumbers() && m.slots[to].staysNumbers()
		}
		if !kept {
			m.spelled = append(m.spelled, everySlot[from:to]...)
		}
		from = to
	}
}

// spellSlots gives the Writer the stored values' words in those slots.
func (m *Merger) spellSlots() {
	if len(m.spelled) == 0 {
		return
	}
	w, entry := m.w, 0
	take := func(values []string) {
		source := w.source
		for _, v := range values {
			if cap(source)-len(source) < len(v)+copiedAtOnce {
				source = intern.Extend(w.arena, source, len(v)+copiedAtOnce)
			}
			source = append(source, v...)
		}
		entry = w.findWords(source, len(w.source), m.spelled, entry, len(m.order))
		w.source = source
	}
	for _, span := range m.spans {
		s := m.enter(span)
		s.addSeparators()
		s.slots = m.spelled
		s.spellEntries(span.from, span.to, take)
	}
}

func (m *Merger) addSpelled(g *group, words []lex.Word) {
	m.words = packed.PickInto(intern.Resize(m.w.arena, m.words, len(words)), words, m.order, m.w.meter)
	for i, word := range m.words {
		m.sizes[i] += word.End - word.Start
	}
	m.w.addSlot(g, m.words)
}

func (m *Merger) addNumbers(g *group, s spelling, numbers []uint64) {
	cells, sizes := packed.PickInto(m.w.moreCells(g.entries), numbers, m.order, m.w.meter), m.sizes
	if s.shortest == s.longest {
		for i := range sizes {
			sizes[i] += uint32(s.longest)
		}
	} else {
		for i, number := range cells[:len(sizes)] {
			sizes[i] += uint32(decimalDigits(number))
		}
	}
	m.w.addNearSlot(g, s.slot())
}

// addWords takes the cells of the stored values, and the words of those that follow them in read order.
func (m *Merger) addWords(g *group, words []lex.Word, stored []uint64) {
	w := m.w
	cells := w.moreCells(g.entries)
	for i, index := range m.order {
		var number int
		if int(index) < len(stored) {
			number = m.renumber(&m.inputs[stored[index]>>32], uint32(stored[index]))
		} else {
			number, _ = w.words.Add(w.spell(words[index]))
		}
		cells[i] = uint64(number)
		m.sizes[i] += uint32(w.words.Size(number))
		w.meter.Spend(4)
	}
	w.addNearSlot(g, slot{kind: kindWord})
}

// renumber returns the Writer's number for a slot word of an input.
func (m *Merger) renumber(in *mergedInput, number uint32) int {
	if in.renumbered[number] == 0 {
		w, word := m.w, in.word(number)
		added, _ := w.words.Add(word)
		in.renumbered[number] = uint32(added + 1)
		w.scanner.Scan(word)
		w.ids.AddWord(w.scanner.Folded)
		w.meter.Spend(16 + len(word))
	}
	return int(in.renumbered[number] - 1)
}

// noteIDs tells the filter of IDs of the first so many numbers of a slot, and of the pairs that they start.
func (m *Merger) noteIDs(k, count int) {
	s := &m.slots[k]
	if idfilter.HasKey(s.longest, false) {
		m.noteKeys(k, k, count)
	}
	if lex.IsJoiner(s.separator) && idfilter.HasKey(s.longest+1+m.slots[k+1].longest, true) {
		m.noteKeys(k, k+1, count)
	}
}

// noteKeys spells the numbers of one slot, or of two that are joined, for their keys. It passes over those that repeat the ones before, as dates do.
func (m *Merger) noteKeys(left, right, count int) {
	const room = 2*longestNumber + 1 + spoiledBytes
	m.text = slices.Grow(m.text[:0], packed.LaneValues*room)[:packed.LaneValues*room]
	lefts, rights := m.cells[left*len(m.order):][:count], m.cells[right*len(m.order):][:count]
	var someLefts, someRights packed.Values
	var starts, ends [packed.LaneValues]int
	for i := 0; i < count; {
		n, from := 0, i
		for ; i < count && n < packed.LaneValues; i++ {
			if i == 0 || lefts[i] != lefts[i-1] || rights[i] != rights[i-1] {
				someLefts[n], someRights[n], starts[n], ends[n] = lefts[i], rights[i], n*room, n*room
				n++
			}
		}
		m.w.meter.Spend(i - from + 8*n)
		if n == 0 {
			return
		}
		if left != right {
			putText(m.text, ends[:n], putNumbers(m.text, ends[:n], someLefts[:n], m.slots[left].slot().digits, string(m.slots[left].separator)))
		}
		putNumbers(m.text, ends[:n], someRights[:n], m.slots[right].slot().digits, "")
		m.w.ids.AddNumbers(m.text, starts[:n], ends[:n], left != right)
	}
}
