package query

import (
	"slices"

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
}

// Reset puts some lines in place of the last.
func (s *Sieve) Reset(records []line.Record) {
	s.text, s.hidesNames = s.text[:0], false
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
	return !slices.ContainsFunc(n.Terms, func(t Term) bool { return find.Index(s.text, t.Word) < 0 })
}
