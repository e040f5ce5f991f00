package pattern

import (
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// follow takes an entry at a time. But entries that come to a hop in one state can be divided 64 at a time, by predicates
// that are worked out beforehand. For /took 5\d\d ms/, the numbers from 500 to 599 are accepted and the rest rejected.

// fork divides the entries that come to a hop in one state. Those that pass none of its predicates go to rest.
type fork struct {
	// Entries that fail the filter, if there is one, are rejected first.
	filter *predicate
	// byEntry says that the others must be followed one by one.
	byEntry    bool
	predicates []predicate
	rest       query.State
}

const (
	// A fork has up to maxBranches ways on.
	maxBranches = 4
	// A group of under minForkedEntries is not worth working out forks for, unless the slot has minForkedDigits of IDs in all.
	minForkedEntries, minForkedDigits = 2 * packed.LaneValues, 256
)

// followRun keeps in the masks of a run of blocks the entries that match.
func (m *Matcher) followRun(w walk, first int, masks rowset.Set) {
	w = w.pastFixed()
	if w.start == query.Rejected {
		clear(masks)
	}
	if w.start < query.Initial || masks.Empty() {
		return
	}
	f := m.forkOf(&w.hops[0], w.start)
	if f.filter != nil {
		m.keepPassing(f.filter, first, masks)
	}
	if f.byEntry {
		// Looking for a piece in one slot of a block takes as long as following this many entries over one slot.
		const entriesPerLook = 8
		m.keepWithPieces(first, masks, w.slotsRead()*masks.Count()/(entriesPerLook*len(masks)))
		for i, mask := range masks {
			masks[i] = m.follow(w, first+i, mask)
		}
		return
	}
	if len(f.predicates) == 1 && f.rest == query.Rejected { // Most forks are so, and need no further masks.
		m.keepPassing(&f.predicates[0], first, masks)
		m.followRun(walk{f.predicates[0].to, w.hops[1:]}, first, masks)
		return
	}
	room := forkRooms.Get().(*[2]runMasks)
	defer forkRooms.Put(room)
	part, passed := rowset.Set(room[0][:len(masks)]), rowset.Set(room[1][:len(masks)])
	clear(passed)
	for i := range f.predicates {
		copy(part, masks)
		m.keepPassing(&f.predicates[i], first, part)
		masks.AndNot(part)
		m.followRun(walk{f.predicates[i].to, w.hops[1:]}, first, part)
		passed.Or(part)
	}
	m.followRun(walk{f.rest, w.hops[1:]}, first, masks)
	masks.Or(passed)
}

var forkRooms = sync.Pool{New: func() any { return new([2]runMasks) }}

// forkOf works out a fork once for each group.
func (m *Matcher) forkOf(h *hop, from query.State) fork {
	if m.group.entries < minForkedEntries && (!h.slot.isHex() || m.group.entries*h.slot.digits < minForkedDigits) {
		return entryByEntry
	}
	for i := range m.forks {
		if known := &m.forks[i]; known.hop == h && known.from == from {
			return known.fork
		}
	}
	m.forks = append(m.forks, knownFork{h, from, m.newFork(h, from)})
	return m.forks[len(m.forks)-1].fork
}

// knownFork is one of the current walk's.
type knownFork struct {
	hop  *hop
	from query.State
	fork
}

var entryByEntry = fork{byEntry: true}

func (m *Matcher) newFork(h *hop, from query.State) fork {
	switch {
	case h.slot.kind == kindWord:
		return m.wordFork(h, from)
	case h.slot.kind == kindNumber && h.slot.width == 0:
		digits := max(h.slot.digits, decimalDigits(h.slot.base))
		return fork{rest: h.after[m.runner.overNumber(from, h.slot.base, digits)]}
	}
	branches := make([]query.State, 0, maxBranches+1)
	for _, s := range m.reach(from, h.slot) {
		if len(branches) <= maxBranches && !slices.Contains(branches, h.after[s]) {
			branches = append(branches, h.after[s])
		}
	}
	branches = rejectedFirst(branches)
	f, first := fork{rest: branches[0], byEntry: len(branches) > maxBranches}, len(m.predicates)
	for i := 1; i < len(branches) && !f.byEntry; i++ {
		var s predicate
		var ok bool
		if h.slot.isHex() {
			s, ok = m.idPredicate(h, from, branches[i])
		} else {
			s, ok = m.numberPredicate(h, from, branches[i])
		}
		f.byEntry, m.predicates = !ok, append(m.predicates, s)
	}
	f.predicates = m.predicates[first:]
	// The filter would read about as much as one short predicate does.
	if h.slot.isHex() && (f.byEntry || len(f.predicates) != 1 || f.predicates[0].digits > 2*prefixDigits) {
		f.filter = m.prefixPredicate(h, from)
	}
	return f
}

// rejectedFirst returns each of some states once. The first needs no predicate, so that is Rejected if they have it.
func rejectedFirst(states []query.State) []query.State {
	_, states = endSet(states, 0)
	if at := slices.Index(states, query.Rejected); at > 0 {
		states[0], states[at] = states[at], states[0]
	}
	return states
}

// wordFork tries every word that the slot could have, unless those are many more than the group's entries.
func (m *Matcher) wordFork(h *hop, from query.State) fork {
	const wordsPerEntry = 2
	s := h.slot
	words := int(min(s.greatest()+1, uint64(m.store.Words)) - s.base)
	if words > wordsPerEntry*m.group.entries {
		return entryByEntry
	}
	m.file.Meter.Spend(words)
	var predicates []predicate
	for i := range words {
		to := h.after[m.overWord(from, int(s.base)+i)]
		at := slices.IndexFunc(predicates, func(s predicate) bool { return s.to == to })
		if at < 0 {
			if len(predicates) == maxBranches {
				return entryByEntry
			}
			at = len(predicates)
			predicates = append(predicates, predicate{limb: limb{near, s.bit[near], s.width}, set: packed.Padded(rowset.New(words)), to: to})
		}
		predicates[at].set.Add(i)
	}
	return fork{rest: predicates[0].to, predicates: predicates[1:]}
}
