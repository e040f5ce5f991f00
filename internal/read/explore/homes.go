package explore

import (
	"iter"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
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
// If expired is set, the copy that it showed may be one that had expired by the time of a growth, whose survey so missed it.
func (p *progress) spansOf(met line.ShardID, b *msg.TailedBatch, expired bool) iter.Seq2[line.ShardID, msg.Forgotten] {
	return func(yield func(line.ShardID, msg.Forgotten) bool) {
		own := p.homeOf(met, b)
		for _, home := range append([]line.ShardID{own}, p.otherHomes(met, b)...) {
			for _, f := range p.shards[home].forgotten {
				oneMayBeAStray := p.strays.Until != 0 && min(b.Arrival, earliestArrival(f, b)) <= p.strays.Until/millisecond
				mayBeThere := home == own || oneMayBeAStray || expired && p.precedesGrowth(earliestArrival(f, b))
				if wasShown(f) && f.Covers(b) && mayBeThere && p.seen.mayHave(home, b) && !yield(home, f) {
					return
				}
			}
		}
	}
}

// precedesGrowth reports whether a batch with that arrival may have been given its home before some growth.
func (p *progress) precedesGrowth(arrival int64) bool {
	return slices.ContainsFunc(p.strays.Growths, func(g shardmap.Growth) bool { return arrival <= g.From/millisecond })
}
