package ingest

import (
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A pair's arbiter has no lines, so only marks can tell it that a member which answers alone has gone back.

// oweMarks has the next Tick show a shard's marks to its arbiter, if it has one.
func (r *Router) oweMarks(shard line.ShardID) {
	if r.layout.Shards[shard].Arbitration.Stands() {
		r.marksOwed[shard] = true
	}
}

// noteNewTerms is for a layout that has taken the place of old, which may be nil.
func (r *Router) noteNewTerms(old *shardmap.Map) {
	for i := range r.layout.Shards {
		if s := &r.layout.Shards[i]; old != nil && i < len(old.Shards) && old.Shards[i].Arbitration.Term != s.Arbitration.Term {
			r.oweMarks(s.ID)
		}
	}
}

func (r *Router) showMarksToArbiters() {
	if len(r.marksOwed) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(r.marksOwed)) {
		shard := &r.layout.Shards[id]
		if m := r.marksOf(shard); r.ShowMarks != nil && shard.Arbitration.Stands() && len(m.Marks)+len(m.WithEnded) > 0 {
			r.ShowMarks(shard.Arbitration.Arbiter, m)
		}
	}
	clear(r.marksOwed)
}

func (r *Router) marksOf(shard *shardmap.Shard) *msg.ShowMarks {
	return &msg.ShowMarks{Shard: shard.ID, Marks: r.Saved.Of(shard.ID), WithEnded: r.Saved.WithEnded(shard)}
}
