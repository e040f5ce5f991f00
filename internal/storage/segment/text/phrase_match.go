package text

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// phraseMatch follows a phrase through the strings, a word at a time. It works on zones of 64 strings, and touches
// only those that have candidates. For each zone and place at which the phrase may start, it has a bit for each string.
type phraseMatch struct {
	// among, unless it is nil, has all the strings that are of interest.
	among rowset.Set
	// zones are all zero between two uses. active has those with candidates, and touched those that have seen the present word.
	zones           []zone
	active, touched rowset.Set
	// words is how many have been read. single says that the phrase has only one.
	words  int
	single bool
	// index is that of the present word in its phrase.
	index uint32

	starts []phraseStart
	// slots is a hash table of one more than the index of each of the starts.
	slots []uint32
}

type zone struct {
	// candidates may have the words so far. Those in doubt have one whose place or setting is not known.
	candidates, doubt uint64
	// seen have the present word. placed have all the words so far as the phrase does.
	seen, placed uint64
}

// phraseStart has the strings of a zone that have the words so far from one place on, and those that have the present one too.
type phraseStart struct {
	key          uint64
	strings, yet uint64
}

// maxStarts bounds the memory. Strings that would need more are left in doubt.
const maxStarts = 1 << 19

var phraseMatches = sync.Pool{New: func() any { return new(phraseMatch) }}

func newPhraseMatch(strings int, among rowset.Set, single bool) *phraseMatch {
	const firstSlots = 1 << 10
	m, zones := phraseMatches.Get().(*phraseMatch), rowset.Words(strings)
	m.among, m.single, m.words, m.starts = among, single, 0, m.starts[:0]
	m.zones, m.active, m.touched = resized(m.zones, zones), resized(m.active, rowset.Words(zones)), resized(m.touched, rowset.Words(zones))
	m.slots = resized(m.slots, firstSlots)
	clear(m.slots)
	return m
}

// finish returns the candidates. If proved is set, all the words have been read.
func (m *phraseMatch) finish(strings int, proved bool, sets *rowset.Arena) (found Candidates) {
	if !m.active.Empty() {
		found = Candidates{Set: sets.New(strings), Sure: sets.New(strings)}
	}
	for i := range m.active.All {
		found.Set[i], found.Sure[i] = m.zones[i].candidates, m.zones[i].placed&-uint64(one(proved))
		m.zones[i] = zone{}
	}
	clear(m.active)
	m.among = nil
	phraseMatches.Put(m)
	return found
}

// wants reports whether some strings of a span may be candidates.
func (m *phraseMatch) wants(span run) bool {
	if m.words > 0 {
		return m.active.AnyIn(int(span.from/64), int((span.to-1)/64+1))
	}
	return m.among == nil || m.among.AnyIn(int(span.from), int(span.to))
}

// see notes that the strings of a zone that lie in a run have the present word, and returns those that are candidates.
func (m *phraseMatch) see(i uint32, r run) (strings uint64) {
	strings = ^uint64(0) << (max(r.from, 64*i) % 64) & (^uint64(0) >> (63 - (min(r.to, 64*i+64)-1)%64))
	z := &m.zones[i]
	if m.words > 0 {
		strings &= z.candidates
	} else if m.among != nil {
		strings &= m.among[i]
	}
	z.seen |= strings
	m.touched[i/64] |= min(strings, 1) << (i % 64)
	return strings
}

// addDoubtful takes strings that may have the present word at any place.
func (m *phraseMatch) addDoubtful(r run) {
	for i := r.from / 64; i <= (r.to-1)/64; i++ {
		m.zones[i].doubt |= m.see(i, r)
	}
}

// add takes runs that have the present word as the phrase does.
func (m *phraseMatch) add(runs []placedRun) {
	for _, r := range runs {
		if r.place < m.index {
			continue
		}
		for i := r.from / 64; i <= (r.to-1)/64; i++ {
			switch strings := m.see(i, r.run); {
			case strings == 0:
			case m.single:
				m.zones[i].placed |= strings
			default:
				m.addStart(uint64(i)<<32|uint64(r.place-m.index), strings)
			}
		}
	}
}

func (m *phraseMatch) addStart(key, strings uint64) {
	switch slot := m.slotOf(key); {
	case *slot != 0:
		m.starts[*slot-1].yet |= strings
	case m.words > 0:
	case len(m.starts) == maxStarts:
		m.zones[key>>32].doubt |= strings
	default:
		m.starts = append(m.starts, phraseStart{key, ^uint64(0), strings})
		*slot = uint32(len(m.starts))
		if 3*len(m.starts) > len(m.slots) {
			m.grow()
		}
	}
}

func (m *phraseMatch) slotOf(key uint64) *uint32 {
	for at := uint32(key * factor0 >> 40); ; at++ {
		if slot := &m.slots[at&uint32(len(m.slots)-1)]; *slot == 0 || m.starts[*slot-1].key == key {
			return slot
		}
	}
}

func (m *phraseMatch) grow() {
	m.slots = resized(m.slots, 4*len(m.slots))
	clear(m.slots)
	for i := range m.starts {
		*m.slotOf(m.starts[i].key) = uint32(i + 1)
	}
}

// endWord keeps the candidates that have the present word. It returns how many they are, and in how many zones.
func (m *phraseMatch) endWord() (strings, zones int) {
	for i := range m.starts {
		s := &m.starts[i]
		s.strings, s.yet = s.strings&s.yet, 0
	}
	m.active.Or(m.touched)
	clear(m.touched)
	if !m.single {
		for i := range m.active.All {
			m.zones[i].placed = 0
		}
	}
	for _, s := range m.starts {
		m.zones[s.key>>32].placed |= s.strings
	}
	for i := range m.active.All {
		z := &m.zones[i]
		z.candidates, z.seen = z.seen&(z.placed|z.doubt), 0
		if z.candidates == 0 {
			*z = zone{}
			m.active[i/64] &^= 1 << (i % 64)
			continue
		}
		strings, zones = strings+bits.OnesCount64(z.candidates), zones+1
	}
	m.words++
	return strings, zones
}

// phraseSource is the way to the strings with one word of a phrase.
type phraseSource struct {
	source
	word *phraseWord
	// proves, if it is set, picks the only settings that count. The candidates are then just some of the matches.
	proves func(*setting) bool
}

// costAmong returns what it takes to read a source for so many candidates. Blocks that have none are passed over.
func (s *phraseSource) costAmong(candidates int) cost {
	const costOfCandidate = 300
	if !s.term.Whole() {
		return s.cost
	}
	return 2*costOfRead + min(s.cost, cost(candidates)*costOfCandidate)
}

// phraseSourcesOf returns the sources of a phrase, with the cheapest first, or nil if no match is possible.
// It looks no further once a word has next to no strings.
func (c *Cursor) phraseSourcesOf(p *phrase) (sources []phraseSource) {
	const fewBytes = 6
	for i := range p.words {
		w := &p.words[i]
		s := c.sourceOf(&w.wantedTerm)
		if !w.Whole() {
			sources = append(sources, phraseSource{source: s, word: w})
			continue
		}
		if s.postings.Empty() {
			return nil
		}
		s.cost = cost(s.postings.size)
		sources = append(sources, phraseSource{source: s, word: w})
		if s.postings.size <= fewBytes {
			break
		}
	}
	slices.SortStableFunc(sources, func(a, b phraseSource) int { return cmp.Compare(a.cost, b.cost) })
	return sources
}

// phraseCandidates is Candidates for a phrase, in an index with places.
func (c *Cursor) phraseCandidates(p *phrase, wanted Wanted, sets *rowset.Arena) Candidates {
	sources := c.phraseSourcesOf(p)
	if len(sources) == 0 {
		return Candidates{}
	}
	return c.followPhrase(p, sources, wanted, sets)
}

func (c *Cursor) followPhrase(p *phrase, sources []phraseSource, wanted Wanted, sets *rowset.Arena) Candidates {
	if sources[0].cost >= c.costOfTesting(Candidates{All: true}, wanted.Count, sets) {
		return Candidates{All: true}
	}
	const worthNarrowing = 4 * costOfRead
	var among rowset.Set
	if wanted.Among != nil && sources[0].cost > worthNarrowing {
		among = wanted.Among()
	}
	of := c.store.Len
	if among != nil {
		of = among.Count()
	}
	m := newPhraseMatch(c.store.Len, among, len(p.words) == 1)
	provable := p.whole && len(sources) == len(p.words)
	for {
		provable = c.readPlaces(m, &sources[0]) && provable
		candidates, zones := m.endWord()
		sources = sources[1:]
		if len(sources) == 0 || candidates == 0 {
			break
		}
		var rest cost
		for i := range sources {
			rest += sources[i].costAmong(candidates)
		}
		// A further word that proves nothing seldom spares more than half of the tests.
		testing := c.costOfStrings(candidates, zones, wanted.Count, of)
		if (!provable || rest > testing) && 2*sources[0].costAmong(candidates) > testing {
			break
		}
	}
	return m.finish(c.store.Len, provable && len(sources) == 0, sets)
}

// readPlaces gives a match the present word, and reports whether any of its strings has that at a known place.
func (c *Cursor) readPlaces(m *phraseMatch, s *phraseSource) (placed bool) {
	m.index = s.word.index
	wants := func(span run, full bool) bool {
		if full && m.single && m.index == 0 {
			m.add([]placedRun{{run: span}})
			return false
		}
		return m.wants(span)
	}
	doubt := func(from, to int) { m.addDoubtful(run{uint32(from), uint32(to)}) }
	c.eachWordOfTerm(s.source, func(w foundWord) {
		plain := c.eachSetting(w, s.word.mayFollow, func(around *setting, list Postings) {
			switch fit := s.word.fit(around); {
			case fit == noFit || s.proves != nil && (fit != sureFit || !s.proves(around)):
			case fit == sureFit && w.exact:
				placed = true
				c.eachPlaced(list, wants, m.add)
			default:
				c.eachRun(list, nil, doubt)
			}
		})
		if s.proves == nil {
			c.eachRun(plain, nil, doubt)
		}
	})
	return placed
}
