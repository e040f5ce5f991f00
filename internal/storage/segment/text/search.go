package text

import (
	"sync"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// Search is what one leaf asks of the index. It is safe for concurrent use.
type Search struct {
	terms   []wantedTerm
	labels  []wantedLabel
	symbols []string
	// leaf is nil if the terms are all that is known.
	leaf *query.Node
	// oneTerm says that a string matches exactly when one of its words fits the one term.
	oneTerm   bool
	wordPairs func() wordPairs
	// chain is nil unless the leaf is a phrase that a chain of contexts may prove.
	chain *chain
	// phrase is nil unless the leaf is only text.
	phrase  *phrase
	literal func() literal
	// provers has idle ones.
	provers sync.Pool
}

// wantedTerm is a term, and the folded text that must stand around its word.
type wantedTerm struct {
	query.Term
	before, after string
	// phrase, if after is not empty, tells of the digits that follow that.
	phrase query.Term
}

// NewSearch prepares to look for some of a leaf's terms. The leaf may be nil.
func NewSearch(leaf *query.Node, terms []query.Term) *Search {
	s := &Search{leaf: leaf, terms: make([]wantedTerm, len(terms))}
	var phrases []query.Term
	if leaf != nil {
		phrases, s.oneTerm = leaf.Phrases, leaf.IsOneTerm() && leaf.Kind == query.Untyped
	}
	s.labels, s.chain, s.phrase = labelsOf(phrases), chainOf(leaf), phraseOf(leaf)
	s.wordPairs = sync.OnceValue(func() wordPairs { return wordPairsOf(phrases) })
	s.symbols = symbolsOf(phrases)
	s.literal = sync.OnceValue(func() literal { return literalOf(phrases) })
	for i, t := range terms {
		s.terms[i] = placeIn(phrases, t)
	}
	return s
}

// NewChoiceSearch prepares to look for the terms of one of a leaf's Choices. The strings that it is sure of match the whole leaf.
func NewChoiceSearch(leaf *query.Node, terms []query.Term) *Search {
	s := NewSearch(nil, terms)
	s.leaf = leaf
	return s
}

// placeIn returns a term with what stands around it in the first of the phrases that has it.
func placeIn(phrases []query.Term, t query.Term) wantedTerm {
	for _, p := range phrases {
		text := p.Word
		for start, end := 0, 0; start < len(text); start, end = end+1, end+1 {
			for end < len(text) && (isLetterOrDigit(text[end]) || text[end] >= utf8.RuneSelf) {
				end++
			}
			if text[start:end] != t.Word || t.Starts != (p.Starts || start > 0) || t.Ends != (p.Ends || end < len(text)) {
				continue
			}
			if end < len(text) {
				return wantedTerm{t, text[:start], text[end:], p}
			}
			// Two phrases may end with the same word and ask for different digits after it, as in /=5\d\d 5\d/.
			last := p
			last.Word, last.Starts = t.Word, t.Starts
			if last == t {
				return wantedTerm{Term: t, before: text[:start]}
			}
		}
	}
	return wantedTerm{Term: t}
}

func isDigit(c byte) bool         { return c-'0' <= 9 }
func isLetter(c byte) bool        { return c|0x20-'a' <= 'z'-'a' }
func isLetterOrDigit(c byte) bool { return isLetter(c) || isDigit(c) }

// agree reports whether some text, once in lower case, is the same as folded text for as long as both last.
func agree(text []byte, folded string) bool {
	for i, c := range text[:min(len(text), len(folded))] {
		if c != folded[i] && (c|0x20 != folded[i] || !isLetter(c)) {
			return false
		}
	}
	return true
}

// allows reports whether the term's phrase can stand around a word of some size that has this context.
func (t *wantedTerm) allows(c context, wordBytes int) bool {
	before, after := c.text()[:c.before()], c.text()[c.before()+wordBytes:]
	shared := min(len(before), len(t.before))
	if t.before != "" && shared == 0 || !agree(after, t.after) || !agree(before[len(before)-shared:], t.before[len(t.before)-shared:]) {
		return false
	}
	if next := len(t.after); next < len(after) && isDigit(after[next]) && !t.phrase.AllowsNext(after[next]) {
		return false
	}
	digitsEnd := len(after) + c.tail().digits()
	for at := min(len(after), len(t.after)); at <= digitsEnd; at++ {
		has := digitByte
		if at < len(after) {
			has = kindOf(after[at])
		} else if at == digitsEnd {
			has = kindsAfterDigits[c.tail().then()]
		}
		if has&t.wantsAt(at) == 0 {
			return false
		}
	}
	return true
}

// byteKinds is a set of what may stand at one place in a text.
type byteKinds uint8

const (
	digitByte byteKinds = 1 << iota
	letterByte
	gapByte
	endOfText

	anyKind = digitByte | letterByte | gapByte | endOfText
)

var kindsAfterDigits = [...]byteKinds{thenAnything: anyKind, thenEnd: endOfText, thenLetter: letterByte, thenGap: gapByte}

func kindOf(c byte) byteKinds {
	switch {
	case isDigit(c):
		return digitByte
	case isLetter(c):
		return letterByte
	}
	return gapByte
}

// wantsAt returns what may stand so many bytes after the term's word.
func (t *wantedTerm) wantsAt(at int) byteKinds {
	switch past := at - len(t.after); {
	case past < 0:
		return kindOf(t.after[at])
	case past < t.phrase.Digits:
		return digitByte
	case past == t.phrase.Digits && t.phrase.GoesOn:
		return letterByte | gapByte
	case past == t.phrase.Digits && t.phrase.NoMoreDigits:
		return anyKind &^ digitByte
	}
	return anyKind
}

// prover tells the contexts that are sure to match a leaf, by taking its automaton over them.
type prover struct {
	*query.Automaton
	starts []query.State
	// known remembers the answers of acceptsAll.
	known map[stateAndTail]bool
}

type stateAndTail struct {
	state query.State
	tail  uint16
}

// mayProve reports whether a context can be long enough to prove a match.
func (s *Search) mayProve() bool {
	const maxContextBytes = 30
	return s.leaf != nil && s.leaf.Kind == query.Untyped && len(s.leaf.Folded) <= maxContextBytes
}

// newProver returns a prover that is the caller's until release, or nil if no context can prove a match.
func (s *Search) newProver(meter *query.Meter) *prover {
	if !s.mayProve() {
		return nil
	}
	p, idle := s.provers.Get().(*prover)
	if !idle {
		automaton := s.leaf.NewAutomaton()
		if automaton == nil {
			return nil
		}
		// A context starts in a gap, or where a word may. Only an expression can tell that from the start of a value.
		p = &prover{automaton, []query.State{query.Initial}, map[stateAndTail]bool{}}
		if s.leaf.Op == query.Regexp {
			p.starts = automaton.Anywhere()
		}
	}
	p.Meter = meter
	return p
}

func (s *Search) release(p *prover) {
	const knownBytes = 16
	if p != nil && p.Keep(knownBytes*len(p.known)) {
		p.Meter = nil
		s.provers.Put(p)
	}
}

// proves reports whether every value with the context matches.
func (p *prover) proves(c context) bool {
	if p == nil || c.isFolded() {
		return false
	}
	starts := p.starts
	if c[0]&startsValueFlag != 0 {
		starts = []query.State{query.Initial}
	}
	for _, start := range starts {
		if !p.acceptsAll(p.Run(start, intern.String(c.text())), c.tail()) {
			return false
		}
	}
	return true
}

// acceptsAll reports whether every text that a tail stands for leads from a state to a match.
func (p *prover) acceptsAll(s query.State, t tail) bool {
	if s < query.Initial {
		return s == query.Accepted
	}
	accepts, known := p.known[stateAndTail{s, uint16(t)}]
	if known {
		return accepts
	}
	kinds, rest := kindsAfterDigits[t.then()], thenAnything
	if t.digits() > 0 {
		kinds, rest = digitByte, t-oneDigit
	}
	accepts = kinds&endOfText == 0 || p.End(s) == query.Accepted
	for c := byte(0); c < utf8.RuneSelf && accepts; c++ {
		switch {
		case kinds&kindOf(c) == 0 || c == '_' && t == thenGap+notUnderscore:
		case t == thenAnything: // An automaton accepts one step after the match has ended.
			accepts = p.Step(s, rune(c)) == query.Accepted
		default:
			accepts = p.acceptsAll(p.Step(s, rune(c)), rest)
		}
	}
	p.Meter.Spend(utf8.RuneSelf)
	p.known[stateAndTail{s, uint16(t)}] = accepts
	return accepts
}
