package pattern

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// predicate keeps the entries whose value in one limb, plus base, is in the set or else in one of the ranges.
type predicate struct {
	limb
	base   uint64
	set    rowset.Set
	ranges []numberRange
	// If machine is set, the predicate instead keeps the IDs of a slot whose first digits it accepts.
	digits  int
	machine *packed.Machine
	ids     *slot
	// to is the state that those entries go to.
	to query.State
}

// numberRange is the numbers with low <= number <= high.
type numberRange struct{ low, high uint64 }

// keepPassing keeps in the masks of a run of blocks the entries that pass a predicate.
func (m *Matcher) keepPassing(s *predicate, first int, masks []uint64) {
	if s.machine != nil {
		m.file.Meter.Spend(len(masks) * s.digits)
		m.narrowIDs(s.ids, s.digits, first, masks, func(ids packed.IDs, masks []uint64) { ids.KeepAccepted(s.machine, masks) })
		return
	}
	m.narrow(s.limb, first, masks, func(lanes packed.Lanes, masks []uint64) {
		if s.set != nil {
			lanes.KeepIn(s.set, s.base, masks)
			return
		}
		var withinRoom, passedRoom runMasks
		within, passed := withinRoom[:len(masks)], rowset.Set(passedRoom[:len(masks)])
		for _, r := range s.ranges {
			copy(within, masks)
			lanes.KeepBetween(r.low-s.base, r.high-s.base, within)
			passed.Or(within)
		}
		copy(masks, passed)
	})
}

// listKey stands for the words of a slot that lead to some states. wanted has a byte for each state that they reach, in the order of reach.
type listKey struct {
	reachKey
	padded    bool
	farDigits uint8
	form      listForm
	wanted    string
}

// listForm says which part of a wordList is filled.
type listForm uint8

const (
	asRanges listForm = iota
	asPrefixes
	asMachine
)

// wordList has those words, as numbers in ascending order. tooMany says that they were not all listed.
type wordList struct {
	ranges  []numberRange
	tooMany bool
	// set has those below setNumbers, once it is needed.
	set rowset.Set
	// machine accepts so many of their first digits, if they are IDs.
	machine *packed.Machine
	digits  int
}

const (
	// Up to fewRanges are compared one by one. For more, the slot's numbers must be below setNumbers.
	fewRanges, setNumbers = 4, 1 << 16
	// A list has up to maxListRanges if its numbers may fit a set, and otherwise maxWideRanges.
	maxListRanges, maxWideRanges = 1024, 64
	// maxListBytes bounds the lists that are remembered.
	maxListBytes = 1 << 20
	// prefixDigits is how many of an ID's first digits a predicate tests.
	prefixDigits = 3
)

// listOf returns the words of a hop that lead from one state to one of those that are wanted. It calls fill unless it knows them.
func (m *Matcher) listOf(h *hop, from query.State, form listForm, wanted func(query.State) bool, fill func(*lister, reachKey)) *wordList {
	reached := m.reach(from, h.slot)
	flags := m.flags[:0]
	for _, state := range reached {
		flags = append(flags, byte(bit(wanted(h.after[state]))))
	}
	m.flags = flags
	var farDigits uint8
	if h.slot.isHex() {
		farDigits = uint8(h.slot.farDigits())
	}
	key := listKey{keyOf(from, h.slot), h.slot.digits != 0, farDigits, form, intern.String(flags)}
	if known := m.runner.lists[key]; known != nil {
		return known
	}
	key.wanted = string(flags)
	l := lister{runner: m.runner, alphabet: alphabets[h.slot.kind], wanted: map[query.State]bool{}}
	for i, state := range reached {
		l.wanted[state] = flags[i] != 0
	}
	l.fates = map[reachKey]fates{}
	fill(&l, key.reachKey)
	if m.runner.lists == nil || m.runner.listBytes >= maxListBytes {
		m.runner.lists, m.runner.listBytes = map[listKey]*wordList{}, 0
	}
	list := &wordList{slices.Clip(l.ranges), l.tooMany, l.set, l.machine, l.digits}
	m.runner.lists[key] = list
	m.runner.listBytes += len(flags) + list.bytes()
	return list
}

// numberPredicate returns the predicate of the numbers that take a hop from one state to another, unless they are too scattered.
func (m *Matcher) numberPredicate(h *hop, from, to query.State) (predicate, bool) {
	s := h.slot
	numbers := m.listOf(h, from, asRanges, func(after query.State) bool { return after == to }, func(l *lister, key reachKey) {
		for digits := int(key.shortest); digits <= int(key.longest); digits++ {
			least := uint64(0)
			if s.digits == 0 && digits > 1 {
				least = powersOfTen[digits-1]
			}
			l.listNumbers(from, 0, digits, least)
		}
	})
	if numbers.tooMany {
		return predicate{}, false
	}
	found := predicate{limb: limb{near, s.bit[near], s.width}, base: s.base, to: to}
	for _, r := range numbers.ranges {
		if r.high >= s.base && r.low <= s.greatest() && len(found.ranges) <= fewRanges {
			found.ranges = append(found.ranges, numberRange{max(r.low, s.base), min(r.high, s.greatest())})
		}
	}
	if len(found.ranges) > fewRanges {
		m.runner.listBytes -= numbers.bytes()
		found.set = numbers.asSet()
		m.runner.listBytes += numbers.bytes()
	}
	return found, found.set == nil || s.greatest() < setNumbers
}

// bytes is about the list's memory.
func (n *wordList) bytes() int {
	const listBytes, rangeBytes, machineBytes = 128, 16, 1280
	return listBytes + rangeBytes*len(n.ranges) + 8*len(n.set) + machineBytes*int(bit(n.machine != nil))
}

func (n *wordList) asSet() rowset.Set {
	if n.set == nil {
		n.set = rowset.New(setNumbers)
		for _, r := range n.ranges {
			n.set.AddRange(int(min(r.low, setNumbers)), int(min(r.high+1, setNumbers)))
		}
	}
	return n.set
}

// idPredicate returns the predicate of the IDs that take a hop from one state to another, unless they lead through too many.
func (m *Matcher) idPredicate(h *hop, from, to query.State) (predicate, bool) {
	ids := m.listOf(h, from, asMachine, func(after query.State) bool { return after == to }, func(l *lister, _ reachKey) {
		l.digits = l.decidingDigits(from, h.slot)
		l.machine = l.machineOf(from, l.digits, h.slot.digits-l.digits)
	})
	return predicate{machine: ids.machine, digits: ids.digits, ids: h.slot, to: to}, ids.machine != nil
}

// prefixPredicate returns the predicate of the IDs whose first digits do not doom them, or nil if it would keep most.
func (m *Matcher) prefixPredicate(h *hop, from query.State) *predicate {
	const prefixes = 1 << (4 * prefixDigits)
	s := h.slot
	if s.farDigits() < prefixDigits {
		return nil
	}
	list := m.listOf(h, from, asPrefixes, func(after query.State) bool { return after != query.Rejected }, func(l *lister, _ reachKey) {
		l.set = rowset.New(prefixes)
		l.listPrefixes(from, 0, 0, s.digits)
	})
	if list.tooMany || list.set.Count() > prefixes/2 {
		return nil
	}
	return &predicate{limb: limb{far, s.bit[far], 4 * prefixDigits}, set: list.set}
}

// fates says whether some words lead to a state that is wanted, and whether some do not.
type fates struct{ wanted, unwanted bool }

// lister fills a wordList.
type lister struct {
	*runner
	wordList
	alphabet string
	wanted   map[query.State]bool
	// fates has those of all the words of one length, from one state.
	fates map[reachKey]fates
}

// listNumbers adds the wanted ones, from least on, among the numbers that are a prefix and so many more digits. The prefix has led to s.
func (l *lister) listNumbers(s query.State, prefix uint64, digits int, least uint64) {
	all := numberRange{prefix * powersOfTen[digits], prefix*powersOfTen[digits] + powersOfTen[digits] - 1}
	if l.tooMany || all.high < least {
		return
	}
	switch f := l.fatesOf(s, digits); {
	case !f.wanted:
	case !f.unwanted:
		l.add(numberRange{max(all.low, least), all.high})
	default:
		for digit, c := range l.alphabet {
			l.listNumbers(l.Step(s, c), 10*prefix+uint64(digit), digits-1, least)
		}
	}
}

// listPrefixes adds the prefixes that some wanted ID has, among those whose first few digits have led to s. The first digit is the lowest.
func (l *lister) listPrefixes(s query.State, prefix, taken, digits int) {
	switch {
	case !l.fatesOf(s, digits-taken).wanted:
	case taken == prefixDigits:
		l.set.Add(prefix)
	default:
		for digit, c := range l.alphabet {
			l.listPrefixes(l.Step(s, c), prefix|digit<<(4*taken), taken+1, digits)
		}
	}
}

// decidingDigits returns how many of an ID's first digits tell whether it is wanted. For /trace 1\d\D/ they are three.
func (l *lister) decidingDigits(from query.State, s *slot) int {
	states := []query.State{from}
	for digits := 1; digits <= s.farDigits() && len(states) <= packed.MaxMachineStates; digits++ {
		var open []query.State
		for _, state := range states {
			l.Meter.Spend(maxSpread)
			for _, c := range l.alphabet {
				next := l.Step(state, c)
				f := l.fatesOf(next, s.digits-digits)
				if f.wanted && f.unwanted && !slices.Contains(open, next) {
					open = append(open, next)
				}
			}
		}
		if len(open) == 0 {
			return digits
		}
		states = open
	}
	return s.digits
}

// machineOf returns the part of the automaton that so many digits can reach from a state, or nil if that is too large.
// It accepts the states from which some further digits lead to a wanted one.
func (l *lister) machineOf(from query.State, digits, further int) *packed.Machine {
	machine, states := new(packed.Machine), []query.State{from}
	for done := 0; digits > 0; digits-- {
		for end := len(states); done < end; done++ {
			l.Meter.Spend(maxSpread)
			for digit, c := range l.alphabet {
				next := l.Step(states[done], c)
				if !slices.Contains(states, next) {
					states = append(states, next)
				}
				if len(states) > packed.MaxMachineStates || next == query.Overflowed {
					return nil
				}
				machine.SetNext(done, digit, slices.Index(states, next))
			}
		}
	}
	for number, s := range states {
		if l.fatesOf(s, further).wanted {
			machine.Accept(number)
		}
	}
	return machine
}

func (l *lister) fatesOf(s query.State, digits int) fates {
	if digits == 0 {
		wanted, known := l.wanted[s]
		l.tooMany = l.tooMany || !known
		return fates{wanted, !wanted}
	}
	key := reachKey{from: s, longest: uint16(digits)}
	f, known := l.fates[key]
	if known {
		return f
	}
	l.Meter.Spend(maxSpread)
	for _, c := range l.alphabet {
		one := l.fatesOf(l.Step(s, c), digits-1)
		f = fates{f.wanted || one.wanted, f.unwanted || one.unwanted}
	}
	l.fates[key] = f
	return f
}

func (l *lister) add(r numberRange) {
	last := len(l.ranges) - 1
	if last >= 0 && l.ranges[last].high+1 == r.low {
		l.ranges[last].high = r.high
		return
	}
	l.ranges = append(l.ranges, r)
	l.tooMany = l.tooMany || len(l.ranges) > maxListRanges || r.low >= 10*setNumbers && len(l.ranges) > maxWideRanges
}
