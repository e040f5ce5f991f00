package text

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Candidates are the strings that may match a leaf.
type Candidates struct {
	// Set is nil if there is no candidate, or if All is set.
	Set rowset.Set
	// All says that nothing is ruled out.
	All bool
	// Sure, which may be nil, has strings that need no test: a value of theirs matches, if an array is taken as text.
	Sure rowset.Set
}

// cost is about a nanosecond. It weighs reading more of the index against testing more strings.
type cost int

const (
	costOfPostingByte cost = 3
	costOfContext     cost = 30
	costOfRead        cost = 1000
	costOfString      cost = 100
	costOfBlock       cost = 2500
	// A search for a prefix reads the postings of all the keys in its chunks. One for a piece reads
	// the chunks that the grams leave, and few postings unless the piece is short.
	costOfPrefixChunk     cost = 200 * chunkKeys
	costOfPieceChunk      cost = 25 * chunkKeys
	costOfShortPieceChunk cost = 100 * chunkKeys
	tellingPieceBytes          = 3
)

// costOfTesting returns what it takes to read and test those of the candidates that are wanted, if so many of all strings are.
func (c *Cursor) costOfTesting(found Candidates, wanted int, sets *rowset.Arena) cost {
	if found.All {
		return cost(wanted)*costOfString + cost(min(wanted, c.firsts.Len()))*costOfBlock
	}
	defer sets.Release(sets.Mark())
	unsure := sets.Clone(found.Set)
	unsure.AndNot(found.Sure)
	count, words := 0, 0
	for i := unsure.NextWord(0); i < len(unsure); i = unsure.NextWord(i + 1) {
		count, words = count+bits.OnesCount64(unsure[i]), words+1
	}
	testing := c.costOfStrings(count, words, wanted, c.store.Len)
	const worthSampling = 32 * costOfBlock
	if testing < worthSampling {
		return testing
	}
	return max(testing, cost((count*wanted+c.store.Len-1)/c.store.Len)*c.costOfLong(unsure, count))
}

// costOfLong returns about what the bytes of one of some strings take to test. It goes by the blocks of a few.
func (c *Cursor) costOfLong(strings rowset.Set, count int) (mean cost) {
	// A stored byte stands for several, which are decoded and searched.
	const samples, costOfStoredByte = 4, 6
	for i, passed, taken := strings.NextWord(0), 0, 0; i < len(strings); i = strings.NextWord(i + 1) {
		passed += bits.OnesCount64(strings[i])
		if 2*samples*passed < (2*taken+1)*count {
			continue
		}
		block := c.firsts.Search(uint64(64*i+bits.TrailingZeros64(strings[i])+1)) - 1
		if block >= 0 && block+1 < c.firsts.Len() {
			place := c.place(block)
			mean += cost(place.To-place.From) * costOfStoredByte / cost(max(1, c.firsts.Get(block+1)-c.firsts.Get(block))) / samples
		}
		taken++
	}
	return mean
}

// costOfStrings is costOfTesting for some strings that lie in so many words of a set, where so many of some number are wanted.
func (c *Cursor) costOfStrings(count, words, wanted, of int) cost {
	count = (count*wanted + of - 1) / max(of, 1)
	blocks := words * max(1, c.firsts.Len()/rowset.Words(c.store.Len))
	return cost(count)*costOfString + cost(min(count, blocks))*costOfBlock
}

// Wanted tells of the strings that a caller wants to know of.
type Wanted struct {
	// Count is about how many they are.
	Count int
	// Among, which may be nil, returns a set that has them all, or nil. Other strings may be left out of the candidates.
	Among func() rowset.Set
}

func (w Wanted) among() rowset.Set {
	if w.Among == nil {
		return nil
	}
	return w.Among()
}

// source is a way to the strings that have one term, or a label, or some word pairs.
type source struct {
	term *wantedTerm
	cost cost
	// postings and exact are for a whole word.
	postings Postings
	exact    bool
	// A piece that need not start its word has either the words that may have it, or the chunks in which those lie.
	words  []foundWord
	chunks []run
	// partial says that the source may leave out strings that match. It serves to make others sure.
	partial bool
	// addTo is for what is no term.
	addTo func(Candidates)
}

func (c *Cursor) sourceOf(t *wantedTerm) source {
	s := source{term: t}
	switch {
	case t.Whole():
		s.postings, s.exact = c.Word(t.Word)
		s.cost = cost(s.postings.size) * costOfPostingByte
		if s.postings.form == divided && len(t.after) > 1 { // Few of its contexts will fit, and those may spare every test.
			s.cost /= 4
		}
		if s.postings.form == divided && c.store.Vocabulary.Places { // Packed lists are quick to read.
			s.cost /= 3
		}
	case t.Starts:
		s.cost = c.chunksStarting(t.Word) * costOfPrefixChunk
		if isHex(t.Word) {
			// Each digit that must follow lets the walk pass over about a third of the chunks.
			s.cost += c.chunksStarting(hexMark+t.Word) * costOfPrefixChunk / cost(1+min(t.Digits, 2))
		}
	default:
		return c.pieceSource(t)
	}
	return s
}

func (c *Cursor) chunksStarting(prefix string) cost {
	return cost(1 + c.starts.Search(sortKey(prefix+"\xff")) - c.starts.Search(sortKey(prefix)))
}

// Candidates returns the strings that may match. The caller tests the wanted
// candidates that are not sure. So a term is left out if it would cost more than those tests.
func (c *Cursor) Candidates(search *Search, of Wanted, sets *rowset.Arena) Candidates {
	if search.phrase != nil && !search.oneTerm && c.store.Vocabulary.Places {
		found := c.textCandidates(search, of, sets)
		if search.leaf.Kind != query.Untyped { // It may compare a value as a number, and not as text.
			found.Sure = nil
		}
		return found
	}
	wanted := of.Count
	sources, possible := c.sourcesOf(search)
	if !possible {
		return Candidates{}
	}
	found := Candidates{All: true}
	if len(sources) == 0 || sources[0].cost >= c.costOfTesting(found, wanted, sets) {
		return found
	}
	found = Candidates{Set: sets.New(c.store.Len), Sure: sets.New(c.store.Len)}
	r := termReader{Cursor: c, search: search}
	const worthNarrowing = 16 * costOfRead
	if c.store.Vocabulary.Places && sources[0].cost > worthNarrowing {
		c.among = of.among()
	}
	if c.among != nil {
		c.among.AddRange(c.store.RepeatedLines.First, c.endOfRepeatedLines())
	}
	defer func() { c.among = nil }()
	r.read(sources[0], found)
	if search.oneTerm {
		return found
	}
	testing := c.costOfTesting(found, wanted, sets)
	narrow := func(s source) {
		defer sets.Release(sets.Mark())
		more := sets.New(c.store.Len)
		c.among = found.Set
		r.read(s, Candidates{Set: more, Sure: found.Sure})
		if !s.partial {
			found.Set.And(more)
		}
		testing = c.costOfTesting(found, wanted, sets)
	}
	sources = sources[1:]
	if testing > costOfRead {
		sources = byCost(c.appendWholeWords(sources, search))
	}
	// What is far cheaper than the tests comes before the repeated lines, and leaves fewer of those to try.
	const farCheaper = 256
	for ; len(sources) > 0 && farCheaper*sources[0].cost < testing; sources = sources[1:] {
		narrow(sources[0])
	}
	if search.leaf != nil && search.leaf.MatchesByLine() && c.addByRepeatedLines(found, search.leaf, testing) {
		testing = c.costOfTesting(found, wanted, sets)
	}
	const worthAChain, worthPlaces = 64 * costOfRead, 16 * costOfRead
	if search.chain != nil && !c.store.Vocabulary.Places && testing > worthAChain && c.addChained(found.Sure, search.chain, testing/2, sets) {
		testing = c.costOfTesting(found, wanted, sets)
	}
	if c.store.Vocabulary.Places && search.leaf != nil && testing > worthPlaces {
		r.narrowByLiteral(found, wanted, sets)
		testing = c.costOfTesting(found, wanted, sets)
	}
	// A further word of one phrase seldom spares more than half of the tests. Another piece of a wildcard may spare nearly all.
	margin := cost(2)
	if search.leaf != nil && len(search.leaf.Phrases) > 1 {
		margin = 1
	}
	for ; len(sources) > 0 && margin*sources[0].cost < testing; sources = sources[1:] {
		narrow(sources[0])
	}
	search.release(r.prover)
	return found
}

// sourcesOf returns a search's sources, with the cheapest first, unless one shows that no match is possible.
func (c *Cursor) sourcesOf(search *Search) (sources []source, possible bool) {
	sources = make([]source, 0, len(search.terms)+len(search.labels)+1)
	for i := range search.terms {
		t := &search.terms[i]
		if c.store.Vocabulary.Contexts && search.labelTells(t) {
			continue
		}
		sources = append(sources, c.sourceOf(t))
		if t.Whole() && sources[len(sources)-1].postings.Empty() {
			return nil, false
		}
	}
	for i := 0; i < len(search.labels) && c.store.Vocabulary.Contexts; i++ {
		sources = append(sources, c.labelSource(search.labels[i]))
	}
	for i := 0; i < len(search.symbols) && c.store.Vocabulary.Places; i++ {
		sources = append(sources, c.symbolSource(search.symbols[i], search.leaf))
	}
	if c.store.WordPairs.exists() && len(search.wordPairs().rows) > 0 {
		addTo := func(found Candidates) { c.addWithWordPairs(found.Set, search.wordPairs()) }
		sources = append(sources, source{cost: cost(len(search.wordPairs().rows)+4) * costOfRead, addTo: addTo})
	}
	return byCost(sources), true
}

// appendWholeWords appends a partial source for each term that is only known to end its word. Mostly it is the whole word.
func (c *Cursor) appendWholeWords(sources []source, search *Search) []source {
	for i := range search.terms {
		if t := &search.terms[i]; t.Starts || t.after == "" || !search.mayProve() {
			continue
		}
		whole := search.terms[i]
		whole.Starts = true
		if s := c.sourceOf(&whole); s.postings.form == divided {
			s.partial, s.cost = true, s.cost/4 // It mostly leaves nothing to test.
			sources = append(sources, s)
		}
	}
	return sources
}

func byCost(sources []source) []source {
	slices.SortStableFunc(sources, func(a, b source) int { return cmp.Compare(a.cost, b.cost) })
	return sources
}

// termReader reads the postings of a Search's terms in one store.
type termReader struct {
	*Cursor
	search *Search
	// prover is nil until a context fits, and if there is none.
	prover *prover

	term  *wantedTerm
	found Candidates
}

// read adds the strings of a source to both sets. Set also gets all of Sure.
func (r *termReader) read(s source, found Candidates) {
	r.term, r.found = s.term, found
	if s.term == nil {
		s.addTo(found)
	} else {
		r.eachWordOfTerm(s, r.addWord)
	}
	if s.term != nil && (s.term.NoMoreDigits || s.term.phrase.NoMoreDigits) {
		r.AddTo(found.Set, r.lookup(selectorsKey))
	}
	found.Set.Or(found.Sure)
}

// addWord adds the strings of a word.
func (r *termReader) addWord(w foundWord) {
	if r.search.oneTerm && w.exact {
		r.addWordTo(r.found.Sure, w)
		return
	}
	r.eachList(w, r.term.after, func(c context, list Postings) {
		switch {
		case c == nil:
			r.eachRun(list, r.found.Set, nil)
		case c.before()+len(w.word) > len(c.text()):
			page.Fail(codec.Unreadable("a word's contexts"))
		case !r.term.allows(c, len(w.word)):
		case r.ownProver().proves(c):
			r.eachRun(list, r.found.Sure, nil)
		default:
			r.eachRun(list, r.found.Set, nil)
		}
	})
}

func (r *termReader) ownProver() *prover {
	if r.prover == nil {
		r.prover = r.search.newProver(r.file.Meter)
	}
	return r.prover
}

// foundWord is a word of the vocabulary that may fit a term. exact says that it surely does.
type foundWord struct {
	postings Postings
	// word is set if the postings are divided.
	word  string
	exact bool
}

// wordOf takes a key that has a term's piece.
func wordOf(key string, p Postings, t query.Term) foundWord {
	w := foundWord{postings: p, exact: !isShortenedKey(key) && (query.IsASCII(key) || endsAtCharacter(key, t))}
	if p.form == divided {
		w.word = strings.Clone(strings.TrimPrefix(key, hexMark))
	}
	return w
}

// endsAtCharacter reports whether a word has a term's piece with no mark after it, where it first has that.
func endsAtCharacter(word string, t query.Term) bool {
	_, rest, _ := strings.Cut(word, t.Word)
	next, _ := utf8.DecodeRuneInString(rest)
	return t.Ends || !query.IsMark(next)
}

// eachWordOfTerm calls visit with each word that may fit the term of a source.
func (c *Cursor) eachWordOfTerm(s source, visit func(foundWord)) {
	switch {
	case s.term.Whole():
		visit(foundWord{s.postings, s.term.Word, s.exact})
	case s.term.Starts:
		c.eachWordStarting(s.term.Term, visit)
	default:
		c.eachWordOf(s, visit)
	}
}

// eachWordStarting calls visit with each word that may start with the term.
func (c *Cursor) eachWordStarting(t query.Term, visit func(foundWord)) {
	prefix := t.Word
	add := func(start string) {
		var skips func(string) bool
		if t.Digits > 0 || t.NoMoreDigits {
			skips = func(common string) bool { return lacksDigits(t, start, common) }
		}
		c.walk(start, skips, func(key string, p Postings) bool {
			if !strings.HasPrefix(key, start) {
				return false
			}
			if isShortenedKey(key) || t.AllowsAfter(key[len(start):]) {
				visit(wordOf(key, p, t))
			}
			return true
		})
	}
	add(prefix)
	if isHex(prefix) {
		add(hexMark + prefix)
	}
	if len(prefix) > keptBytes {
		add(prefix[:keptBytes] + hashMark)
	}
}

// lacksDigits reports whether no key with this common start is the term's start and then the digits that it asks for.
func lacksDigits(t query.Term, start, common string) bool {
	// What follows the first keptBytes of a key may be the hash of a shortened word.
	rest, ok := strings.CutPrefix(common[:min(len(common), keptBytes)], start)
	if !ok {
		return false
	}
	digits := len(rest) - len(strings.TrimLeft(rest, "0123456789"))
	return digits < min(len(rest), t.Digits) || digits > t.Digits && t.NoMoreDigits
}
