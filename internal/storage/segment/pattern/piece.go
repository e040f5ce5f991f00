package pattern

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// This file finds a piece of a word, as in *4123*, in the slots of the current group.

// piece is a folded word or a part of one, prepared for each kind of slot.
type piece struct {
	query.Term
	// isHex says that a hexadecimal ID can have the piece. hexDigits is then set, unless the piece is a whole word.
	isHex     bool
	hexDigits []packed.Digit
	// digits has the digits of a whole word that isHex, as a slot has them.
	digits [maxHexDigits/16 + 1]uint64
	// value is the piece as a number, if isNumber.
	value    uint64
	isNumber bool
	// hasDigit says that no pattern has the piece.
	hasDigit bool
}

func newPiece(t query.Term) piece {
	class := ClassOf(t.Word)
	p := piece{Term: t, isNumber: class.IsNumber() && len(t.Word) <= maxNumberDigits, hasDigit: class.HasDigit()}
	if p.isNumber {
		p.value = decimalValue(t.Word)
	}
	p.isHex = class&otherLetter == 0 && len(t.Word) <= maxHexDigits
	for from := 0; p.isHex && t.Whole() && from < len(t.Word); from += 16 {
		p.digits[from/16] = hexValue(t.Word[from:min(from+16, len(t.Word))])
	}
	if p.isHex && !t.Whole() {
		p.hexDigits = make([]packed.Digit, len(t.Word))
		for i := range p.hexDigits {
			p.hexDigits[i] = packed.DigitOf(hexValue(t.Word[i : i+1]))
		}
	}
	return p
}

// hexLimb returns so many bits of a whole word's digits, from one of them on.
func (p *piece) hexLimb(from, width int) uint64 {
	shift := packed.DigitBits * (from % 16)
	return (p.digits[from/16]>>shift | p.digits[from/16+1]<<(64-shift)) & rowset.Below(width)
}

// holder is a slot in which some words may have a piece.
type holder struct {
	slot  *slot
	piece *piece
}

func (h holder) isHex() bool { return h.slot.isHex() }

// addHolders adds to holders the slots in which some words may have the piece. It reports whether all of one slot's do.
func (m *Matcher) addHolders(p *piece) (always bool) {
	for i := range m.slots {
		s := &m.slots[i]
		switch {
		case !m.mayHold(s, p):
		case s.width > 0 || s.isHex():
			m.holders = append(m.holders, holder{s, p})
		case s.kind == kindWord || s.hasPiece(s.base, p):
			return true
		}
	}
	return false
}

// keepWithPiece keeps in the masks of a run of blocks the entries in which one of some slots has its piece.
func (m *Matcher) keepWithPiece(holders []holder, first int, masks rowset.Set) {
	left, part := rowset.Set(m.left[:len(masks)]), rowset.Set(m.part[:len(masks)])
	copy(left, masks)
	for _, h := range holders {
		s, p := h.slot, h.piece
		m.file.Meter.Spend(len(masks) * packed.LaneValues / 4)
		copy(part, left)
		switch s.kind {
		case kindNumber:
			m.keepNumbersWith(p, s, first, part)
		case kindWord:
			m.keepPassing(&predicate{limb: limb{near, s.bit[near], s.width}, base: s.base, set: m.wordsFitting(p, m.wordsOf(s))}, first, part)
		default:
			m.keepIDsWith(p, s, first, part)
		}
		left.AndNot(part)
	}
	masks.AndNot(left)
}

func (s *slot) greatest() uint64 {
	sum, carry := bits.Add64(s.base, rowset.Below(s.width), 0)
	return sum | -carry
}

// longest returns the most digits that a slot of numbers can have.
func (s *slot) longest() int {
	if s.digits != 0 {
		return s.digits
	}
	return min(decimalDigits(s.greatest()), maxNumberDigits)
}

func (m *Matcher) mayHold(s *slot, p *piece) bool {
	switch s.kind {
	case kindNumber:
		return p.isNumber && p.value <= s.greatest() && len(p.Word) <= s.longest()
	case kindWord:
		words := m.wordsFitting(p, m.wordsOf(s))
		return words != nil && words.AnyIn(int(s.base), min(int(s.greatest())+1, m.store.Words))
	}
	return p.isHex && len(p.Word) <= s.digits
}

type fittingWords struct {
	piece *piece
	among int
	words rowset.Set
}

// wordsOf returns how many of the slot words must be looked at for a slot.
func (m *Matcher) wordsOf(s *slot) int {
	if early := m.store.earlyWords(); s.greatest() < uint64(early) {
		return early
	}
	return m.store.Words
}

// wordsFitting returns the set of those among the segment's first slot words that have a piece, or nil if none does. It may have later ones too.
func (m *Matcher) wordsFitting(p *piece, among int) rowset.Set {
	for _, known := range m.pieces {
		if known.among >= among && (known.piece == p || known.piece.Term == p.Term) {
			return known.words
		}
	}
	var set rowset.Set
	if found := m.texts.Fitting(m.store.FirstWord, m.store.FirstWord+among, p.Term, m.sets); !found.Empty() {
		set = packed.Padded(found)
	}
	m.pieces = append(m.pieces, fittingWords{p, among, set})
	return set
}

func (m *Matcher) unpack(s *slot, block int, out *packed.Values) {
	m.lane(limb{near, s.bit[near], s.width}, block).Unpack(s.base, out)
}

var powersOfTen = func() (powers [maxNumberDigits + 1]uint64) {
	powers[0] = 1
	for i := range maxNumberDigits {
		powers[i+1] = 10 * powers[i]
	}
	return powers
}()

// tenths has the reciprocal of each power of ten but the first.
var tenths = func() (reciprocals [maxNumberDigits + 1]packed.Reciprocal) {
	for i := 1; i < len(reciprocals); i++ {
		reciprocals[i] = packed.ReciprocalOf(powersOfTen[i])
	}
	return reciprocals
}()

// keepNumbersWith keeps the numbers that have the piece, without spelling them.
//
// A number has 41 if moving its decimal point to the left can make a fraction from .41 up to .42, as 7.4123 has.
func (m *Matcher) keepNumbersWith(p *piece, s *slot, first int, masks rowset.Set) {
	// Fractions of up to exactDigits differ by more than their error.
	const exactDigits = 9
	size, longest := len(p.Word), s.longest()
	if p.Starts {
		m.keepNumbersStarting(p, s, first, masks)
		return
	}
	if p.Ends {
		longest = size
	}
	for longest >= size && !s.mayHaveBefore(p, longest-size) {
		longest--
	}
	if longest < size {
		clear(masks)
		return
	}
	low, _ := bits.Div64(p.value, 0, powersOfTen[size])
	f := packed.Fractions{Reciprocals: tenths[size : longest+1], Low: low - packed.FractionError, Span: math.MaxUint64 / powersOfTen[size]}
	if longest > exactDigits {
		f.Span += 2 * packed.FractionError
	}
	// A fraction does not show where its number starts.
	exact := longest <= exactDigits && (p.Word[0] != '0' || s.digits != 0)
	m.narrow(limb{near, s.bit[near], s.width}, first, masks, func(lanes packed.Lanes, masks []uint64) {
		lanes.KeepFractions(&f, s.base, masks)
		if !exact && !rowset.Set(masks).Empty() {
			s.keepHaving(p, lanes, masks)
		}
	})
}

// keepNumbersStarting keeps the numbers that start with the piece. Those of each length are one range.
func (m *Matcher) keepNumbersStarting(p *piece, s *slot, first int, masks rowset.Set) {
	var withinRoom, passedRoom runMasks
	within, passed := withinRoom[:len(masks)], rowset.Set(passedRoom[:len(masks)])
	longest := s.longest()
	if s.digits == 0 && p.Word[0] == '0' {
		longest = 1
	}
	for digits := max(len(p.Word), s.digits); digits <= longest; digits++ {
		unit := powersOfTen[digits-len(p.Word)]
		copy(within, masks)
		m.keepBetween(s, numberRange{p.value * unit, p.value*unit + unit - 1}, first, within)
		passed.Or(within)
	}
	copy(masks, passed)
}

// mayHaveBefore reports whether some number within the slot's bounds has the piece just before its last few digits.
func (s *slot) mayHaveBefore(p *piece, digits int) bool {
	least, greatest, modulus := s.base/powersOfTen[digits], s.greatest()/powersOfTen[digits], powersOfTen[len(p.Word)]
	distance, borrow := bits.Sub64(p.value, least%modulus, 0)
	return distance+borrow*modulus <= greatest-least
}

// keepHaving tries some of the slot's numbers one by one.
func (s *slot) keepHaving(p *piece, lanes packed.Lanes, masks []uint64) {
	var numbers packed.Values
	for k, mask := range masks {
		lanes.At(k).Some(mask, s.base, &numbers)
		for i := range bitsOf(mask) {
			masks[k] &^= bit(!s.hasPiece(numbers[i], p)) << i
		}
	}
}

// hasPiece slides the piece along a number from its last digit.
func (s *slot) hasPiece(x uint64, p *piece) bool {
	modulus := powersOfTen[len(p.Word)]
	for before := cmp.Or(s.digits, decimalDigits(x)) - len(p.Word); before >= 0; before-- {
		if (before == 0 || !p.Starts) && x%modulus == p.value {
			return true
		}
		if p.Ends {
			break
		}
		x /= 10
	}
	return false
}

func decimalDigits(x uint64) int {
	// 1233/4096 is just above the logarithm of 2.
	digits := bits.Len64(x|1) * 1233 >> 12
	if x|1 >= powersOfTen[digits] {
		digits++
	}
	return digits
}

// keepIDsWith compares the piece with 64 IDs at a time, at each place in turn.
func (m *Matcher) keepIDsWith(p *piece, s *slot, first int, masks rowset.Set) {
	from, to := 0, s.digits-len(p.Word)+1
	if p.Ends {
		from = to - 1
	} else if p.Starts {
		to = 1
	}
	keep := func(first int, masks rowset.Set) {
		m.narrowIDs(s, to-1+len(p.Word), first, masks, func(ids packed.IDs, masks []uint64) { ids.KeepWith(p.hexDigits, from, to, masks) })
	}
	if m.isIndexed(p) {
		m.eachPartWith(p, first, masks, keep)
	} else {
		keep(first, masks)
	}
}
