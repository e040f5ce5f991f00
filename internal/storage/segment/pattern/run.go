package pattern

import (
	"slices"
	"unsafe"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
)

// This file takes a leaf's automaton over one slot: over one word of it, or over all that it could hold.

// runner is an automaton, and what has been worked out about it. It serves one segment after another.
type runner struct {
	*query.Automaton
	reached map[reachKey][]query.State
	// recent has some of reached, and is several times quicker.
	recent [128]struct {
		key     reachKey
		reached []query.State
	}
	lists     map[listKey]*wordList
	listBytes int
	// numbers has, for each state, the state after each string of one, two or three digits.
	numbers []*[10 + 100 + 1000]query.State
	// hexPairs has the same for each two digits of an ID, in either case.
	hexPairs     [2][]*[256]query.State
	hexPairBytes int
}

// bytes is about the memory of what has been worked out.
func (r *runner) bytes() int {
	const reachBytes, numbersBytes = 96, 2304
	bytes := r.listBytes + r.hexPairBytes + 32*len(r.recent)
	for _, reached := range r.reached {
		bytes += reachBytes + 2*cap(reached)
	}
	for _, numbers := range r.numbers {
		if numbers != nil {
			bytes += numbersBytes
		}
	}
	return bytes
}

// reachKey stands for all the words of an alphabet with shortest <= length <= longest, from one state.
// It has eight bytes and no padding, which makes a map of it several times quicker.
type reachKey struct {
	from              query.State
	kind              uint16
	shortest, longest uint16
}

var alphabets = [...]string{
	kindNumber:   "0123456789",
	kindWord:     "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ",
	kindLowerHex: "0123456789abcdef",
	kindUpperHex: "0123456789ABCDEF",
}

const (
	// maxSpread is the most states that are followed at once.
	maxSpread = 160
	// maxReachKeys and maxWordSteps bound what is remembered, to about a megabyte each.
	maxReachKeys = 2048
	maxWordSteps = 1 << 19
)

// reach returns at least every state that a word of the slot can lead to. If they are too many, one is Overflowed.
func (m *Matcher) reach(from query.State, s *slot) []query.State {
	if s.kind == kindWord && s.width == 0 {
		return []query.State{m.runner.Run(from, m.word(int(s.base)))}
	}
	key := keyOf(from, s)
	recent := &m.runner.recent[(uint(key.from)*29+uint(key.longest)*4+uint(key.kind)+uint(key.shortest)*37)%uint(len(m.runner.recent))]
	if recent.key == key {
		return recent.reached
	}
	reached, known := m.runner.reached[key]
	if !known {
		if len(m.runner.reached) >= maxReachKeys {
			clear(m.runner.reached)
		}
		reached = m.runner.explore(key)
		m.runner.reached[key] = reached
	}
	recent.key, recent.reached = key, reached
	return reached
}

// keyOf stands for all the words that a slot could hold.
func keyOf(from query.State, s *slot) reachKey {
	switch {
	case s.kind == kindWord:
		// A longer word reaches no state that a shorter one does not.
		return reachKey{from, uint16(kindWord), 1, maxSpread + 1}
	case s.digits == 0:
		return reachKey{from, uint16(s.kind), uint16(decimalDigits(s.base)), uint16(s.longest())}
	}
	return reachKey{from, uint16(s.kind), uint16(s.digits), uint16(s.digits)}
}

// explore searches breadth first, one character at a time.
func (r *runner) explore(key reachKey) (reached []query.State) {
	latest := []query.State{key.from}
	for length := uint16(1); length <= key.longest && len(latest) > 0; length++ {
		if length <= key.shortest {
			reached = nil
		}
		known := len(reached)
		for _, s := range latest {
			r.Meter.Spend(maxSpread)
			for _, c := range alphabets[key.kind] {
				if next := r.Step(s, c); !slices.Contains(reached, next) {
					reached = append(reached, next)
				}
			}
			if len(reached) > maxSpread {
				return []query.State{query.Overflowed}
			}
		}
		latest = reached[known:]
	}
	return reached
}

// overNumber returns the state after x, written with so many digits.
func (r *runner) overNumber(s query.State, x uint64, digits int) query.State {
	if digits > 3 {
		s = r.overNumber(s, x/1000, digits-3)
		if s < query.Initial {
			return s
		}
		x, digits = x%1000, 3
	}
	at := [4]uint64{0, 0, 10, 110}[digits&3] + x
	if int(s) < len(r.numbers) && r.numbers[s] != nil && r.numbers[s][at] != query.Untried {
		return r.numbers[s][at]
	}
	return r.learnNumber(s, x, digits, at)
}

func (r *runner) learnNumber(s query.State, x uint64, digits int, at uint64) query.State {
	r.numbers = append(r.numbers, make([]*[1110]query.State, r.Len()-len(r.numbers))...)
	if r.numbers[s] == nil {
		r.numbers[s] = new([1110]query.State)
	}
	var room [3]byte
	r.numbers[s][at] = r.Run(s, intern.String(appendNumber(room[:0], x, digits)))
	return r.numbers[s][at]
}

// overHex returns the state after so many digits of x, from the lowest.
func (r *runner) overHex(s query.State, x uint64, digits int, k kind) query.State {
	pairs := &r.hexPairs[k-kindLowerHex]
	for ; digits >= 2 && s >= query.Initial; digits, x = digits-2, x>>8 {
		if int(s) < len(*pairs) && (*pairs)[s] != nil && (*pairs)[s][byte(x)] != query.Untried {
			s = (*pairs)[s][byte(x)]
			continue
		}
		*pairs = append(*pairs, make([]*[256]query.State, r.Len()-len(*pairs))...)
		if (*pairs)[s] == nil {
			(*pairs)[s] = new([256]query.State)
			r.hexPairBytes += int(unsafe.Sizeof(*(*pairs)[s]))
		}
		var room [8]byte
		next := r.Run(s, intern.String(appendHex(room[:0], x, 2, k)))
		(*pairs)[s][byte(x)], s = next, next
	}
	if digits == 1 && s >= query.Initial {
		return r.Step(s, rune(alphabets[k][x&15]))
	}
	return s
}

// overWord returns the state after one of the segment's slot words.
func (m *Matcher) overWord(s query.State, word int) query.State {
	if int(s) < len(m.wordSteps) && m.wordSteps[s] != nil && m.wordSteps[s][word] != query.Untried {
		return m.wordSteps[s][word]
	}
	m.wordSteps = append(m.wordSteps, make([][]query.State, m.runner.Len()-len(m.wordSteps))...)
	run := func(word int) query.State {
		text := m.word(word)
		m.file.Meter.Spend(len(text))
		return m.runner.Run(s, text)
	}
	if m.wordSteps[s] == nil {
		if m.wordStepCount >= maxWordSteps {
			return run(word)
		}
		m.wordSteps[s] = make([]query.State, m.store.Words)
		m.wordStepCount += m.store.Words
	}
	// Words come in any order, so the neighbours are done while their block of text is at hand.
	const wordsAtOnce = 64
	first := word &^ (wordsAtOnce - 1)
	for i := first; i < min(first+wordsAtOnce, m.store.Words); i++ {
		m.wordSteps[s][i] = run(i)
	}
	return m.wordSteps[s][word]
}

// states has a state for each entry of a block.
type states [packed.LaneValues]query.State

// overSlot takes the state of each of a block's entries in the mask over its word. None of the states may be final.
func (m *Matcher) overSlot(s *slot, block int, mask uint64, at *states) {
	var values packed.Values
	switch s.kind {
	case kindNumber:
		m.unpack(s, block, &values)
		for i := range bitsOf(mask) {
			digits := s.digits
			if digits == 0 {
				digits = decimalDigits(values[i])
			}
			at[i] = m.runner.overNumber(at[i], values[i], digits)
		}
	case kindWord:
		m.unpack(s, block, &values)
		for i := range bitsOf(mask) {
			at[i] = m.overWord(at[i], int(values[i]))
		}
	default:
		m.file.Meter.Spend(packed.LaneValues * s.digits)
		s.limbs(func(l limb, _ int) {
			m.lane(l, block).Some(mask, 0, &values)
			for i := range bitsOf(mask) {
				at[i] = m.runner.overHex(at[i], values[i], l.width/packed.DigitBits, s.kind)
			}
		})
	}
}
