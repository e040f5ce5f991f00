package text

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// This file uses places for a leaf that has a phrase, but is more than text: an expression, a wildcard or a whole value.

// literal is the longest phrase of such a leaf.
type literal struct {
	// inner has only the words that every match has whole. It is nil if they are fewer than two.
	inner *phrase
	// usual takes the first word for a whole one, as it mostly is. It lacks a last number, of which the setting before tells.
	usual *phrase
}

func literalOf(phrases []query.Term) (l literal) {
	if len(phrases) == 0 {
		return l
	}
	longest := slices.MaxFunc(phrases, func(a, b query.Term) int { return len(a.Word) - len(b.Word) })
	text := query.NewText("", longest.Word, longest.Starts, longest.Ends)
	all := phraseOf(text)
	if all == nil || text.Folded != longest.Word || len(all.words) < 2 {
		return l
	}
	inner := slices.DeleteFunc(slices.Clone(all.words), func(w phraseWord) bool { return !w.Whole() })
	if len(inner) > 1 {
		l.inner = &phrase{words: inner}
	}
	if last := text.TextTerms[len(text.TextTerms)-1]; !last.Ends && isDigit(last.Word[0]) && longest.Digits > 0 {
		all.words = slices.DeleteFunc(all.words, func(w phraseWord) bool { return int(w.index) == len(text.TextTerms)-1 })
	}
	for i := range all.words {
		all.words[i].Starts = true
	}
	if all.whole && len(all.words) > 1 && query.IsASCII(longest.Word) {
		l.usual = all
	}
	return l
}

// narrowByLiteral makes sure of some candidates, and rules out others.
func (r *termReader) narrowByLiteral(found Candidates, wanted int, sets *rowset.Arena) {
	defer sets.Release(sets.Mark())
	l, all := r.search.literal(), found.Set.Count()
	among := Wanted{max(1, all*wanted/r.store.Len), func() rowset.Set { return found.Set }}
	if l.usual != nil && r.search.leaf.Op == query.Regexp {
		if sources := r.phraseSourcesOf(l.usual); len(sources) == len(l.usual.words) && r.chooseSettings(sources) {
			if sure := r.followPhrase(l.usual, sources, among, sets).Sure; sure != nil {
				found.Sure.Or(sure)
			}
		}
	}
	if l.inner == nil || r.costOfTesting(found, wanted, sets) < cost(4*len(l.inner.words))*costOfRead {
		return
	}
	switch having := r.phraseCandidates(l.inner, among, sets); {
	case having.Set != nil:
		found.Set.And(having.Set)
	case !having.All:
		copy(found.Set, found.Sure)
	}
}

// chooseSettings lets only those settings fit that take the leaf's automaton through the phrase as most
// strings do, and on to a match. It reports whether there are such settings.
func (r *termReader) chooseSettings(sources []phraseSource) bool {
	p := r.ownProver()
	if p == nil {
		return false
	}
	inOrder := make([]*phraseSource, len(sources))
	for i := range sources {
		inOrder[sources[i].word.index] = &sources[i]
	}
	states := p.starts
	for _, s := range inOrder[:len(inOrder)-1] {
		from, bytes := states, map[query.State]int{}
		r.eachSetting(foundWord{s.postings, s.word.Word, s.exact}, s.word.mayFollow, func(around *setting, list Postings) {
			// A state in which no match is under way is of no use.
			if state := r.stateAfter(from, s.word, around); state == query.Accepted || state >= query.Initial && !slices.Contains(p.starts, state) {
				bytes[state] += list.size
			}
		})
		if len(bytes) == 0 {
			return false
		}
		chosen := slices.MaxFunc(slices.Sorted(maps.Keys(bytes)), func(a, b query.State) int { return cmp.Compare(bytes[a], bytes[b]) })
		s.proves, states = func(around *setting, _ string) bool { return r.stateAfter(from, s.word, around) == chosen }, []query.State{chosen}
	}
	last := inOrder[len(inOrder)-1]
	last.proves = func(around *setting, word string) bool {
		rest := around.appendRest(r.context[:0], word)
		r.context = rest
		return !around.folded && !around.afterEscape && p.acceptsAll(p.Run(states[0], intern.String(rest[:len(rest)-1])), rest.tail())
	}
	return true
}

// stateAfter returns the state to which a word and the gap after it lead from each of some states, or Untried if that is not known.
func (r *termReader) stateAfter(from []query.State, w *phraseWord, around *setting) query.State {
	if around.folded || w.fit(around) != sureFit {
		return query.Untried
	}
	r.context = r.context[:0]
	if w.index == 0 && around.startsValue() {
		from = []query.State{query.Initial}
	} else if w.index == 0 {
		r.context = append(r.context, around.before...)
	}
	r.context = append(around.appendWord(r.context, w.Word), around.after...)
	state := r.prover.Run(from[0], intern.String(r.context))
	for _, other := range from[1:] {
		if r.prover.Run(other, intern.String(r.context)) != state {
			return query.Untried
		}
	}
	return state
}
