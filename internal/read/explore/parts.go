package explore

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// Stages can make a batch's matches larger than a frame, so they are cut
	// once they pass partBytes. That leaves room for the longest line.
	partBytes = 4 << 20
	// maxBegun bounds the batches that a cursor has in part, of which each shard is busy with one.
	maxBegun = 2 * shardmap.MaxShards
)

// appendMatch adds a line to a batch's matches, or else cuts them before it and reports false.
func appendMatch(b *msg.TailedBatch, renderer *serve.Renderer, shard line.ShardID, dataset string, index uint32, r *line.Record) bool {
	if len(b.Lines) >= partBytes {
		b.Rest = index
		return false
	}
	b.Times = append(b.Times, r.Time)
	b.Lines = renderer.Append(b.Lines, shard, dataset, line.ID{Batch: b.ID, Index: index}, r)
	return true
}

// nextPart returns the index of a batch's first line that the tail has not passed.
func nextPart(begun []msg.BegunBatch, id line.BatchID) uint32 {
	if len(begun) == 0 {
		return 0
	}
	tag := tagOf(id)
	if i := slices.IndexFunc(begun, func(b msg.BegunBatch) bool { return b.Tag == tag }); i >= 0 {
		return begun[i].Next
	}
	return 0
}

// takePart notes that the tail has passed some of a batch, or the rest of it. It reports
// false if that is not the next part, as when two shards have a diverted batch.
func (p *progress) takePart(b *msg.TailedBatch) bool {
	if b.From != nextPart(p.begun, b.ID) {
		return false
	}
	tag := tagOf(b.ID)
	p.begun = slices.DeleteFunc(p.begun, func(b msg.BegunBatch) bool { return b.Tag == tag })
	if b.Rest != 0 {
		p.begun = withBegun(p.begun, msg.BegunBatch{Tag: tag, Next: b.Rest})
	}
	return true
}

// withBegun returns a longer copy of a list. A full one loses its oldest, which was left behind by a jump or an expiry.
func withBegun(begun []msg.BegunBatch, b msg.BegunBatch) []msg.BegunBatch {
	return append(slices.Clip(begun[max(0, len(begun)+1-maxBegun):]), b)
}
