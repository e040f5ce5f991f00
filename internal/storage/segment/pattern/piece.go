package pattern

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// This file finds a piece of a word, as in *4123*, in the slots of the current group.

// pieceTest returns the test of whether some slot of an entry has a word that fits the term.
func (m *Matcher) pieceTest(t query.Term) (test blockTest, possible bool) {
	class := ClassOf(t.Word)
	var slots []slot
	for _, s := range m.slots {
		if m.mayHold(&s, t, class) {
			slots = append(slots, s)
		}
	}
	if len(slots) == 0 {
		return nil, false
	}
	var run []uint64
	if slices.ContainsFunc(slots, func(s slot) bool { return s.isHex() }) {
		run = runOf(t.Word)
	}
	return func(block int, mask uint64) (passed uint64) {
		for i := 0; i < len(slots) && passed != mask; i++ {
			m.file.Meter.Spend(packed.LaneValues)
			switch s := &slots[i]; s.kind {
			case kindNumber:
				passed |= m.numbersWith(s, t, block, mask&^passed)
			case kindWord:
				passed |= m.wordsWith(s, m.wordsFitting(t), block, mask&^passed)
			default:
				passed |= m.idsWith(s, t, run, block) & mask
			}
		}
		return passed
	}, true
}

func (s *slot) greatest() uint64 {
	sum, carry := bits.Add64(s.base, rowset.Below(s.width), 0)
	return sum | -carry
}

// longest returns the most digits that a slot of numbers can have.
func (s *slot) longest() int {
	return cmp.Or(s.digits, min(decimalDigits(s.greatest()), maxNumberDigits))
}

func (m *Matcher) mayHold(s *slot, t query.Term, class Class) bool {
	switch s.kind {
	case kindNumber:
		return class.IsNumber() && len(t.Word) <= s.longest()
	case kindWord:
		return m.wordsFitting(t).AnyIn(int(s.base), min(int(s.greatest())+1, m.store.Words))
	}
	return class&otherLetter == 0 && len(t.Word) <= s.digits
}

type fittingWords struct {
	term  query.Term
	words rowset.Set
}

// wordsFitting returns the set of the segment's slot words that fit a term.
func (m *Matcher) wordsFitting(t query.Term) rowset.Set {
	for i := range m.pieces {
		if m.pieces[i].term == t {
			return m.pieces[i].words
		}
	}
	set := m.texts.Fitting(m.store.FirstWord, m.store.FirstWord+m.store.Words, t, m.sets)
	m.pieces = append(m.pieces, fittingWords{t, set})
	return set
}

func (m *Matcher) unpack(s *slot, block int, out *packed.Values) {
	m.lane(limb{near, s.bit[near], s.width}, block).Unpack(s.base, out)
}

func (m *Matcher) wordsWith(s *slot, fitting rowset.Set, block int, mask uint64) (passed uint64) {
	var numbers packed.Values
	m.unpack(s, block, &numbers)
	for ; mask != 0; mask &= mask - 1 {
		if fitting.Has(int(numbers[bits.TrailingZeros64(mask)&63])) {
			passed |= mask & -mask
		}
	}
	return passed
}

var powersOfTen = func() (powers [maxNumberDigits + 1]uint64) {
	powers[0] = 1
	for i := range maxNumberDigits {
		powers[i+1] = 10 * powers[i]
	}
	return powers
}()

// numbersWith returns the numbers that have the piece, without spelling them.
func (m *Matcher) numbersWith(s *slot, t query.Term, block int, mask uint64) (passed uint64) {
	size, piece := len(t.Word), decimalValue(t.Word)
	longest := s.longest()
	padded := size > 1 && t.Word[0] == '0'
	if size == longest {
		if padded && s.digits == 0 || piece < s.base || piece > s.greatest() {
			return 0
		}
		return m.lane(limb{near, s.bit[near], s.width}, block).Equal(piece-s.base, mask)
	}
	var numbers packed.Values
	m.unpack(s, block, &numbers)
	places := longest - size + 1
	if t.Ends {
		places = 1
	}
	likely := mayHavePieceIn(&numbers, s.greatest(), piece, size, places)
	for i := range bitsOf(mask & likely) {
		passed |= bit(s.hasPiece(numbers[i], &t, piece)) << i
	}
	return passed
}

// mayHavePieceIn returns at least the numbers that have a piece at one of their last few places.
func mayHavePieceIn(numbers *packed.Values, greatest, piece uint64, size, places int) (likely uint64) {
	// mayHavePiece would pass most numbers of over 16 digits, so those are tried without their first three and then without their last.
	const sureLimit, cutDigits, cut = 1e16, 3, 1000
	if greatest > sureLimit && powersOfTen[size] < sureLimit/cut {
		var low, high packed.Values
		for i, x := range numbers {
			low[i], high[i] = x%sureLimit, x/cut
		}
		return mayHavePieceIn(&low, sureLimit, piece, size, min(places, cutDigits)) | mayHavePieceIn(&high, sureLimit, piece, size, places-cutDigits)
	}
	for dropped := range places {
		likely |= mayHavePiece(numbers, greatest, piece, size, dropped)
	}
	return likely
}

// mayHavePiece returns at least the numbers that, without their last few digits, end with a piece of this size.
//
// It does not divide. With m = 10^(size+dropped), the low 64 bits of x * ceil(2^64/m)
// are the fraction (x mod m) / m, too large by less than x. The piece is one range of that fraction.
func mayHavePiece(numbers *packed.Values, greatest, piece uint64, size, dropped int) uint64 {
	scale := math.MaxUint64/powersOfTen[size+dropped] + 1
	step := powersOfTen[dropped] * scale
	low := piece * step
	width, carry := bits.Add64(step, greatest, 0)
	width |= -carry
	return numbers.ScaledWithin(scale, low, width)
}

// hasPiece slides the piece, whose value is given, along a number from its last digit.
func (s *slot) hasPiece(x uint64, t *query.Term, piece uint64) bool {
	modulus := powersOfTen[len(t.Word)]
	for before := cmp.Or(s.digits, decimalDigits(x)) - len(t.Word); before >= 0; before-- {
		if (before == 0 || !t.Starts) && x%modulus == piece {
			return true
		}
		if t.Ends {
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

// idsWith compares a piece, whose bits are given, with 64 IDs at a time, at each offset in turn.
func (m *Matcher) idsWith(s *slot, t query.Term, run []uint64, block int) uint64 {
	ids := m.lane(limb{far, s.bit[far], 4 * s.farDigits()}, block)
	if s.width > 0 {
		m.ids = append(m.ids[:0], ids...)
		m.ids = append(m.ids, m.lane(limb{near, s.bit[near], s.width}, block)...)
		ids = m.ids
	}
	if t.Ends {
		ids = ids[len(ids)-8*len(run):]
	} else if t.Starts {
		ids = ids[:8*len(run)]
	}
	return ids.FindRun(run)
}

// runOf returns a word for each bit of some hexadecimal digits, as Lane.FindRun takes them.
func runOf(digits string) []uint64 {
	run := make([]uint64, 0, packed.DigitBits*len(digits))
	for i := range len(digits) {
		value := hexValue(digits[i : i+1])
		for b := range packed.DigitBits {
			run = append(run, -(value >> b & 1))
		}
	}
	return run
}
