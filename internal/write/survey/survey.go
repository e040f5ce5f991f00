// Package survey keeps what the shards held at each change of the rules or datasets.
//
// That lets a gateway tell that a request is no retry from before the change, even if the shard that would have its first try is missing.
package survey

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const maxSpans, maxDivertedSpans = 32, 4

// Survey tells of the batches that were made by rules before a revision.
type Survey struct {
	Rules settings.Revision
	// Restored is when a restore into the whole cluster last began or ended. The next one makes the survey void.
	Restored int64
	// From is when the survey began. Such a batch's earliest time lies in past if it is before then, and otherwise in ahead.
	From int64
	// KnowsPast is false if a node may have been of a release that tells nothing of past.
	KnowsPast   bool
	past, ahead []shardmap.Span
	diverted    []divertedSpan
}

// divertedSpan covers the times of some batches for which a shard stood in.
type divertedSpan struct {
	shard line.ShardID
	times shardmap.Span
}

// With returns a survey that has one more shard's answers.
func (s *Survey) With(shard line.ShardID, answers []*msg.Held) *Survey {
	next := *s
	next.past, next.ahead, next.diverted = slices.Clone(s.past), slices.Clone(s.ahead), slices.Clip(s.diverted)
	var diverted []shardmap.Span
	for _, a := range answers {
		next.past, next.ahead = addAll(next.past, a.Past, maxSpans), addAll(next.ahead, a.Ahead, maxSpans)
		diverted = addAll(diverted, a.Diverted, maxDivertedSpans)
	}
	for _, span := range diverted {
		next.diverted = append(next.diverted, divertedSpan{shard, span})
	}
	return &next
}

func addAll(spans, added []shardmap.Span, most int) []shardmap.Span {
	for _, span := range added {
		spans = shardmap.AddSpan(spans, span, most)
	}
	return spans
}

// MayHave reports whether there may be a batch with that earliest time.
func (s *Survey) MayHave(minTime int64) bool {
	has := func(span shardmap.Span) bool { return span.Has(max(minTime, 0)) }
	if minTime >= s.From {
		return slices.ContainsFunc(s.ahead, has)
	}
	return !s.KnowsPast || slices.ContainsFunc(s.past, has)
}

// StandIns returns the shards that may have a diverted batch with that earliest time.
func (s *Survey) StandIns(minTime int64) (shards []line.ShardID) {
	for _, d := range s.diverted {
		if d.times.Has(max(minTime, 0)) {
			shards = append(shards, d.shard)
		}
	}
	return shards
}

// Walk implements pb.Walker.
func (s *Survey) Walk(c *pb.Codec) {
	pb.Struct(c, 1, &s.Rules)
	pb.Int(c, 2, &s.From)
	pb.Structs(c, 3, &s.ahead)
	pb.Structs(c, 4, &s.diverted)
	pb.Int(c, 5, &s.Restored)
	pb.Bool(c, 6, &s.KnowsPast)
	pb.Structs(c, 7, &s.past)
}

// Walk implements pb.Walker.
func (d *divertedSpan) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &d.shard)
	pb.Struct(c, 2, &d.times)
}
