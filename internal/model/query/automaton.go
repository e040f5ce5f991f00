package query

import (
	"encoding/binary"
	"regexp"
	"regexp/syntax"
	"slices"
	"sync/atomic"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/base/find"
)

// State is a state of an Automaton. Those below Initial are final: no text changes them.
type State uint16

const (
	// Untried is no state. It marks the gaps in tables of states.
	Untried State = iota
	Accepted
	Rejected
	// Overflowed means that the automaton grew too large to say. The value must be tested another way.
	Overflowed
	// Initial is the state before a value's first character.
	Initial
)

// A state takes 256 bytes. Tying their number to the program's size, which is
// limited for a whole query, keeps a query's automata to about 10 MB in all.
const (
	maxStates            = 2048
	statesPerInstruction = 12
)

// Automaton is a deterministic automaton that finds an expression anywhere in a
// value. Its states are made as they are reached. It takes one look-up for a
// byte, and unlike package regexp it can stop in the middle of a value and say
// where it stands. It is for one goroutine at a time.
type Automaton struct {
	// Meter, which may be nil, is told of the work on new states.
	Meter *Meter

	program *syntax.Prog
	// prefix starts every match. anchored says that a match starts only where the value does.
	prefix   string
	probe    find.Probe // of the prefix
	anchored bool
	limit    int // of states
	// looksBack says that the program has a ^, $ or \b.
	looksBack bool

	// The states from Initial to lastIdle wait for a match to start.
	lastIdle State
	// classes is nil until it is needed. skipGain is how many steps its skips have saved of late.
	classes  *find.Classes
	skipGain int

	states  []threads
	numbers map[string]State
	ascii   [][utf8.RuneSelf]State
	// wide has the steps beyond ASCII, by the number of the character's range. bounds has where each range ends. wideSteps is the size of wide.
	wide      [][]State
	bounds    []rune
	wideSteps int

	// keyBytes is the size of the keys of numbers. charged is the automaton's part of keptBytes.
	keyBytes int
	charged  *atomic.Int64

	// The rest is memory for advance.
	seen        []bool
	stack, next []uint32
	readers     []*syntax.Inst
	key         []byte
}

// threads is what a state stands for: the instructions that matches in progress have reached.
type threads struct {
	// gaps has the distances between the instructions, as varints.
	gaps []byte
	// previous stands in for the last character, as far as ^, $ and \b care.
	previous rune
	atEnd    State
}

// maxAutomatonText is the longest text that is worth an automaton. A longer one leaves few values to test.
const maxAutomatonText = 128

// NewAutomaton returns an automaton that accepts just the Plain values that the
// leaf matches, or nil if the leaf has none.
func (n *Node) NewAutomaton() *Automaton {
	if n.Op == Regexp {
		return newAutomaton(n.expression.program())
	}
	if n.Folded == "" || !n.ascii || n.Kind != Untyped || len(n.Folded) > maxAutomatonText {
		return nil
	}
	expr := regexp.QuoteMeta(n.Folded)
	if n.Starts && asciiWord[n.Folded[0]] {
		expr = `(?:^|[^0-9a-z])` + expr
	}
	if n.Ends && asciiWord[n.Folded[len(n.Folded)-1]] {
		expr += `(?:$|[^0-9a-z])`
	}
	tree, err := syntax.Parse(expr, syntax.Perl|syntax.FoldCase)
	if err != nil {
		panic(err)
	}
	return newAutomaton(compile(tree))
}

func compile(tree *syntax.Regexp) *syntax.Prog {
	program, err := syntax.Compile(tree.Simplify())
	if err != nil {
		panic(err) // Whatever parses also compiles.
	}
	return program
}

func newAutomaton(program *syntax.Prog) *Automaton {
	a := &Automaton{program: program, numbers: map[string]State{}}
	a.prefix, _ = program.Prefix()
	if a.prefix != "" {
		a.probe = find.NewProbe(a.prefix)
	}
	a.anchored = program.StartCond()&syntax.EmptyBeginText != 0
	a.looksBack = slices.ContainsFunc(program.Inst, func(inst syntax.Inst) bool { return inst.Op == syntax.InstEmptyWidth })
	a.limit = min(maxStates, statesPerInstruction*len(program.Inst))
	a.states, a.ascii = make([]threads, Initial+1, 16), make([][utf8.RuneSelf]State, Initial+1, 16)
	a.states[Initial].previous = -1
	a.lastIdle, a.skipGain = Initial-1, -firstSkipDebt
	if !a.anchored {
		a.lastIdle = slices.Max(a.Anywhere())
	}
	return a
}

// Len returns a number above every state so far.
func (a *Automaton) Len() int { return len(a.states) }

// Anywhere returns the states in which no match is under way, after each kind of character and after none.
// Text that is accepted from all of them is accepted wherever it stands in a value.
func (a *Automaton) Anywhere() []State {
	if a.prefix != "" {
		return []State{Initial}
	}
	return []State{Initial, a.stateOf(nil, 'a'), a.stateOf(nil, ' '), a.stateOf(nil, '\n')}
}

// Step returns the state after one character.
func (a *Automaton) Step(s State, r rune) State {
	if s < Initial {
		return s
	}
	if r < utf8.RuneSelf {
		if a.ascii[s][r] == Untried {
			next := a.advance(s, r)
			a.ascii[s][r] = next
		}
		return a.ascii[s][r]
	}
	return a.stepWide(s, r)
}

// End returns the final state of a value that ends in this state.
func (a *Automaton) End(s State) State {
	if s < Initial {
		return s
	}
	if a.states[s].atEnd == Untried {
		a.states[s].atEnd = a.advance(s, -1)
	}
	return a.states[s].atEnd
}

// Run returns the state after some text.
func (a *Automaton) Run(s State, text string) State {
	if len(text) >= trialBytes {
		return a.runSkipping(s, text)
	}
	for text != "" && s >= Initial {
		var taken int
		s, taken = a.runUntil(Initial-1, s, text)
		text = text[taken:]
	}
	return s
}

// match returns the final state of a whole value.
func (a *Automaton) match(v string) State {
	if len(a.prefix) < minProbedPrefix {
		return a.End(a.Run(Initial, v))
	}
	s := Initial
	for v != "" && s >= Initial {
		if s == Initial {
			at := a.probe.Next(asBytes(v))
			if at < 0 {
				return Rejected
			}
			v = v[at:]
		}
		var taken int
		s, taken = a.runUntil(Initial, s, v)
		v = v[taken:]
		a.Meter.Spend(taken)
	}
	return a.End(s)
}

// runUntil takes at least one character, and no more than a pause's worth.
// It stops, at the latest, in the first state that is not above last.
func (a *Automaton) runUntil(last, s State, text string) (_ State, taken int) {
	table := a.ascii
	taken = min(len(text), pauseEvery)
	for i := range taken {
		if c := text[i]; c < utf8.RuneSelf && table[s][c] > last {
			s = table[s][c]
			continue
		}
		r, size := utf8.DecodeRuneInString(text[i:])
		return a.Step(s, r), i + size
	}
	return s, taken
}

// advance works out the state after a character, or after the end of the value if r is -1.
func (a *Automaton) advance(s State, r rune) State {
	a.stack, a.next = append(a.stack[:0], uint32(a.program.Start)), a.next[:0]
	for gaps, pc := a.states[s].gaps, uint32(0); len(gaps) > 0; {
		gap, size := binary.Uvarint(gaps)
		gaps, pc = gaps[size:], pc+uint32(gap)
		a.stack = append(a.stack, pc)
	}
	if a.findReaders(syntax.EmptyOpContext(a.states[s].previous, r)) {
		return Accepted
	}
	for _, inst := range a.readers {
		if r >= 0 && inst.MatchRune(r) {
			a.next = append(a.next, inst.Out)
		}
	}
	switch {
	case r < 0 || len(a.next) == 0 && a.anchored:
		return Rejected
	case len(a.next) == 0 && a.prefix != "":
		// A match starts with a literal, which does not care what came before.
		return Initial
	}
	return a.stateOf(a.next, r)
}

// findReaders follows the instructions on the stack, and sets readers to those that take the next character, unless a match ends here.
func (a *Automaton) findReaders(context syntax.EmptyOp) (matches bool) {
	a.Meter.Spend(len(a.program.Inst))
	a.seen, a.readers = append(a.seen[:0], make([]bool, len(a.program.Inst))...), a.readers[:0]
	for len(a.stack) > 0 {
		pc := a.stack[len(a.stack)-1]
		a.stack = a.stack[:len(a.stack)-1]
		if a.seen[pc] {
			continue
		}
		a.seen[pc] = true
		switch inst := &a.program.Inst[pc]; inst.Op {
		case syntax.InstMatch:
			return true
		case syntax.InstAlt, syntax.InstAltMatch:
			a.stack = append(a.stack, inst.Out, inst.Arg)
		case syntax.InstCapture, syntax.InstNop:
			a.stack = append(a.stack, inst.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(inst.Arg)&^context == 0 {
				a.stack = append(a.stack, inst.Out)
			}
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			a.readers = append(a.readers, inst)
		}
	}
	return false
}

func (a *Automaton) stateOf(instructions []uint32, previous rune) State {
	switch {
	case len(instructions) > 0 && !a.looksBack: // Only the idle states are then told apart.
		previous = ' '
	case syntax.IsWordChar(previous):
		previous = 'a'
	case previous != '\n':
		previous = ' '
	}
	slices.Sort(instructions)
	a.key = append(a.key[:0], byte(previous))
	last := uint32(0)
	for _, pc := range slices.Compact(instructions) {
		a.key, last = binary.AppendUvarint(a.key, uint64(pc-last)), pc
	}
	if s, known := a.numbers[string(a.key)]; known {
		return s
	}
	if len(a.states) >= a.limit {
		return Overflowed
	}
	s, key := State(len(a.states)), slices.Clone(a.key)
	a.states = append(a.states, threads{gaps: key[1:], previous: previous})
	a.ascii = append(a.ascii, [utf8.RuneSelf]State{})
	a.numbers[asString(key)] = s
	a.keyBytes += len(key)
	return s
}
