package text

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// phraseSource is the way to the strings with one word of a phrase.
type phraseSource struct {
	source
	word *phraseWord
	// proves, if it is set, picks the only settings that count. The candidates are then just some of the matches.
	proves func(around *setting, word string) bool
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

// textCandidates is Candidates for a leaf that is only text, in an index with places.
func (c *Cursor) textCandidates(search *Search, wanted Wanted, sets *rowset.Arena) Candidates {
	sources := c.phraseSourcesOf(search.phrase)
	if len(sources) == 0 {
		return Candidates{}
	}
	sure := c.sureByRepeatedLines(search, sources, sets)
	if sure == nil {
		return c.followPhrase(search.phrase, sources, wanted, sets)
	}
	others := wanted.among()
	if others == nil {
		others = sets.Full(c.store.Len)
	}
	others.AndNot(sure)
	found := c.followPhrase(search.phrase, sources, Wanted{min(wanted.Count, others.Count()), func() rowset.Set { return others }}, sets)
	switch {
	case found.All:
		return Candidates{Set: sets.Full(c.store.Len), Sure: sure}
	case found.Set == nil:
		return Candidates{Set: sets.Clone(sure), Sure: sure}
	}
	found.Set.Or(sure)
	found.Sure.Or(sure)
	return found
}

// phraseCandidates returns the strings that may have a phrase, and those that surely do.
func (c *Cursor) phraseCandidates(p *phrase, wanted Wanted, sets *rowset.Arena) Candidates {
	sources := c.phraseSourcesOf(p)
	if len(sources) == 0 {
		return Candidates{}
	}
	return c.followPhrase(p, sources, wanted, sets)
}

// followPhrase reads the sources. An array may have the words in each of its elements, and one match is enough.
// So if the lists are long it first tries two places of each string, and comes back only for the strings that those leave open.
func (c *Cursor) followPhrase(p *phrase, sources []phraseSource, wanted Wanted, sets *rowset.Arena) Candidates {
	// A longer phrase fails those tries too often.
	const worthSparing, mostWordsToSpare = 32 * costOfRead, 3
	if sources[0].cost >= c.costOfTesting(Candidates{All: true}, wanted.Count, sets) {
		return Candidates{All: true}
	}
	found, spared := c.followOnce(p, sources, wanted, 1 < len(sources) && len(sources) <= mostWordsToSpare && sources[0].cost > worthSparing, sets)
	if !spared || found.Set == nil {
		return found
	}
	defer sets.Release(sets.Mark())
	open := sets.Clone(found.Set)
	open.AndNot(found.Sure)
	if count := open.Count(); count > 2*len(sources) {
		more, _ := c.followOnce(p, sources, Wanted{min(count, wanted.Count), func() rowset.Set { return open }}, false, sets)
		copy(found.Set, found.Sure)
		if more.Set != nil {
			found.Set.Or(more.Set)
			found.Sure.Or(more.Sure)
		}
	}
	return found
}

func (c *Cursor) followOnce(p *phrase, sources []phraseSource, wanted Wanted, sparing bool, sets *rowset.Arena) (_ Candidates, spared bool) {
	const worthNarrowing = 4 * costOfRead
	var among rowset.Set
	if sources[len(sources)-1].cost > worthNarrowing {
		among = wanted.among()
	}
	of := c.store.Len
	if among != nil {
		of = among.Count()
	}
	m := newPhraseMatch(c.store.Len, among, len(p.words) == 1)
	m.sparing = sparing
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
	spared = m.spared && provable && len(sources) == 0
	return m.finish(c.store.Len, provable && len(sources) == 0, sets), spared
}

// readPlaces gives a match the present word, and reports whether any of its strings has that at a known place.
func (c *Cursor) readPlaces(m *phraseMatch, s *phraseSource) (placed bool) {
	m.index = s.word.index
	wants := func(span run, full bool) bool {
		if full && m.single && m.index == 0 {
			for i := span.from / 64; i <= (span.to-1)/64; i++ {
				m.addFirst(i, 0, inZone(i, span.from, span.to-1))
			}
			return false
		}
		return m.wants(span)
	}
	c.eachWordOfTerm(s.source, func(w foundWord) {
		plain := c.eachSetting(w, s.word.mayFollow, func(around *setting, list Postings) {
			switch fit := s.word.fit(around); {
			case fit == noFit || s.proves != nil && (fit != sureFit || !s.proves(around, w.word)):
			case fit == sureFit && w.exact:
				placed = true
				c.eachPlaced(list, wants, m.add)
			default:
				c.eachRun(list, nil, m.addDoubtful)
			}
		})
		if s.proves == nil {
			c.eachRun(plain, nil, m.addDoubtful)
		}
	})
	return placed
}
