package match

import (
	"encoding/binary"
	"regexp/syntax"
	"slices"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/block"
)

// state is a state of an automaton. The first few never change again.
type state uint16

const (
	untried state = iota // only in tables
	accepted
	rejected
	// overflowed means that the automaton grew too large to say.
	overflowed
	initial

	maxStates = 2048 // of 256 bytes each
	maxWide   = 1 << 14
)

// automaton is a deterministic automaton that finds an expression anywhere in
// a value. Its states are made as they are reached. Package regexp cannot serve
// here, as it cannot stop in the middle of a value and say where it stands.
type automaton struct {
	program *syntax.Prog
	meter   *query.Meter
	states  []threads
	numbers map[string]state
	ascii   [][utf8.RuneSelf]state
	wide    map[uint64]state
	// closures caches what reach returned.
	closures map[closureKey][]state

	// memo has entries of a Number cell, a state, and the state after that cell.
	memo  []uint64
	walks []*walk // the latest
	// hexPairs has, for each letter case, the state after each state and byte.
	hexPairs [2][]state

	live, lists []state
	hops        []hop
	seen        []bool
	stack, next []uint32
	key         []byte
}

// threads is what a state stands for.
type threads struct {
	// gaps has the distances between their instructions, as varints. An automaton
	// can have millions, and each paused match has its own.
	gaps []byte
	// previous stands in for the last character, as far as ^, $ and \b care.
	previous rune
	atEnd    state
}

// newAutomaton returns one that always overflows if it cannot compile expression.
func newAutomaton(expression string, meter *query.Meter) *automaton {
	a := &automaton{meter: meter, numbers: map[string]state{}, wide: map[uint64]state{}, closures: map[closureKey][]state{}}
	a.states, a.ascii = make([]threads, initial+1, 16), make([][utf8.RuneSelf]state, initial+1, 16)
	a.states[initial].previous = -1
	if tree, err := syntax.Parse(expression, syntax.Perl); err == nil {
		a.program, _ = syntax.Compile(tree.Simplify())
	}
	return a
}

// step returns the state after r. The end of the value is r == -1, after which
// the state is final.
func (a *automaton) step(s state, r rune) state {
	switch {
	case s < initial:
		return s
	case r < 0:
		if a.states[s].atEnd == untried {
			a.states[s].atEnd = a.advance(s, r)
		}
		return a.states[s].atEnd
	case r < utf8.RuneSelf:
		if a.ascii[s][r] == untried {
			next := a.advance(s, r)
			a.ascii[s][r] = next
		}
		return a.ascii[s][r]
	}
	next, ok := a.wide[uint64(s)<<32|uint64(r)]
	if !ok {
		if next = a.advance(s, r); len(a.wide) < maxWide {
			a.wide[uint64(s)<<32|uint64(r)] = next
		}
	}
	return next
}

// run returns the state after text.
func (a *automaton) run(s state, text string) state {
	for i := 0; i < len(text) && s >= initial; {
		for table := a.ascii; i < len(text) && text[i] < utf8.RuneSelf; i++ {
			next := table[s][text[i]]
			if next < initial {
				break
			}
			s = next
		}
		if i < len(text) {
			r, size := utf8.DecodeRuneInString(text[i:])
			s, i = a.step(s, r), i+size
		}
	}
	return s
}

func (a *automaton) advance(s state, r rune) state {
	if a.program == nil {
		return overflowed
	}
	a.meter.Spend(len(a.program.Inst))
	context := syntax.EmptyOpContext(a.states[s].previous, r)
	a.seen = append(a.seen[:0], make([]bool, len(a.program.Inst))...)
	a.stack, a.next = append(a.stack[:0], uint32(a.program.Start)), a.next[:0]
	for gaps, pc := a.states[s].gaps, uint32(0); len(gaps) > 0; {
		gap, size := binary.Uvarint(gaps)
		gaps, pc = gaps[size:], pc+uint32(gap)
		a.stack = append(a.stack, pc)
	}
	for len(a.stack) > 0 {
		pc := a.stack[len(a.stack)-1]
		if a.stack = a.stack[:len(a.stack)-1]; a.seen[pc] {
			continue
		}
		a.seen[pc] = true
		switch inst := &a.program.Inst[pc]; inst.Op {
		case syntax.InstMatch:
			return accepted
		case syntax.InstAlt, syntax.InstAltMatch:
			a.stack = append(a.stack, inst.Out, inst.Arg)
		case syntax.InstCapture, syntax.InstNop:
			a.stack = append(a.stack, inst.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(inst.Arg)&^context == 0 {
				a.stack = append(a.stack, inst.Out)
			}
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			if r >= 0 && inst.MatchRune(r) {
				a.next = append(a.next, inst.Out)
			}
		}
	}
	if r < 0 {
		return rejected
	}
	return a.stateOf(a.next, r)
}

func (a *automaton) stateOf(pcs []uint32, previous rune) state {
	if syntax.IsWordChar(previous) {
		previous = 'a'
	} else if previous != '\n' {
		previous = ' '
	}
	slices.Sort(pcs)
	a.key = append(a.key[:0], byte(previous))
	last := uint32(0)
	for _, pc := range slices.Compact(pcs) {
		a.key, last = binary.AppendUvarint(a.key, uint64(pc-last)), pc
	}
	if s, ok := a.numbers[string(a.key)]; ok {
		return s
	}
	if len(a.states) == maxStates {
		return overflowed
	}
	s, key := state(len(a.states)), slices.Clone(a.key)
	a.states, a.ascii = append(a.states, threads{gaps: key[1:], previous: previous}), append(a.ascii, [utf8.RuneSelf]state{})
	a.numbers[block.AsString(key)] = s
	return s
}
