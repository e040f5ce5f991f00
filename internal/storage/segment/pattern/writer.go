package pattern

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/idfilter"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/text"
)

// maxGroupWords bounds the entries times the slots of one group, and so the Writer's memory.
const maxGroupWords = 1 << 18

// Writer writes a Store. Other things may be written to its file between any two calls.
type Writer struct {
	out   *page.Writer
	meter *query.Meter
	ids   *idfilter.Builder
	arena *intern.Arena
	grams *gramWriter // or nil

	groups, slots, text []byte
	words               intern.Table

	scanner lex.Scanner
	scanned lex.Columns

	// The rest is memory for one group. slotWords has its words slot by slot, as places in
	// source, which has a copy of each and then padding. cells has the values of its limbs, limb by limb.
	source    []byte
	slotWords []lex.Word
	cells     []uint64
	limbs     []baseLimb
	block     []byte
	seen      rowset.Set
}

type baseLimb struct {
	limb
	base uint64
	// If indexed is set, the limb has digits of an ID for the index of grams, from firstDigit on.
	indexed    bool
	firstDigit int
}

// NewWriter returns a Writer of no groups. It will tell ids of the words that it stores. Add takes its memory from the arena.
func NewWriter(out *page.Writer, ids *idfilter.Builder, arena *intern.Arena, meter *query.Meter) *Writer {
	return &Writer{out: out, ids: ids, arena: arena, meter: meter, words: intern.Table{Meter: meter}}
}

// IndexGrams gives the Store a Grams, if it gets enough IDs. It must come before any group.
func (w *Writer) IndexGrams() { w.grams = &gramWriter{out: w.out} }

// Len returns the number that the next group will get.
func (w *Writer) Len() int { return len(w.groups) / groupBytes }

// Add stores the split values with the given numbers, which all have this pattern, as
// the entries of a dictionary from first on. They make one group or several.
func (w *Writer) Add(pattern string, values *intern.List, numbers []uint32, first int) {
	slots := Slots(pattern)
	for some := range slices.Chunk(numbers, maxEntries(slots)) {
		w.takeWords(slots, values, some, len(some))
		g := w.startGroup(pattern, first, len(some))
		for words := range slices.Chunk(w.slotWords, len(some)) {
			w.addSlot(&g, words)
		}
		w.endGroup(&g)
		first += len(some)
	}
}

func maxEntries(slots int) int { return maxGroupWords / max(1, slots) &^ (packed.LaneValues - 1) }

// startGroup is called once the group's words have been taken.
func (w *Writer) startGroup(pattern string, first, entries int) group {
	g := group{text: len(w.text), textSize: len(pattern), firstSlot: len(w.slots) / slotBytes, first: first, entries: entries}
	w.text = append(append(w.text, pattern...), endMark)
	w.source = append(w.source, make([]byte, copiedAtOnce)...)
	mostCells := 2*len(w.slotWords) + len(w.source)/16 // An ID has a near limb, and a far one for every 16 digits.
	w.cells, w.limbs = intern.Resize(w.arena, w.cells, mostCells)[:0], w.limbs[:0]
	return g
}

func (w *Writer) endGroup(g *group) {
	w.writeBlocks(g)
	if w.grams != nil && g.width[far] > 0 {
		w.addGrams(g)
	}
	w.groups = g.appendTo(w.groups)
}

// copiedAtOnce is how many bytes are read or written for a short word, and so how many pad a buffer.
const copiedAtOnce = 16

// takeWords copies the values' variable words, so that the work on each slot finds them close together. They are the last of so many entries.
func (w *Writer) takeWords(slots int, values *intern.List, numbers []uint32, entries int) {
	w.slotWords, w.source = intern.Resize(w.arena, w.slotWords, slots*entries), w.source[:0]
	if slots == 0 {
		return
	}
	const bytesAtOnce = 4 << 10
	size := copiedAtOnce
	for _, number := range numbers {
		size += values.Size(int(number)) - numberBytes
	}
	w.meter.Spend(len(numbers))
	source, scanned, entry := intern.Resize(w.arena, w.source, size)[:0], 0, entries-len(numbers)
	for split := range values.Each(numbers) {
		source = append(source, split[numberBytes:]...)
		if len(source)-scanned >= bytesAtOnce {
			entry, scanned = w.findWords(source, scanned, everySlot[:slots], entry, entries), len(source)
		}
	}
	w.findWords(source, scanned, everySlot[:slots], entry, entries)
	w.source = source
}

// findWords scans the source from an offset on, where the words of some slots start for one of the group's entries. It returns the entry after the last.
func (w *Writer) findWords(source []byte, from int, slots []uint32, entry, entries int) (next int) {
	w.meter.Spend(len(source) - from)
	w.scanner.Scan(intern.String(source[from:]))
	words := &w.scanned
	words.Len = 0
	w.scanner.AppendWords(words, 0, 0)
	w.ids.AddPlain(w.scanner.Folded, words)
	found := words.Len / len(slots)
	starts, ends, classes := words.Starts, words.Ends[:len(words.Starts)], words.Classes[:len(words.Starts)]
	for k, slot := range slots {
		own := w.slotWords[int(slot)*entries+entry:][:found]
		for i := range own {
			at := i*len(slots) + k
			own[i] = lex.Word{Start: uint32(from) + starts[at], End: uint32(from) + ends[at], Class: lex.Class(classes[at]) & lex.Characters}
		}
	}
	return entry + found
}

func (w *Writer) spell(word lex.Word) string { return intern.String(w.source[word.Start:word.End]) }

// addSlot chooses how to store one slot's words, and adds its limbs to the group.
func (w *Writer) addSlot(g *group, words []lex.Word) {
	s := w.chooseKind(words)
	if !s.isHex() {
		w.addCells(words, s.kind, 0, 0)
		w.addNearSlot(g, s)
		return
	}
	s.bit = g.width
	s.limbs(func(l limb, from int) {
		w.addCells(words, s.kind, from, l.width/4)
		w.limbs = append(w.limbs, baseLimb{limb: l, indexed: s.digits >= minIndexedDigits, firstDigit: from})
		g.width[l.area] += l.width
	})
	w.slots = s.appendTo(w.slots)
}

// addNearSlot adds a slot of numbers or words, whose cells were the last to be added.
func (w *Writer) addNearSlot(g *group, s slot) {
	least, greatest := packed.Bounds(w.cells[len(w.cells)-g.entries:])
	s.bit, s.base, s.width = g.width, least, bits.Len64(greatest-least)
	w.limbs = append(w.limbs, baseLimb{limb: s.nearLimb(), base: s.base})
	g.width[near] += s.width
	w.slots = s.appendTo(w.slots)
}

// wordsAtOnce is how many of a slot's words are worked on between two reports to the meter.
const wordsAtOnce = 1024

// moreCells adds n cells, of any values, and returns them.
func (w *Writer) moreCells(n int) []uint64 {
	w.cells = w.cells[:len(w.cells)+n]
	return w.cells[len(w.cells)-n:]
}

// addCells adds a cell for each word. That of a hexadecimal ID is some of its digits.
func (w *Writer) addCells(words []lex.Word, k kind, firstDigit, digits int) {
	all := w.moreCells(len(words))
	for from := 0; from < len(words); from += wordsAtOnce {
		some, cells := words[from:min(from+wordsAtOnce, len(words))], all[from:]
		switch k {
		case kindNumber:
			parseDecimals(cells, w.source, some)
		case kindWord:
			w.numberWords(cells, some)
		default:
			parseHex(cells, w.source[firstDigit:], some, digits)
		}
		w.meter.Spend(2 * len(some))
	}
}

func parseDecimals(cells []uint64, source []byte, words []lex.Word) {
	for i := range cells[:len(words)] {
		start, end := words[i].Start, words[i].End
		if end-start > 8 {
			cells[i] = decimalValue(intern.String(source[start:end]))
		} else {
			cells[i] = eightDigitValue(binary.LittleEndian.Uint64(source[start:start+8]) << ((64 - 8*(end-start)) & 63))
		}
	}
}

func parseHex(cells []uint64, source []byte, words []lex.Word, digits int) {
	mask := ^uint64(0) >> ((64 - 4*digits) & 63)
	for i := range cells[:len(words)] {
		text := source[words[i].Start : words[i].Start+16]
		x := lex.EightHexDigits(binary.LittleEndian.Uint64(text))
		if digits > 8 {
			x |= lex.EightHexDigits(binary.LittleEndian.Uint64(text[8:])) << 32
		}
		cells[i] = x & mask
	}
}

func (w *Writer) numberWords(cells []uint64, words []lex.Word) {
	number := 0
	for i, word := range words {
		if i == 0 || w.spell(word) != w.spell(words[i-1]) {
			number, _ = w.words.Add(w.spell(word))
		}
		cells[i] = uint64(number)
	}
	w.meter.Spend(8 * len(words))
}

// eightDigitValue is decimalValue for the bytes of x, the first lowest. A byte of 0 counts as the digit.
func eightDigitValue(x uint64) uint64 {
	x &= 0x0f0f0f0f0f0f0f0f
	x = (x*10 + x>>8) & 0x00ff00ff00ff00ff
	x = (x*100 + x>>16) & 0x0000ffff0000ffff
	return (x*10000 + x>>32) & 0xffffffff
}

// spelling sums up how some words are spelled.
type spelling struct {
	class             Class
	shortest, longest int
	// padded says that a number has leading zeros.
	padded bool
}

var noSpelling = spelling{shortest: math.MaxInt}

// with adds some words. It stops at one with a letter after f, which settles their kind.
func (s spelling) with(words []lex.Word, source []byte) spelling {
	for _, word := range words {
		size := int(word.End - word.Start)
		s.class |= Class(word.Class)
		s.shortest, s.longest = min(s.shortest, size), max(s.longest, size)
		s.padded = s.padded || s.class == digit && source[word.Start] == '0' && size > 1
		if s.class&otherLetter != 0 {
			break
		}
	}
	return s
}

// slot returns how the words are stored, unless they are IDs that mostly repeat.
func (s spelling) slot() slot {
	isNumber := s.class.IsNumber() && s.longest <= maxNumberDigits
	switch {
	case isNumber && !s.padded:
		return slot{kind: kindNumber}
	case s.class&otherLetter != 0 || s.shortest != s.longest || s.longest > maxHexDigits || s.class&(lowerHex|upperHex) == lowerHex|upperHex:
		return slot{kind: kindWord}
	case isNumber:
		return slot{kind: kindNumber, digits: s.longest}
	}
	hex := slot{kind: kindLowerHex, digits: s.longest}
	if s.class&upperHex != 0 {
		hex.kind = kindUpperHex
	}
	if s.longest >= minSplitDigits {
		hex.width = 4 * nearDigits
	}
	return hex
}

func (w *Writer) chooseKind(words []lex.Word) slot {
	w.meter.Spend(len(words) / 2)
	s := noSpelling.with(words, w.source).slot()
	if s.isHex() && w.mostlyRepeats(words) {
		return slot{kind: kindWord}
	}
	return s
}

// mostlyRepeats reports whether IDs take less room as references to the few that there are.
func (w *Writer) mostlyRepeats(words []lex.Word) bool {
	few := len(words) / 8
	if len(w.spell(words[0])) < minSplitDigits {
		few = 2
	}
	// This counts the bits that the IDs' hashes set, which is a few percent short at most.
	size := 64 * (few + 1)
	w.seen = append(w.seen[:0], make(rowset.Set, size/64)...)
	distinct := 0
	for _, word := range words {
		w.meter.Spend(4)
		if bit := int(xxh3.HashString(w.spell(word)) >> 32 * uint64(size) >> 32); !w.seen.Has(bit) {
			w.seen.Add(bit)
			distinct++
		}
		if distinct > few {
			return false
		}
	}
	return true
}

func (w *Writer) writeBlocks(g *group) {
	g.offset = w.out.Offset()
	for area := range areas {
		for from := 0; from < g.entries; from += packed.LaneValues {
			w.block = w.block[:0]
			for k, l := range w.limbs {
				if l.area == area {
					cells := w.cells[k*g.entries:][from:min(from+packed.LaneValues, g.entries)]
					w.block = packed.AppendLane(w.block, cells, l.base, l.width)
				}
			}
			w.meter.Spend(packed.LaneValues * len(w.limbs))
			w.out.Write(w.block)
		}
	}
}

func (w *Writer) addGrams(g *group) {
	for block := range g.blocks() {
		from := block * packed.LaneValues
		for k, l := range w.limbs {
			if l.indexed {
				w.grams.addDigits(w.cells[k*g.entries:][from:min(from+packed.LaneValues, g.entries)], l.firstDigit, l.width/packed.DigitBits)
			}
		}
		w.grams.endBlock(g.blockOffset(far, block), g.blockOffset(far, block+1))
	}
	w.grams.writeTiles()
}

// Finish writes the tables, and adds the words that slots refer to to the segment's text.
func (w *Writer) Finish(texts *text.Writer) Store {
	texts.EndBlock()
	s := Store{FirstWord: texts.Len(), Words: w.words.Len()}
	if w.grams != nil {
		s.Grams = w.grams.finish()
	}
	for i := range w.words.Len() {
		texts.Add(w.words.At(i))
		w.scanner.Scan(w.words.At(i))
		texts.IndexWord(w.scanner.Folded)
	}
	s.Groups, s.Slots, s.Text = w.out.Write(w.groups), w.out.Write(w.slots), w.out.Write(w.text)
	return s
}
