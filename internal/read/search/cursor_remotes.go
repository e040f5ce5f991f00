package search

import (
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// remoteGaps is what a cursor knows of one remote. A cursor's subject names its remotes, so their order is the same on each page.
type remoteGaps struct {
	// all says that an earlier page may have passed over lines of any shard. Otherwise shards has a bit for each such shard.
	all    bool
	shards shardSet
}

func walkRemoteGaps(codec *pb.Codec, gaps *remoteGaps) {
	pb.Bool(codec, 1, &gaps.all)
	pb.Bytes(codec, 2, (*[]byte)(&gaps.shards))
}

// recallRemoteGaps has the verdict lack what earlier pages lacked of the remotes' shards. It returns the remotes that they lacked whole.
func (c *Call) recallRemoteGaps(at *cursor) (whole []line.ShardID) {
	for i, gaps := range at.remotes[:min(len(at.remotes), c.Remotes())] {
		source := line.ShardID(c.Shards + i)
		if gaps.all {
			whole = append(whole, source)
		}
		for shard := range line.ShardID(min(8*len(gaps.shards), shardmap.MaxShards)) {
			if gaps.shards.has(shard) {
				c.Fanout.Lacks(source, api.Missing{Shard: int(shard), Reason: reasonEarlierPage})
			}
		}
	}
	return whole
}

// noteRemoteGaps adds to a cursor what a page may have passed over in the remotes.
func (c *Call) noteRemoteGaps(at *cursor, outcome Outcome) {
	at.remotes = append(slices.Clone(at.remotes), make([]remoteGaps, c.Remotes())...)[:c.Remotes()]
	for i := range at.remotes {
		gaps, source := &at.remotes[i], line.ShardID(c.Shards+i)
		gaps.all = gaps.all || outcome.Shards[source] == Gap || c.Fanout.Unproven(source)
		for _, m := range c.Fanout.Lacking(source) {
			gaps.shards.add(line.ShardID(m.Shard))
		}
	}
}
