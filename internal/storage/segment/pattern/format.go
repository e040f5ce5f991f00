package pattern

import (
	"encoding/binary"
	"sort"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// Store says where the groups of a segment are. A group is consecutive entries
// of one dictionary that share a pattern. Groups and slots are tables of
// fixed-width rows, so that a search uses them as they are read.
type Store struct {
	Groups int64
	Slots  int64
	// Text is the offset of the patterns, each of which is followed by endMark.
	Text int64
	// FirstWord is the number, in the segment's text, of the first word that slots refer to.
	FirstWord, Words int
	Grams            Grams
}

// Walk encodes or decodes the Store's description.
func (s *Store) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &s.Groups)
	pb.Uint(c, 2, &s.Slots)
	pb.Uint(c, 3, &s.Text)
	pb.Uint(c, 4, &s.FirstWord)
	pb.Uint(c, 5, &s.Words)
	if c.Decoding() || s.Grams.Zones.Len > 0 {
		pb.Struct(c, 6, &s.Grams)
	}
}

// earlyWords returns how many of the first slot words are worth a list of their own, which is all unless they are very many.
// Words are numbered as they first appear, from the messages on. So most that recur come before a field of random tokens.
func (s *Store) earlyWords() int {
	const early, many = 16 << 10, 64 << 10
	if s.Words > many {
		return early
	}
	return s.Words
}

// A group's values lie in two areas, one after the other. Each area has a block
// for every 64 entries, and a block has the lanes of all the slots side by side.
// So one value is spelled from two reads, however many slots it has.
//
// The near area has what a search compares first: numbers, words, and the last
// nearDigits of each long hexadecimal ID. The far area has the other digits,
// which are read only where those have matched.
const (
	near = iota
	far
	areas

	nearDigits = 4
	// An ID of under minSplitDigits, such as the middle parts of a UUID, is all in the far area.
	minSplitDigits = 8
)

// group is a row of the table of groups.
//
//	0      4           8            12            16        20           22          24       32
//	| text | text size | first slot | first entry | entries | near width | far width | offset |
type group struct {
	text, textSize int
	firstSlot      int
	first, entries int
	width          [areas]int // of a block, in bits an entry
	offset         int64
}

const groupBytes = 32

func (g *group) appendTo(dst []byte) []byte {
	for _, n := range [...]int{g.text, g.textSize, g.firstSlot, g.first, g.entries, g.width[near] | g.width[far]<<16} {
		dst = binary.LittleEndian.AppendUint32(dst, uint32(n))
	}
	return binary.LittleEndian.AppendUint64(dst, uint64(g.offset))
}

// groupTable is some consecutive rows of the table of groups.
type groupTable []byte

func (t groupTable) len() int { return len(t) / groupBytes }

func (t groupTable) number(i, at int) int {
	return int(binary.LittleEndian.Uint32(t[i*groupBytes+at:]))
}

func (t groupTable) text(i int) int { return t.number(i, 0) }

func (t groupTable) firstSlot(i int) int { return t.number(i, 8) }

func (t groupTable) first(i int) int { return t.number(i, 12) }

func (t groupTable) at(i int) group {
	widths := t.number(i, 20)
	return group{
		text: t.text(i), textSize: t.number(i, 4), firstSlot: t.number(i, 8), first: t.first(i), entries: t.number(i, 16),
		width: [areas]int{widths & 0xffff, widths >> 16}, offset: int64(binary.LittleEndian.Uint64(t[i*groupBytes+24:])),
	}
}

// lastFrom returns the last group that starts at or before an entry, or else the first.
func (t groupTable) lastFrom(entry int) group {
	return t.at(max(sort.Search(t.len(), func(i int) bool { return t.first(i) > entry })-1, 0))
}

func (g *group) holds(entry int) bool { return uint(entry-g.first) < uint(g.entries) }

func (g *group) blocks() int { return (g.entries + 63) / 64 }

// blockOffset returns where a block of one area starts.
func (g *group) blockOffset(area, block int) int64 {
	bits := block * g.width[area]
	if area == far {
		bits += g.blocks() * g.width[near]
	}
	return g.offset + 8*int64(bits)
}

// kind is how a slot's words are stored. It is chosen for each group from the words themselves.
type kind uint8

const (
	// kindNumber is decimal numbers, either all without leading zeros or all of one length.
	kindNumber kind = iota
	// kindWord is any words, as their numbers among the segment's words.
	kindWord
	// kindLowerHex and kindUpperHex are hexadecimal IDs of one length, with four bits a digit and the first digit lowest.
	kindLowerHex
	kindUpperHex
)

const (
	maxNumberDigits = 19
	maxHexDigits    = 64
	// MaxSlots keeps a block's width within its 16 bits.
	MaxSlots = 255
)

// slot is a row of the table of slots.
//
//	0      8      9        10      11   12        14       16
//	| base | kind | digits | width | 0 | near bit | far bit |
type slot struct {
	base uint64
	kind kind
	// digits is the length of every word, or 0 if that varies.
	digits int
	width  int        // in the near area
	bit    [areas]int // where the slot starts in a block of each area
}

const slotBytes = 16

func (s *slot) appendTo(dst []byte) []byte {
	dst = append(binary.LittleEndian.AppendUint64(dst, s.base), byte(s.kind), byte(s.digits), byte(s.width), 0)
	return binary.LittleEndian.AppendUint32(dst, uint32(s.bit[near]|s.bit[far]<<16))
}

func (s *slot) read(row *[slotBytes]byte) {
	s.base, s.kind, s.digits, s.width = binary.LittleEndian.Uint64(row[:]), kind(row[8]), int(row[9]), int(row[10])
	s.bit[near], s.bit[far] = int(binary.LittleEndian.Uint16(row[12:])), int(binary.LittleEndian.Uint16(row[14:]))
}

func (s *slot) isHex() bool { return s.kind >= kindLowerHex }

// farDigits returns how many of a hexadecimal ID's first digits are in the far area.
func (s *slot) farDigits() int { return s.digits - s.width/4 }

// limb is up to 64 bits of every entry of a group.
type limb struct{ area, bit, width int }

func (s *slot) nearLimb() limb { return limb{near, s.bit[near], s.width} }

// limbs calls visit with each of the slot's limbs. For an ID, from is the first digit in the limb.
func (s *slot) limbs(visit func(l limb, from int)) {
	if !s.isHex() {
		visit(s.nearLimb(), 0)
		return
	}
	const limbDigits = 16
	for from := 0; from < s.farDigits(); from += limbDigits {
		visit(limb{far, s.bit[far] + 4*from, 4 * min(limbDigits, s.farDigits()-from)}, from)
	}
	if s.width > 0 {
		visit(s.nearLimb(), s.farDigits())
	}
}

// hexValue packs up to 16 hexadecimal digits, the first one lowest.
func hexValue(digits string) (x uint64) {
	eights := len(digits) &^ 7
	for i := len(digits) - 1; i >= eights; i-- {
		x = x<<4 | uint64(digits[i]&15+9*(digits[i]>>6))
	}
	for i := eights - 8; i >= 0; i -= 8 {
		x = x<<32 | lex.EightHexDigits(binary.LittleEndian.Uint64([]byte(digits[i:i+8])))
	}
	return x
}

func decimalValue(digits string) (x uint64) {
	for i := range len(digits) {
		x = 10*x + uint64(digits[i]-'0')
	}
	return x
}
