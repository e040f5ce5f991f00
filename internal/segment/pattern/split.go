package pattern

import (
	"math/bits"
	"strings"
)

// The classes of ASCII letters and digits. Other bytes have class 0.
const (
	digit = 1 << iota
	lowerHexLetter
	upperHexLetter
	otherLetter
	notWord // only from classOf
)

var classes = func() (t [256]uint8) {
	for c := range byte(26) {
		t['a'+c], t['A'+c] = otherLetter, otherLetter
	}
	for c := range byte(6) {
		t['a'+c], t['A'+c] = lowerHexLetter, upperHexLetter
	}
	for c := range byte(10) {
		t['0'+c] = digit
	}
	return t
}()

func classOf(s string) (class uint8) {
	for i := range len(s) {
		if classes[s[i]] == 0 {
			return notWord
		}
		class |= classes[s[i]]
	}
	return class
}

// HasDigit reports whether s has an ASCII digit.
func HasDigit(s string) bool {
	for i := range len(s) {
		if classes[s[i]] == digit {
			return true
		}
	}
	return false
}

// AllDigits reports whether s is one or more ASCII digits.
func AllDigits(s string) bool { return classOf(s) == digit }

// MayHoldSlot reports whether text has a digit, or 4 hexadecimal letters in a row.
// Without either, no value has a slot within a match of it between word boundaries.
func MayHoldSlot(text string) bool {
	run := 0
	for i := range len(text) {
		class := classes[text[i]]
		if run++; class&(lowerHexLetter|upperHexLetter) == 0 {
			run = 0
		}
		if class == digit || run == 4 {
			return true
		}
	}
	return false
}

// NextRun returns the bounds of the first run of ASCII letters and digits in
// s[from:], or len(s) twice.
func NextRun(s string, from int) (start, end int) {
	for start = from; start < len(s) && classes[s[start]] == 0; {
		start++
	}
	for end = start; end < len(s) && classes[s[end]] != 0; {
		end++
	}
	return start, end
}

// FirstCells returns the cells with which a Regular pattern could begin to keep
// run, a run of letters and digits that has a digit: as a Number, and otherwise.
// A zero number or word, or a false hexOK, means that it could not be kept so.
func FirstCells(run string) (number, word, hex uint64, hexOK bool) {
	number, _ = Number.Take(run[strings.IndexAny(run, "0123456789"):])
	if !AllDigits(run) {
		word, _ = Word.Take(run)
	}
	hex, n := (LowerHex + Kind(min(len(run), hexDigits)-1)).Take(run)
	return number, word, hex, n > 0
}

const (
	escape = 0x1b
	// A slot's offset has one byte. Far into a value, numbers mostly belong to
	// stack traces and dumps, which compress better as text.
	maxOffset = 255
	minHexID  = 8
	maxID     = 64
	maxUnit   = 3 // letters after a number, as in 30ms or 4MiB
	uuidLen   = 36
)

// Splitter splits values. The zero value is ready to use.
type Splitter struct {
	buf    []byte // room for the longest header, then the text
	end    int    // of the text in buf
	copied int    // how much of the value is accounted for
	n      int    // slots so far
	slots  [MaxSlots][2]byte
	cells  [MaxSlots]uint64
}

const headerRoom = 1 + 2*MaxSlots

// AppendLiteral appends the pattern that is all of value, with no slots.
func AppendLiteral(dst []byte, value string) []byte { return append(append(dst, 0), value...) }

// Split returns value's Pattern and cells, which are valid until the next call.
func (s *Splitter) Split(value string) (pattern []byte, cells []uint64) {
	if len(s.buf) < headerRoom+len(value) {
		s.buf = make([]byte, headerRoom+2*len(value))
	}
	s.end, s.copied, s.n = headerRoom, 0, 0
	for floor := s.splitHexID(value); ; {
		at := nextDigitOrEscape(value, floor)
		if at == len(value) || s.end-headerRoom+at-s.copied > maxOffset-maxID || s.n > MaxSlots-maxID/wordBytes {
			break
		}
		if value[at] == escape {
			floor = skipEscape(value, at)
		} else {
			floor = s.splitRun(value, floor, at)
		}
	}
	s.end += copy(s.buf[s.end:], value[s.copied:])
	pattern = s.buf[headerRoom-1-2*s.n : s.end]
	pattern[0] = byte(s.n)
	for i, slot := range s.slots[:s.n] {
		*(*[2]byte)(pattern[1+2*i:]) = slot
	}
	return pattern, s.cells[:s.n]
}

// splitHexID is a short cut for a value that is just a trace or span ID. It
// returns how much of value it took.
func (s *Splitter) splitHexID(value string) int {
	if len(value) != hexDigits && len(value) != 2*hexDigits {
		return 0
	}
	var cells [2]uint64
	var letters uint64
	for at := 0; at < len(value); at += 8 {
		text := bits.ReverseBytes64(load64(value[at:]))
		nibbles := parseHex8(text)
		if spellHex(nibbles, 'a'-'9'-1) != text {
			return 0
		}
		cells[at/hexDigits], letters = cells[at/hexDigits]<<32|nibbles, letters|text
	}
	if letters&(0x40*lowBits) == 0 {
		return 0
	}
	for at := 0; at < len(value); at += hexDigits {
		s.add(value, LowerHex+hexDigits-1, cells[at/hexDigits], at, at+hexDigits)
	}
	return len(value)
}

func nextDigitOrEscape(s string, at int) int {
	const highBits = 0x80 * lowBits
	for ; at+8 <= len(s); at += 8 {
		v := load64(s[at:])
		digits, escapes := v^'0'*lowBits, v^escape*lowBits
		// A borrow can flag a wrong byte, but only above a right one.
		if found := ((digits-10*lowBits)&^digits | (escapes-lowBits)&^escapes) & highBits; found != 0 {
			return at + bits.TrailingZeros64(found)/8
		}
	}
	for at < len(s) && s[at]-'0' > 9 && s[at] != escape {
		at++
	}
	return at
}

// skipEscape passes an escape, and also an unfinished one, which a different
// cell could finish.
func skipEscape(s string, at int) int {
	if at++; at == len(s) || s[at] != '[' {
		return at
	}
	for at++; at < len(s) && '0' <= s[at] && s[at] <= '?'; {
		at++
	}
	if at < len(s) && '@' <= s[at] && s[at] <= '~' {
		at++
	}
	return at
}

// splitRun makes slots of the run of letters and digits whose first digit is at
// first, and returns its end. The run starts at floor or later.
func (s *Splitter) splitRun(v string, floor, first int) (end int) {
	start, class := first, uint8(digit)
	for ; start > floor && classes[v[start-1]] != 0; start-- {
		class |= classes[v[start-1]]
	}
	var number uint64
	afterDigits := first
	for ; afterDigits < len(v) && v[afterDigits]-'0' <= 9; afterDigits++ {
		number = number*10 + uint64(v[afterDigits]-'0') + 1
	}
	if start == first && afterDigits-first < 8 && (afterDigits == len(v) || classes[v[afterDigits]] == 0) {
		s.add(v, Number, number, first, afterDigits) // by far the most common case
		return afterDigits
	}
	var rest uint8
	for end = afterDigits; end < len(v) && classes[v[end]] != 0; end++ {
		rest |= classes[v[end]]
	}
	class |= rest
	if end-start == 8 {
		if kind, ok := uuidAt(v[start:]); ok {
			for _, n := range [...]int{8, 4, 4, 4, 12} {
				s.addHex(v, kind, start, start+n)
				start += n + 1
			}
			return s.copied
		}
	}
	kind, hex := hexKind(class)
	switch fits := afterDigits-first <= MaxDigits; {
	case end-start > maxID:
	case class == digit && fits:
		s.add(v, Number, number, first, afterDigits)
	case hex && end-start >= minHexID:
		s.addHex(v, kind, start, end)
	case fits && (afterDigits == end || start == first && rest&digit == 0 && end-afterDigits <= maxUnit):
		s.add(v, Number, number, first, afterDigits)
	case !strings.HasPrefix(v[end:], "\u212a") && !strings.HasPrefix(v[end:], "\u017f"): // these fold to k and s
		for start < end {
			cell, n := Word.Take(v[start:end])
			s.add(v, Word, cell, start, start+n)
			start += n
		}
	}
	return end
}

func hexKind(class uint8) (kind Kind, ok bool) {
	if class&^(digit|lowerHexLetter) == 0 {
		return LowerHex, true
	}
	return UpperHex, class&^(digit|upperHexLetter) == 0
}

// uuidAt recognises a UUID as a whole. Piece by piece, chance would make some
// pieces numbers and others words, and one statement hundreds of patterns.
func uuidAt(s string) (kind Kind, ok bool) {
	if len(s) < uuidLen || s[8] != '-' || s[13] != '-' || s[18] != '-' || s[23] != '-' || len(s) > uuidLen && classes[s[uuidLen]] != 0 {
		return 0, false
	}
	return hexKind(classOf(s[:8]) | classOf(s[9:13]) | classOf(s[14:18]) | classOf(s[19:23]) | classOf(s[24:uuidLen]))
}

func (s *Splitter) addHex(v string, kind Kind, start, end int) {
	for ; start < end; start += hexDigits {
		n := min(hexDigits, end-start)
		s.add(v, kind+Kind(n-1), parseHex(v[start:start+n]), start, start+n)
	}
}

// add makes a slot of v[start:end].
func (s *Splitter) add(v string, kind Kind, cell uint64, start, end int) {
	at := s.end
	if start-s.copied == 1 {
		s.buf[at] = v[s.copied]
		at++
	} else if start > s.copied {
		at += copy(s.buf[at:], v[s.copied:start])
	}
	s.buf[at], s.slots[s.n], s.cells[s.n] = Filler, [2]byte{byte(at - headerRoom), byte(kind)}, cell
	s.end, s.copied, s.n = at+1, end, s.n+1
}
