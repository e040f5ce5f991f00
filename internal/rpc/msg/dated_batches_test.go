package msg

import (
	"bytes"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func TestDatedBatchesAreNamedUnderTheirReplysSeed(t *testing.T) {
	named, other := line.BatchID{1}, line.BatchID{2}
	replies := []DatedBatches{{First: 1, Seed: 7}, {First: 1, Seed: 1 << 63}}
	for i := range replies {
		replies[i].Add(named)
		replies[i].Single(other)
		var got DatedBatches
		if err := pb.Decode(pb.Append(nil, &replies[i]), &got); err != nil || !got.Names(named) || got.Names(other) ||
			!got.Covers(line.BatchRef{ID: other}) || got.Covers(line.BatchRef{ID: named}) {
			t.Errorf("%+v arrives as %+v: %v", replies[i], got, err)
		}
	}
	if bytes.Equal(replies[0].Hashes, replies[1].Hashes) {
		t.Error("the seed does not change the hash")
	}
}
