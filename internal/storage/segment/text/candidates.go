package text

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Candidates are the strings that may have some words.
type Candidates struct {
	// Set is nil if there is no candidate, or if All is set.
	Set rowset.Set
	// All says that nothing is ruled out.
	All bool
	// Exact says that every candidate has what was asked for, but perhaps those in Unsure, which may be nil.
	Exact  bool
	Unsure rowset.Set
}

// cost is about a nanosecond. It weighs reading more of the index against testing more strings.
type cost int

const (
	costOfPostingByte cost = 3
	costOfRead        cost = 1000
	costOfString      cost = 100
	costOfBlock       cost = 2500
	// A search for a prefix reads the postings of all the keys in its chunks. One for a piece reads
	// the chunks that the grams leave, and few postings unless the piece is short.
	costOfPrefixChunk cost = 100 * chunkKeys
	costOfPieceChunk  cost = 25 * chunkKeys
	tellingPieceBytes      = 3
)

// costOfTesting returns what it takes to read and test those of the candidates that are wanted, if so many of all strings are.
func (c *Cursor) costOfTesting(found Candidates, wanted int) cost {
	if found.All {
		return cost(wanted)*costOfString + cost(min(wanted, c.firsts.Len()))*costOfBlock
	}
	count, words := 0, 0
	for _, word := range found.Set {
		ones := bits.OnesCount64(word)
		count, words = count+ones, words+min(ones, 1)
	}
	count = (count*wanted + c.store.Len - 1) / c.store.Len
	blocks := words * max(1, c.firsts.Len()/len(found.Set))
	return cost(count)*costOfString + cost(min(count, blocks))*costOfBlock
}

// source is a way to the strings that have one term.
type source struct {
	term query.Term
	cost cost
	// postings and exact are for a whole word.
	postings Postings
	exact    bool
	// chunks are for a piece that need not start its word.
	chunks []run
	// joints, if set, stands in place of a term.
	joints *Joints
}

func (c *Cursor) sourceOf(t query.Term) source {
	s := source{term: t}
	switch {
	case t.Whole():
		s.postings, s.exact = c.Word(t.Word)
		s.cost = cost(s.postings.size) * costOfPostingByte
	case t.Starts:
		s.cost = c.chunksStarting(t.Word) * costOfPrefixChunk
		if isHex(t.Word) {
			// Each digit that must follow lets the walk pass over about a third of the chunks.
			s.cost += c.chunksStarting(hexMark+t.Word) * costOfPrefixChunk / cost(1+min(t.Digits, 2))
		}
	default:
		perChunk := costOfPieceChunk
		if len(t.Word) < tellingPieceBytes {
			perChunk = costOfPrefixChunk
		}
		s.chunks = c.chunksFor(t)
		for _, r := range s.chunks {
			s.cost += costOfRead + cost(r.to-r.from)*perChunk
		}
	}
	return s
}

func (c *Cursor) chunksStarting(prefix string) cost {
	return cost(1 + c.starts.Search(sortKey(prefix+"\xff")) - c.starts.Search(sortKey(prefix)))
}

// Candidates returns the strings that may have a word for each of the terms, and the joints, which may be nil.
// The caller wants to know of about so many strings, and tests the candidates
// among them. So a term is left out if it would cost more than those tests.
func (c *Cursor) Candidates(terms []query.Term, joints *Joints, wanted int, sets *rowset.Arena) Candidates {
	sources := make([]source, len(terms), len(terms)+1)
	for i, t := range terms {
		sources[i] = c.sourceOf(t)
		if t.Whole() && sources[i].postings.Empty() {
			return Candidates{}
		}
	}
	if joints != nil && len(joints.rows) > 0 && c.store.Joints.exists() {
		sources = append(sources, source{joints: joints, cost: cost(len(joints.rows)+4) * costOfRead})
	}
	slices.SortStableFunc(sources, func(a, b source) int { return cmp.Compare(a.cost, b.cost) })
	found := Candidates{All: true}
	for _, s := range sources {
		if s.cost >= c.costOfTesting(found, wanted) {
			break
		}
		more := c.read(s, sets)
		if found.All {
			found = more
		} else {
			found.Set.And(more.Set)
		}
	}
	found.Exact = found.Exact && len(terms) == 1
	return found
}

func (c *Cursor) read(s source, sets *rowset.Arena) Candidates {
	if s.joints != nil {
		return Candidates{Set: c.stringsWith(s.joints, sets)}
	}
	found := Candidates{Set: sets.New(c.store.Len)}
	if s.term.Whole() {
		c.AddTo(found.Set, s.postings)
		found.Exact = s.exact
		return found
	}
	found.Exact, found.Unsure = true, sets.New(c.store.Len)
	if s.term.Starts {
		c.addPrefix(found.Set, found.Unsure, s.term)
	} else {
		c.addPiece(found.Set, found.Unsure, s.term, s.chunks)
	}
	return found
}

// addPrefix adds to set the strings that may have a word that starts with the term, and to unsure those of them that may not.
func (c *Cursor) addPrefix(set, unsure rowset.Set, t query.Term) {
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
				c.addKey(set, unsure, key, p)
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
	if t.NoMoreDigits {
		c.AddTo(unsure, c.lookup(selectorsKey))
	}
	set.Or(unsure)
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
