package store

import "github.com/shardlight/shardlight/internal/storage/segment"

// CountValues adds to v the matches with from <= time < to.
func (n *Snapshot) CountValues(p *segment.Plan, from, to int64, v *segment.ValueCount) segment.Counter {
	return n.union(from, to, coldUse{plan: p, readsAll: true}).CountValues(n.visible(p).Masking(n.mask), from, to, v)
}
