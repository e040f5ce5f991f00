package pattern

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
)

// This file matches an expression, or text that starts or ends inside a word, without spelling any value.
//
// The leaf's automaton first goes over the group's pattern, following at each
// slot every word that it could hold. That often settles the whole group. If not,
// it shows which slots can sway the result, and only those are read. For
// /5\d\d ms/ and "order _-_ took _ ms", that is the last.

// hop is a slot, and the text after it.
type hop struct {
	slot *slot
	// The automaton may come to the slot in any of the states before. The text then takes it from from[i] to to[i].
	before, from, to []query.State
	// These are by state. after gives the same as from and to. fixed gives the
	// state after the whole hop, or Untried if that depends on the slot's word.
	after, fixed []query.State
	// blind says that nothing depends on the word.
	blind bool
}

// walk is the hops that are left, and the state before them. If that is final, it holds for every entry.
type walk struct {
	start query.State
	hops  []hop
}

// planWalk returns the walk of the current group.
func (m *Matcher) planWalk() walk {
	w := m.followPattern()
	m.forks, m.predicates = m.forks[:0], m.predicates[:0]
	if w.start < query.Initial {
		return w
	}
	size := m.runner.Len()
	m.file.Meter.Spend(size * len(w.hops))
	m.hopTables = append(m.hopTables[:0], make([]query.State, 2*size*len(w.hops))...)
	var next *hop
	for k := len(w.hops) - 1; k >= 0; k-- {
		h := &w.hops[k]
		h.after, h.fixed = m.hopTables[2*k*size:][:size], m.hopTables[(2*k+1)*size:][:size]
		m.fillTables(h, next)
		next = h
	}
	return w.pastFixed()
}

// pastFixed skips the first hops, for as long as their words make no difference.
func (w walk) pastFixed() walk {
	for w.start >= query.Initial && w.hops[0].fixed[w.start] != query.Untried {
		w = walk{w.hops[0].fixed[w.start], w.hops[1:]}
	}
	return w
}

// slotsRead counts the hops whose words may make a difference.
func (w walk) slotsRead() (count int) {
	for i := range w.hops {
		count += int(bit(!w.hops[i].blind))
	}
	return count
}

// followPattern lists the states that each hop can see. All that the last one leads to are final.
func (m *Matcher) followPattern() walk {
	var text []byte
	rest, more := m.pattern, true
	overText := func(s query.State) query.State {
		m.file.Meter.Spend(1 + len(text))
		s = m.runner.Run(s, intern.String(text))
		if !more {
			return m.runner.End(s)
		}
		return s
	}
	text, rest, more = bytes.Cut(rest, []byte{slotMark})
	w := walk{overText(query.Initial), m.hops[:0]}
	// The lists of all the hops lie end to end.
	lists := append(m.hopLists[:0], w.start)
	for before, slot := lists, 0; len(before) > 0 && before[0] >= query.Initial; slot++ {
		h := hop{slot: &m.slots[slot], before: before}
		text, rest, more = bytes.Cut(rest, []byte{slotMark})
		if len(before) == 1 {
			// Far from any match, the words of a slot all come to the same once the text goes on.
			if s, ok := m.converge(m.reach(before[0], h.slot), &text); ok {
				s = overText(s)
				if s == query.Overflowed {
					return walk{start: s}
				}
				w.leadTo(before[0], s)
				before[0] = s
				continue
			}
		}
		first := len(lists)
		for _, s := range before {
			lists = append(lists, m.reach(s, h.slot)...)
		}
		lists, h.from = endSet(lists, first)
		for _, s := range h.from[:min(len(h.from), maxSpread)] {
			lists = append(lists, overText(s))
		}
		h.to = lists[first+len(h.from):]
		if len(h.from) > maxSpread || slices.Contains(h.to, query.Overflowed) {
			return walk{start: query.Overflowed}
		}
		w.hops = append(w.hops, h)
		first = len(lists)
		for _, s := range h.to {
			if s >= query.Initial {
				lists = append(lists, s)
			}
		}
		lists, before = endSet(lists, first)
	}
	m.hops, m.hopLists = w.hops, lists
	return w
}

// converge takes some states over the first byte of a text if need be, and returns the one that they all come to, if they do.
func (m *Matcher) converge(states []query.State, text *[]byte) (_ query.State, ok bool) {
	if len(states) == 1 {
		return states[0], true
	}
	if len(*text) == 0 {
		return 0, false
	}
	m.file.Meter.Spend(len(states))
	c := rune((*text)[0])
	next := m.runner.Step(states[0], c)
	for _, s := range states[1:] {
		if m.runner.Step(s, c) != next {
			return 0, false
		}
	}
	*text = (*text)[1:]
	return next, true
}

// leadTo makes the walk so far end in another state in place of one.
func (w *walk) leadTo(old, s query.State) {
	if len(w.hops) == 0 {
		w.start = s
		return
	}
	to := w.hops[len(w.hops)-1].to
	for i := range to {
		if to[i] == old {
			to[i] = s
		}
	}
}

// endSet sorts the states from first on, and removes their repeats.
func endSet(lists []query.State, first int) (all, set []query.State) {
	slices.Sort(lists[first:])
	set = slices.Compact(lists[first:])
	return lists[:first+len(set)], set
}

// fillTables fills a hop's tables. Where the hops that follow are sure to end one way, it ends so at once.
func (m *Matcher) fillTables(h, next *hop) {
	for i, s := range h.to {
		if s >= query.Initial && next.fixed[s] != query.Untried && next.fixed[s] < query.Initial {
			s = next.fixed[s]
		}
		h.after[h.from[i]] = s
	}
	h.blind = true
	for _, s := range h.before {
		reached := m.reach(s, h.slot)
		m.file.Meter.Spend(len(reached))
		first := h.after[reached[0]]
		if slices.ContainsFunc(reached, func(other query.State) bool { return h.after[other] != first }) {
			h.blind = false
		} else {
			h.fixed[s] = first
		}
	}
}

// follow returns those of a block's entries in the mask that match.
func (m *Matcher) follow(w walk, block int, mask uint64) (passed uint64) {
	if mask == 0 {
		return 0
	}
	var at states
	for i := range at {
		at[i] = w.start
	}
	for k := 0; mask != 0; k++ {
		m.file.Meter.Spend(packed.LaneValues)
		h := &w.hops[k]
		table := h.fixed
		if !h.blind {
			m.overSlot(h.slot, block, mask, &at)
			table = h.after
		}
		var accepted, going uint64
		for i := range bitsOf(mask) {
			at[i] = table[at[i]]
			accepted |= bit(at[i] == query.Accepted) << i
			going |= bit(at[i] >= query.Initial) << i
		}
		passed, mask = passed|accepted, going
	}
	return passed
}

// bitsOf yields the place of each bit that is set.
func bitsOf(mask uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := mask; rest != 0 && yield(bits.TrailingZeros64(rest)&63); {
			rest &= rest - 1
		}
	}
}

// bit compiles to no branch.
func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}
