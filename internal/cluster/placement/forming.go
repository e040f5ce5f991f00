package placement

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// holdsUp reports whether a forming shard's member is in the way. One that has lines to
// give is wanted even if its disk takes no more.
func (v View) holdsUp(s *shardmap.Shard, n nodeID) bool {
	reports := v.Reports[s.ID]
	return !v.Nodes[n].Up || s.Unusable(n, reports) || reports[n].Failing && !s.Indispensable(n)
}

// reform replaces the members that have held up a forming shard for long, as far as it may go on without them.
func (r *round) reform(s shardmap.Shard) (shardmap.Shard, bool) {
	w, reports := &r.shards[s.ID], r.Reports[s.ID]
	if len(w.out) == 0 || len(w.out) == len(s.Members) || r.now-w.outSince < r.policy.BalanceAfter {
		return s, false
	}
	stay := slices.DeleteFunc(slices.Clone(s.Members), func(n nodeID) bool { return slices.Contains(w.out, n) })
	if _, ok := s.Reform(stay, reports); !ok {
		return s, false
	}
	members := r.intended().fill(int(s.ID), stay, slices.Concat(w.out, r.tooSmallFor(int(s.ID)))...)
	if len(members) < 2 {
		return s, false // a lone member would serve nothing
	}
	return s.Reform(members, reports)
}
