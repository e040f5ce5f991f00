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
		text := p.Literal(literal)
		a.meter.Spend(maxSpread + len(text))
		if s = a.run(s, text); literal == p.Slots() {
			return a.step(s, -1)
		}
		return s
	}
	states := append(a.live[:0], overText(initial, 0))
	if states[0] < initial {
		return nil, states[0]
	}
	w, lists := walk{hops: a.hops[:0]}, a.lists[:0]
	defer func() { a.live, a.hops, a.lists = states, w.hops, lists }()
	needed := 0 // hops up to the last in which some value is accepted
	for slot := range p.Slots() {
		if len(states) == 1 && needed == 0 {
			w.start, w.hops = states[0], w.hops[:0]
		}
		_, kind := p.Slot(slot)
		start := len(lists)
		for _, s := range states {
			lists = append(lists, a.reach(s, kind)...)
		}
		slices.Sort(lists[start:])
		from := slices.Compact(lists[start:])
		lists, states = lists[:start+len(from)], states[:0]
		for _, s := range from {
			next := overText(s, slot+1)
			if lists = append(lists, next); next == accepted {
				needed = len(w.hops) + 1
			} else if next == overflowed || len(from) > maxSpread {
				return nil, overflowed
			} else if !slices.Contains(states, next) {
				states = append(states, next)
			}
		}
		if w.hops = append(w.hops, hop{1 + slot, kind, from, lists[start+len(from):]}); len(states) == 0 {
			return nil, accepted
		}
	}
	if needed == 0 {
		return nil, rejected
	}
	a.prune(w.hops[:needed])
	return a.keep(walk{w.start, w.hops[:needed]}), untried
}

// prune rejects at once each state from which no later hop can accept.
func (a *automaton) prune(hops []hop) {
	for n := len(hops) - 1; n >= 0; n-- {
		for i, s := range hops[n].to {
			a.meter.Spend(maxSpread)
			if s >= initial && (n == len(hops)-1 || !slices.ContainsFunc(a.reach(s, hops[n+1].kind), func(s state) bool { return hops[n+1].after(s) != rejected })) {
				hops[n].to[i] = rejected
			}
		}
	}
}

// after returns the state after the hop's text.
func (h *hop) after(s state) state {
	if at := slices.Index(h.from, s); at >= 0 {
		return h.to[at]
	}
	return overflowed // only a malformed cell can do this
}

// take returns the state after a cell and the hop's text.
func (h *hop) take(a *automaton, s state, cell uint64) state {
	return h.after(a.overCell(s, h.kind, cell))
}

// keep returns a lasting copy of w. Most patterns share theirs with many others.
func (a *automaton) keep(w walk) *walk {
	for _, old := range a.walks[max(0, len(a.walks)-recentRules):] {
		if old.start == w.start && slices.EqualFunc(old.hops, w.hops, func(x, y hop) bool {
			return x.column == y.column && x.kind == y.kind && slices.Equal(x.from, y.from) && slices.Equal(x.to, y.to)
		}) {
			return old
		}
	}
	kept := &walk{w.start, slices.Clone(w.hops)}
	for i := range kept.hops {
		h := &kept.hops[i]
		h.from, h.to = slices.Clone(h.from), slices.Clone(h.to)
	}
	a.walks = append(a.walks[max(0, len(a.walks)-recentRules):], kept)
	return kept
}

// overCell returns the state after a cell. Numbers repeat, so it remembers them.
func (a *automaton) overCell(s state, kind pattern.Kind, cell uint64) state {
	const memoBits = 13
	if kind >= pattern.LowerHex && kind.HexLen()%2 == 0 {
		return a.overHex(s, kind, cell)
	}
	var buf [32]byte
	if kind != pattern.Number || cell >= 1<<32 {
		return a.run(s, block.AsString(kind.Append(buf[:0], cell)))
	}
	if a.memo == nil {
		a.memo = make([]uint64, 1<<memoBits)
	}
	key := cell<<16 | uint64(s)
	entry := &a.memo[(cell+uint64(s)*2311)&(1<<memoBits-1)]
	if *entry>>16 != key {
		*entry = key<<16 | uint64(a.run(s, block.AsString(kind.Append(buf[:0], cell))))
	}
	return state(*entry)
}

// overHex is overCell for an even number of hexadecimal digits, two at a time.
func (a *automaton) overHex(s state, kind pattern.Kind, cell uint64) state {
	table := &a.hexPairs[kind>>5&1]
	for shift := 4*kind.HexLen() - 8; shift >= 0 && s >= initial; shift -= 8 {
		at := int(s)<<8 | int(byte(cell>>(shift&63)))
		if at >= len(*table) {
			*table = append(*table, make([]state, (at|0xff)+1-len(*table))...)
		}
		if (*table)[at] == untried {
			var buf [16]byte
			(*table)[at] = a.run(s, block.AsString((kind&^15+1).Append(buf[:0], uint64(byte(at)))))
		}
		s = (*table)[at]
	}
	return s
}

// run returns accepted if line i's value has a match.
func (w *walk) run(a *automaton, cells *block.Cells, i int) state {
	a.meter.Spend(len(w.hops))
	s := w.start
	for n := range w.hops {
		h := &w.hops[n]
		if s = h.take(a, s, cells.Get(h.column, i)); s < initial {
			break
		}
	}
	return s
}
