package explore

import (
	"iter"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// homeOf returns the shard that lists a batch which was met on another, or on the same.
func (p *progress) homeOf(met line.ShardID, b *msg.TailedBatch) line.ShardID {
	if b.Diverted && int(b.Home) < len(p.shards) {
		return b.Home
	}
	return met
}

// otherHomes returns the shards under which the tail has any copy of a batch that was saved by another map. See shardmap.Strays.
func (p *progress) otherHomes(met line.ShardID, b *msg.TailedBatch) []line.ShardID {
	own, homes := p.homeOf(met, b), p.strays.Homes(b.BatchRef)
	if !slices.Contains(homes, own) { // It has no key.
		return nil
	}
	return slices.DeleteFunc(homes, func(home line.ShardID) bool { return home == own || int(home) >= len(p.shards) })
}

// lists reports whether the tail lists a batch as shown.
func (p *progress) lists(listed listedTags, met line.ShardID, b *msg.TailedBatch) bool {
	tag := tagOf(b.ID)
	listedAt := func(home line.ShardID) bool { return listed.of(&p.shards[home])[tag] }
	return listedAt(p.homeOf(met, b)) || slices.ContainsFunc(p.otherHomes(met, b), listedAt)
}

// spansOf yields the spans in which the tail may have forgotten that it showed a batch, each with its shard.
func (p *progress) spansOf(met line.ShardID, b *msg.TailedBatch) iter.Seq2[line.ShardID, msg.Forgotten] {
	return func(yield func(line.ShardID, msg.Forgotten) bool) {
		own := p.homeOf(met, b)
		for _, home := range append([]line.ShardID{own}, p.otherHomes(met, b)...) {
			for _, f := range p.shards[home].forgotten {
				oneMayBeAStray := min(b.Arrival, earliestArrival(f, b)) <= p.strays.Until/millisecond
				if wasShown(f) && f.Covers(b) && (home == own || oneMayBeAStray) && !yield(home, f) {
					return
				}
			}
		}
	}
}
