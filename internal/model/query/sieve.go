package query

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/base/find"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
)

// Sieve holds the folded text of a few lines, and so rules out many filters for the price of reading those once.
// It goes by Terms, as an index does. The zero value is ready for Reset.
type Sieve struct {
	text, scratch []byte
	// hidesNames says that a line may have names that are not those of its fields.
	hidesNames bool
	// words, unless it is nil, has the hash of each word of the text, and only whole words are looked for.
	words map[uint64]struct{}
}

// ResetToWords is Reset for many lines and very many filters. Each filter then costs a few look-ups, and fewer are ruled out.
func (s *Sieve) ResetToWords(records []line.Record) {
	s.Reset(records)
	s.words = map[uint64]struct{}{}
	add := func(word []byte) { s.words[xxh3.Hash(word)] = struct{}{} }
	for i := range records {
		IndexWords(records[i].Message, &s.scratch, add)
		for _, f := range records[i].Fields {
			IndexWords(f.Name, &s.scratch, add)
			IndexWords(f.Value, &s.scratch, add)
		}
	}
}

func (s *Sieve) lacks(t Term) bool {
	if s.words == nil {
		return find.Index(s.text, t.Word) < 0
	}
	_, has := s.words[xxh3.HashString(t.Word)]
	return t.Whole() && !has
}

// Reset puts some lines in place of the last.
func (s *Sieve) Reset(records []line.Record) {
	s.text, s.hidesNames, s.words = s.text[:0], false, nil
	add := func(folded []byte) { s.text = append(append(s.text, folded...), '\n') }
	for i := range records {
		IndexTexts(records[i].Message, &s.scratch, add)
		for _, f := range records[i].Fields {
			IndexTexts(f.Name, &s.scratch, add)
			IndexTexts(f.Value, &s.scratch, add)
			s.hidesNames = s.hidesNames || pushed.IsHidden(f.Name)
		}
	}
}

// MayMatch is false only if the filter matches none of the lines.
func (s *Sieve) MayMatch(n *Node) bool {
	switch n.Op {
	case And:
		return !slices.ContainsFunc(n.Children, func(child *Node) bool { return !s.MayMatch(child) })
	case Or:
		return slices.ContainsFunc(n.Children, s.MayMatch)
	case OrInName:
		return s.hidesNames || s.MayMatch(n.Children[0])
	case Not, InText, OfPattern:
		return true
	}
	return !slices.ContainsFunc(n.Terms, s.lacks)
}
