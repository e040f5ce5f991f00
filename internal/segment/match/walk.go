package match

import (
	"slices"

	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// alphabets are the characters that the kinds of slot can hold.
var alphabets = [...]string{
	"0123456789",
	"0123456789abcdef",
	"0123456789ABCDEF",
	wordAlphabet: "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ",
}

const wordAlphabet = 3

type closureKey struct {
	from     state
	alphabet uint8
}

// reach returns every state that a cell of any length could lead to.
func (a *automaton) reach(from state, kind pattern.Kind) []state {
	key := closureKey{from, uint8(kind >> 4)}
	if kind == pattern.Word {
		key.alphabet = wordAlphabet
	}
	reached, ok := a.closures[key]
	if ok {
		return reached
	}
	for i, s := 0, from; ; i++ {
		for _, c := range alphabets[key.alphabet] {
			if next := a.step(s, c); !slices.Contains(reached, next) {
				reached = append(reached, next)
			}
		}
		if len(reached) > maxSpread {
			reached = []state{overflowed}
			break
		}
		if i == len(reached) {
			break
		}
		s = reached[i]
	}
	a.closures[key] = reached
	return reached
}

// maxSpread is the most states that planning follows at once.
const maxSpread = 96

// walk runs an automaton over just those cells of a pattern that can sway it.
// For /5\d\d ms/ and "order 0-0 took 0 ms", that is the last cell.
type walk struct {
	start state
	hops  []hop
}

// hop is a slot, and the text after it.
type hop struct {
	column int
	kind   pattern.Kind
	// The text takes the state from[i] to to[i].
	from, to []state
}

// plan follows every value of a pattern at once. It returns a walk, or else
// the final state that they all reach.
func (a *automaton) plan(p pattern.Pattern) (*walk, state) {
	overText := func(s state, literal int) state {
		if s = a.run(s, p.Literal(literal)); literal == p.Slots() {
			return a.step(s, -1)
		}
		return s
	}
	states := []state{overText(initial, 0)}
	if states[0] < initial {
		return nil, states[0]
	}
	var w walk
	needed := 0 // hops up to the last in which some value is accepted
	for slot := range p.Slots() {
		if len(states) == 1 && needed == 0 {
			w = walk{states[0], w.hops[:0]}
		}
		_, kind := p.Slot(slot)
		h := hop{column: 1 + slot, kind: kind}
		for _, s := range states {
			h.from = append(h.from, a.reach(s, kind)...)
		}
		slices.Sort(h.from)
		h.from, states = slices.Compact(h.from), states[:0]
		for _, s := range h.from {
			next := overText(s, slot+1)
			if h.to = append(h.to, next); next == accepted {
				needed = len(w.hops) + 1
			} else if next == overflowed || len(h.from) > maxSpread {
				return nil, overflowed
			} else if !slices.Contains(states, next) {
				states = append(states, next)
			}
		}
		if w.hops = append(w.hops, h); len(states) == 0 {
			return nil, accepted
		}
	}
	if needed == 0 {
		return nil, rejected
	}
	return &walk{w.start, w.hops[:needed]}, untried
}

// run returns accepted if line i's value has a match.
func (w *walk) run(a *automaton, cells *block.Cells, i int) state {
	var buf [32]byte
	s := w.start
	for n := range w.hops {
		h := &w.hops[n]
		at := slices.Index(h.from, a.run(s, asString(h.kind.Append(buf[:0], cells.Get(h.column, i)))))
		if at < 0 { // only a malformed cell can do this
			return overflowed
		}
		if s = h.to[at]; s < initial {
			break
		}
	}
	return s
}
