package text

import (
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Colours says what a vocabulary knows of the strings that have an ESC.
type Colours uint8

const (
	coloursUnknown Colours = iota // The segment is from before colouredKey, so any string may have one.
	coloursAbsent
	coloursListed
)

// MayHaveColours is false if no string has a value with an ESC.
func (c *Cursor) MayHaveColours() bool { return c.store.Vocabulary.Colours != coloursAbsent }

// AllowForColours corrects the candidates of a verbatim leaf. The index has values
// without their colour codes, so it cannot be sure of what the bytes of those match.
func (c *Cursor) AllowForColours(leaf *query.Node, found Candidates, sets *rowset.Arena) Candidates {
	switch {
	case !leaf.IsVerbatim() || !c.MayHaveColours() || !found.All && found.Set == nil:
		return found
	case c.store.Vocabulary.Colours != coloursListed:
		found.Sure = nil
		return found
	}
	coloured := sets.New(c.store.Len)
	c.AddTo(coloured, c.lookup(colouredKey))
	if leaf.IsColoured() {
		if !found.All {
			coloured.And(found.Set)
		}
		return Candidates{Set: coloured}
	}
	if found.Sure != nil {
		found.Sure.AndNot(coloured)
	}
	return found
}
