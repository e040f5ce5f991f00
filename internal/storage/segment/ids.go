package segment

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
)

// maxAlternatives bounds the look-ups for an OR of IDs.
const maxAlternatives = 16

// NeededIDs returns lists of keys, as WriteWithIDs gives them. A segment has no match unless it has one key from each list.
// The lists that are likeliest to be rare come first.
func (p *Plan) NeededIDs() [][]uint64 { return p.root.neededIDs() }

func (n *node) neededIDs() (lists [][]uint64) {
	switch {
	case n.leaf != nil:
		for _, key := range n.leaf.IDs {
			lists = append(lists, []uint64{key})
		}
	case n.op == query.And:
		longestFirst := func(a, b *node) int { return cmp.Compare(b.length(), a.length()) }
		for _, child := range slices.SortedStableFunc(slices.Values(n.children), longestFirst) {
			lists = append(lists, child.neededIDs()...)
		}
	case n.op == query.Or && len(n.children) > 0:
		var either []uint64
		for _, child := range n.children {
			own := child.neededIDs()
			if own == nil || len(either)+len(own[0]) > maxAlternatives {
				return nil
			}
			either = append(either, own[0]...)
		}
		lists = append(lists, either)
	}
	return lists
}
