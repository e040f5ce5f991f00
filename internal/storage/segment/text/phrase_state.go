package text

import (
	"math/bits"
	"sync"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// phraseMatch follows a phrase through the strings, a word at a time, and touches only the zones that have candidates.
//
// The first word gives the places of each zone at which the phrase may start, and the strings that may start it there.
// A run of a later word finds its start through a table with a cell for each place, so it takes no branch.
type phraseMatch struct {
	// among, unless it is nil, has all the strings that are of interest.
	among rowset.Set
	// zones and cells are all zero between two uses. active has the zones with candidates.
	zones  []zone
	active rowset.Set
	// cells has the index of a start, or else 0. Start 0 has no strings, and cell 0 has no start.
	cells  []uint32
	starts []phraseStart
	// words is how many have been read. single says that the phrase has only one.
	words  int
	single bool
	// sparing says that a string gets only two starts, and is in doubt if it has more. spared says that one has.
	sparing, spared bool
	// index is that of the present word in its phrase.
	index uint32
}

type zone struct {
	// doubt has the candidates with some word whose place or setting is not known, and seen those with the present word.
	doubt, seen uint64
	// placed have all the words so far as the phrase does, and twice have the first word at two places.
	placed, twice uint64
	// The zone's starts lie in the span places from least on, whose cells start at cell. The cell after those is 0.
	least, span, cell uint32
}

func (z *zone) candidates() uint64 { return z.doubt | z.placed }

// phraseStart has the strings of a zone that have the words so far from one place on, and those that have the present one too.
type phraseStart struct {
	zone, place  uint32
	strings, yet uint64
}

// These bound the memory. Strings that would need more are left in doubt.
const maxStarts, maxCells = 1 << 19, 1 << 22

var phraseMatches = sync.Pool{New: func() any { return new(phraseMatch) }}

func newPhraseMatch(strings int, among rowset.Set, single bool) *phraseMatch {
	m, zones := phraseMatches.Get().(*phraseMatch), rowset.Words(strings)
	m.among, m.single, m.words, m.starts = among, single, 0, append(m.starts[:0], phraseStart{})
	m.sparing, m.spared = false, false
	m.zones, m.active = resized(m.zones, zones), resized(m.active, rowset.Words(zones))
	return m
}

// finish returns the candidates. If proved is set, all the words have been read.
func (m *phraseMatch) finish(strings int, proved bool, sets *rowset.Arena) (found Candidates) {
	if !m.active.Empty() {
		found = Candidates{Set: sets.New(strings), Sure: sets.New(strings)}
	}
	for _, s := range m.starts[1:] {
		*m.cellOf(s.zone, s.place) = 0
	}
	for i := range m.active.All {
		found.Set[i], found.Sure[i] = m.zones[i].candidates(), m.zones[i].placed&-uint64(one(proved))
		m.zones[i] = zone{}
	}
	clear(m.active)
	m.among = nil
	phraseMatches.Put(m)
	return found
}

func (m *phraseMatch) cellOf(zone, place uint32) *uint32 {
	z := &m.zones[zone]
	return &m.cells[z.cell+min(place-z.least, z.span)]
}

// wants reports whether some strings of a span may be candidates.
func (m *phraseMatch) wants(span run) bool {
	if m.words > 0 {
		return m.active.AnyIn(int(span.from/64), int((span.to-1)/64+1))
	}
	return m.among == nil || m.among.AnyIn(int(span.from), int(span.to))
}

// admit takes strings that have the first word, and returns those of interest.
func (m *phraseMatch) admit(zone uint32, strings uint64) uint64 {
	if m.among != nil {
		strings &= m.among[zone]
	}
	m.active[zone/64] |= min(strings, 1) << (zone % 64)
	return strings
}

// addDoubtful takes strings that may have the present word at any place.
func (m *phraseMatch) addDoubtful(from, to int) {
	first, last := uint32(from), uint32(to-1)
	for i := first / 64; i <= last/64; i++ {
		z, strings := &m.zones[i], inZone(i, first, last)
		if m.words == 0 {
			strings = m.admit(i, strings)
		} else {
			strings &= z.candidates()
		}
		z.doubt, z.seen = z.doubt|strings, z.seen|strings
	}
}

// add takes runs that have the present word as the phrase does.
func (m *phraseMatch) add(runs *placedRuns) {
	if m.words == 0 {
		for i, last := range runs.lasts[:runs.count] {
			if z, strings := &m.zones[last/64], runs.strings[i]; m.sparing && strings&^z.twice == 0 {
				z.doubt, z.seen, m.spared = z.doubt|strings, z.seen|strings, true
			} else {
				m.addFirst(last/64, runs.places[i], strings)
			}
		}
		runs.eachEarlier(m.addFirst)
		return
	}
	zones, cells, starts, index := m.zones, m.cells, m.starts, m.index
	for i, last := range runs.lasts[:runs.count] {
		z, strings := &zones[last/64], runs.strings[i]
		z.seen |= strings & z.doubt
		starts[cells[z.cell+min(runs.places[i]-index-z.least, z.span)]].yet |= strings
	}
	runs.eachEarlier(m.addLater)
}

func (m *phraseMatch) addLater(zone, place uint32, strings uint64) {
	m.zones[zone].seen |= strings & m.zones[zone].doubt
	m.starts[*m.cellOf(zone, place-m.index)].yet |= strings
}

func (m *phraseMatch) addFirst(zone, place uint32, strings uint64) {
	if place < m.index {
		return
	}
	strings, place = m.admit(zone, strings), place-m.index
	switch z := &m.zones[zone]; {
	case strings == 0:
	case m.single:
		z.placed |= strings
	case len(m.starts) == maxStarts || place >= maxPlaces:
		z.doubt, z.seen = z.doubt|strings, z.seen|strings
	default:
		// Until layOut, least is inverted, so that zero stands for none. span is the greatest place + 1.
		z.least, z.span = max(z.least, ^place), max(z.span, place+1)
		z.twice, z.placed = z.twice|z.placed&strings, z.placed|strings
		m.starts = append(m.starts, phraseStart{zone, place, strings, 0})
	}
}

// layOut gives the starts of the first word their cells, and joins those that are equal.
func (m *phraseMatch) layOut() {
	cells := uint32(1)
	for i := range m.active.All {
		z := &m.zones[i]
		if z.span == 0 {
			continue
		}
		if span := z.span - ^z.least; cells+span < maxCells {
			z.least, z.span, z.cell = ^z.least, span, cells
			cells += span + 1
		} else {
			z.doubt, z.seen, z.placed, z.least, z.span = z.doubt|z.placed, z.seen|z.placed, 0, 0, 0
		}
	}
	m.cells = resized(m.cells, int(cells))
	kept := m.starts[:1]
	for _, s := range m.starts[1:] {
		switch cell := m.cellOf(s.zone, s.place); {
		case m.zones[s.zone].cell == 0:
		case *cell != 0:
			kept[*cell].strings |= s.strings
		default:
			*cell, kept = uint32(len(kept)), append(kept, s)
		}
	}
	m.starts = kept
}

// keepStarts keeps the starts that have the present word.
func (m *phraseMatch) keepStarts() {
	for i := range m.active.All {
		m.zones[i].placed = 0
	}
	kept := uint32(1)
	for _, s := range m.starts[1:] {
		s.strings, s.yet = s.strings&s.yet, 0
		m.zones[s.zone].placed |= s.strings
		some := uint32(min(s.strings, 1))
		*m.cellOf(s.zone, s.place), m.starts[kept] = kept&-some, s
		kept += some
	}
	m.starts = m.starts[:kept]
}

// endWord keeps the candidates that have the present word. It returns how many they are, and in how many zones.
func (m *phraseMatch) endWord() (strings, zones int) {
	if m.words == 0 {
		m.layOut()
	} else {
		m.keepStarts()
	}
	for i := range m.active.All {
		z := &m.zones[i]
		z.doubt, z.seen = z.doubt&z.seen, 0
		if z.candidates() == 0 {
			*z = zone{}
			m.active[i/64] &^= 1 << (i % 64)
			continue
		}
		strings, zones = strings+bits.OnesCount64(z.candidates()), zones+1
	}
	m.words++
	return strings, zones
}
