package pattern

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
)

// Speller reads whole groups. It goes a block at a time, and within that a slot at a time,
// so each of its loops adds one kind of word to up to 64 values.
type Speller struct {
	c      *Cursor
	atOnce int
	// searching says that slot words come from the cursor, which may have them cached, and not from recent.
	searching bool

	// slots has the indexes of the group's slots that are spelled.
	slots []uint32
	// parts has the text before each slot of the group, and then that after the last.
	parts intern.List
	// words has the words of the block's slots of kindWord, slot by slot.
	words intern.List
	// recent has short slot words by their numbers. Those that repeat lie all over the text's blocks.
	recent []recentWord
	// Value i is text[starts[i]:ends[i]]. After each there is room for the rest of it, and spoiledBytes more.
	text         []byte
	starts, ends [packed.LaneValues]int
	values       [packed.LaneValues]string
	cells        packed.Values
}

type recentWord struct {
	// key is one more than the word's number.
	key  uint32
	size uint8
	text [27]byte
}

const maxRecentWords = 16 << 10

// NewSpeller returns a Speller that passes on at most so many values at once.
func (c *Cursor) NewSpeller(atOnce int) *Speller {
	return &Speller{c: c, atOnce: min(atOnce, packed.LaneValues)}
}

// Spell calls visit with a group's values, in order. They are valid only during the call. It returns how many there are.
func (s *Speller) Spell(group int, visit func(values []string)) (entries int) {
	s.enter(group)
	s.cutPattern()
	return s.spellGroup(visit)
}

// cutPattern prepares to spell whole values of the cursor's group.
func (s *Speller) cutPattern() {
	s.parts.Reset()
	s.slots = everySlot[:len(s.c.slots)]
	for part := range strings.SplitSeq(intern.String(s.c.pattern), oneSlot) {
		s.parts.Append(part)
	}
}

// Split is Spell for the values' split forms.
func (s *Speller) Split(group int, splitter *Splitter, visit func(values []string)) (entries int) {
	number, _ := splitter.Patterns.Add(s.enter(group))
	s.parts.Text = binary.LittleEndian.AppendUint32(s.parts.Text, uint32(number))
	s.addSeparators()
	return s.spellGroup(visit)
}

// addSeparators ends the first part, and adds those that follow the words of a split form.
func (s *Speller) addSeparators() {
	s.parts.End()
	pattern := intern.String(s.c.pattern)
	for range s.c.slots {
		_, pattern, _ = strings.Cut(pattern, oneSlot)
		s.parts.Text = append(s.parts.Text, separator(pattern))
		s.parts.End()
	}
}

func (s *Speller) enter(group int) (pattern string) {
	s.c.enter(s.c.groups(Range{group, 1}).at(0))
	s.parts.Reset()
	s.slots = everySlot[:len(s.c.slots)]
	return intern.String(s.c.pattern)
}

var everySlot = packed.Sequence(MaxSlots)

func (s *Speller) spellGroup(visit func(values []string)) (entries int) {
	s.spellEntries(0, s.c.group.entries, visit)
	return s.c.group.entries
}

// spellEntries spells those of the current group with first <= index < end.
func (s *Speller) spellEntries(first, end int, visit func(values []string)) {
	room := len(s.parts.Text) + spoiledBytes
	for _, k := range s.slots {
		room += max(s.c.slots[k].digits, longestNumber)
	}
	for first < end {
		block, from := first/packed.LaneValues, first%packed.LaneValues
		n := min(s.atOnce, end-first, packed.LaneValues-from)
		s.makeRoom(block, from, n, room)
		s.spellSome(block, from, s.ends[:n])
		for i := range n {
			s.values[i] = intern.String(s.text[s.starts[i]:s.ends[i]])
		}
		s.c.file.Meter.Spend(len(s.text) / 8)
		visit(s.values[:n])
		first += n
	}
}

const longestNumber = 20

// makeRoom reads the slot words of n entries of a block, and gives each entry room for those and so many bytes more.
func (s *Speller) makeRoom(block, from, n, bytes int) {
	var sizes [packed.LaneValues]int
	s.words.Reset()
	for _, k := range s.slots {
		if slot := &s.c.slots[k]; slot.kind == kindWord {
			s.c.lane(slot.nearLimb(), block).Unpack(slot.base, &s.cells)
			for i, number := range s.cells[from:][:n] {
				word := s.word(uint32(number))
				sizes[i] += len(word)
				s.words.Append(word)
			}
			s.c.file.Meter.Spend(8 * n)
		}
	}
	at := 0
	for i := range n {
		s.starts[i], s.ends[i] = at, at
		at += bytes + sizes[i]
	}
	s.text = slices.Grow(s.text[:0], at)[:at]
}

// word returns a slot word, which is valid until the next call.
func (s *Speller) word(number uint32) string {
	if s.searching {
		return s.c.word(int(number))
	}
	if s.recent == nil {
		s.recent = make([]recentWord, 1<<bits.Len(min(uint(s.c.store.Words), maxRecentWords-1)))
	}
	kept := &s.recent[int(number)&(len(s.recent)-1)]
	if kept.key == number+1 {
		return intern.String(kept.text[:kept.size])
	}
	word := s.c.texts.Get(s.c.store.FirstWord + int(number))
	if len(word) <= len(kept.text) {
		kept.key, kept.size = number+1, uint8(copy(kept.text[:], word))
	}
	return word
}

func (s *Speller) spellSome(block, from int, ends []int) {
	text, cells, word := s.text, s.cells[from:][:len(ends)], 0
	putText(text, ends, s.parts.At(0))
	for _, k := range s.slots {
		after := s.parts.At(int(k) + 1)
		switch slot := &s.c.slots[k]; slot.kind {
		case kindWord:
			for i, at := range ends {
				ends[i] += copy(text[at:], s.words.At(word+i))
			}
			word += len(ends)
		case kindNumber:
			s.c.lane(slot.nearLimb(), block).Unpack(slot.base, &s.cells)
			after = putNumbers(text, ends, cells, slot.digits, after)
		default:
			slot.limbs(func(l limb, _ int) {
				s.c.lane(l, block).Unpack(0, &s.cells)
				putHex(text, ends, cells, l.width/4, slot.kind)
			})
		}
		putText(text, ends, after)
	}
}

// putText, putNumbers and putHex may overwrite spoiledBytes after what they write.
const spoiledBytes = 48

// putText writes a part at each of the ends, and moves them on.
func putText(text []byte, ends []int, part string) {
	for len(part) > copiedAtOnce {
		var piece [spoiledBytes]byte
		size := copy(piece[:], part)
		for i, at := range ends {
			*(*[spoiledBytes]byte)(text[at : at+spoiledBytes]) = piece
			ends[i] = at + size
		}
		part = part[size:]
	}
	var piece [copiedAtOnce]byte
	if size := copy(piece[:], part); size > 0 {
		for i, at := range ends {
			*(*[copiedAtOnce]byte)(text[at : at+copiedAtOnce]) = piece
			ends[i] = at + size
		}
	}
}

const eightZeros = 0x3030303030303030

// fourDigits has each number's digits, with leading zeros, and the first one lowest.
var fourDigits = func() (spelled [1e4]uint32) {
	for x := range spelled {
		spelled[x] = uint32((eightDecimalDigits(uint64(x)) | eightZeros) >> 32)
	}
	return spelled
}()

// putNumbers is putText for numbers. It may write the start of the part after them too, and returns the rest.
func putNumbers(text []byte, ends []int, numbers []uint64, digits int, after string) (rest string) {
	switch least, greatest := packed.Bounds(numbers); {
	case greatest < 1e4 && digits <= 4:
		if digits == 0 && shortSize(fourDigits[least]) == shortSize(fourDigits[greatest]) {
			digits = shortSize(fourDigits[least])
		}
		var start [4]byte
		size := copy(start[:], after)
		putShortNumbers(text, ends, numbers, digits, binary.LittleEndian.Uint32(start[:]), size)
		return after[size:]
	case greatest < 1e8 && digits <= 8:
		putLongNumbers(text, ends, numbers, digits)
	case greatest < 1e16 && digits <= 16 && (least >= 1e8 || digits > 8):
		var high, low packed.Values
		for i, x := range numbers {
			high[i], low[i] = x/1e8, x%1e8
		}
		putLongNumbers(text, ends, high[:], max(0, digits-8))
		putLongNumbers(text, ends, low[:], 8)
	default:
		for i, at := range ends {
			ends[i] = len(appendNumber(text[:at], numbers[i], digits))
		}
	}
	return after
}

// shortSize returns how many of fourDigits are left without the leading zeros.
func shortSize(four uint32) int { return 4 - bits.TrailingZeros32(four&0x0f0f0f|1<<24)>>3 }

// putShortNumbers writes each number of up to four digits, and up to four bytes after it, with one store.
func putShortNumbers(text []byte, ends []int, numbers []uint64, digits int, after uint32, afterBytes int) {
	for i, x := range numbers[:len(ends)] {
		at, four, size := ends[i], fourDigits[x], digits
		if digits == 0 {
			size = shortSize(four)
		}
		binary.LittleEndian.PutUint64(text[at:at+8], (uint64(after)<<32|uint64(four))>>((32-8*size)&63))
		ends[i] = at + size + afterBytes
	}
}

func putLongNumbers(text []byte, ends []int, numbers []uint64, digits int) {
	for i, x := range numbers[:len(ends)] {
		at := ends[i]
		eight, size := eightDecimalDigits(x), digits
		if digits == 0 {
			size = 8 - bits.TrailingZeros64(eight|1<<56)/8
		}
		binary.LittleEndian.PutUint64(text[at:at+8], (eight|eightZeros)>>((64-8*size)&63))
		ends[i] = at + size
	}
}

// eightDecimalDigits returns the digits of a number below 1e8, one in each byte, with the first lowest.
// It divides both halves at once, and then all four quarters, by multiplying.
func eightDecimalDigits(x uint64) uint64 {
	high := x / 1e4
	x = high | (x-high*1e4)<<32
	high = x * 10486 >> 20 & 0x0000007f0000007f
	x = high | (x-high*100)<<16
	high = x * 103 >> 10 & 0x000f000f000f000f
	return high | (x-high*10)<<8
}

func putHex(text []byte, ends []int, ids []uint64, digits int, k kind) {
	toLetter := k.toLetter()
	for i, at := range ends {
		room := text[at : at+16]
		binary.LittleEndian.PutUint64(room, spellHex(ids[i], toLetter))
		if digits > 8 {
			binary.LittleEndian.PutUint64(room[8:], spellHex(ids[i]>>32, toLetter))
		}
		ends[i] = at + digits
	}
}
