package pattern

import (
	"slices"
	"unsafe"

	"github.com/shardlight/shardlight/internal/model/query"
)

// A search meets the same patterns in one segment after another, so the runner remembers their walks.

// maxWalkBytes bounds the walks that a runner remembers.
const maxWalkBytes = 1 << 19

// walkOf is planWalk, but remembers the result.
func (m *Matcher) walkOf() walk {
	r := m.runner
	r.walkKey = m.appendWalkKey(r.walkKey[:0])
	if w, known := r.walks[string(r.walkKey)]; known {
		m.hops = append(m.hops[:0], w.hops...)
		for i := range m.hops {
			m.hops[i].slot = &m.slots[m.hops[i].place]
		}
		return walk{w.start, m.hops}
	}
	w := m.planWalk()
	if w.start != query.Overflowed && r.walkBytes < maxWalkBytes {
		kept, bytes := w.detached()
		r.walks[string(r.walkKey)] = kept
		r.walkBytes += len(r.walkKey) + bytes
	}
	return w
}

// appendWalkKey appends all that the current group's walk depends on: its pattern, and what reach asks of each slot.
func (m *Matcher) appendWalkKey(key []byte) []byte {
	key = append(append(key, m.pattern...), endMark)
	for i := range m.slots {
		s := &m.slots[i]
		k := keyOf(0, s)
		key = append(key, byte(k.kind), byte(k.shortest), byte(k.longest))
		if s.kind == kindWord && s.width == 0 {
			key = append(key, m.word(int(s.base))...)
		}
		key = append(key, endMark)
	}
	return key
}

// detached returns a copy that has no slots and shares no memory with a Matcher, and its size.
func (w walk) detached() (_ walk, bytes int) {
	if w.start < query.Initial {
		return walk{start: w.start}, 0
	}
	hops := make([]hop, len(w.hops))
	for i, h := range w.hops {
		tables := slices.Concat(h.after, h.fixed)
		hops[i] = hop{place: h.place, blind: h.blind, after: tables[:len(h.after)], fixed: tables[len(h.after):]}
		bytes += int(unsafe.Sizeof(h)) + 2*len(tables)
	}
	return walk{w.start, hops}, bytes
}
