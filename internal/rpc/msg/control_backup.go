package msg

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func init() {
	register(
		func() Message { return new(Export) },
		func() Message { return new(Exported) },
	)
}

// Export asks a replica for the next page of a shard's batches, for a backup. The fields 6 and 8 are retired.
type Export struct {
	Shard line.ShardID
	// Session is 0 at first, and then names the snapshot that the first page took.
	Session uint64
	After   line.Pos
	// Since leaves out batches that arrived before it, in Unix nanoseconds.
	Since int64
	// GrowthStep, unless 0, is that of the map with which the backup began. A replica with a later fence refuses.
	GrowthStep uint64
	// CountBefore, unless 0, asks only how many lines of the Dataset arrived before it.
	CountBefore int64
	Dataset     line.Dataset
	// SinceAgo, unless 0, asks only how much further a backup must read, if it is to reach back so long.
	SinceAgo time.Duration
}

func (*Export) Kind() Kind { return 90 }
func (m *Export) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Shard)
	pb.Uint(c, 2, &m.Session)
	pb.Uint(c, 3, &m.After)
	pb.Int(c, 4, &m.Since)
	pb.Int(c, 5, &m.CountBefore)
	pb.Int(c, 7, &m.SinceAgo)
	pb.Uint(c, 12, &m.GrowthStep)
	pb.Uint(c, 13, &m.Dataset)
}

// Exported answers Export. The fields 6 and 32 are retired.
type Exported struct {
	Session uint64
	UpTo    line.Pos
	Done    bool
	Batches []*line.Batch
	// Lines answers CountBefore. Unless Done, it is only a lower bound.
	Lines int64
	// Further answers SinceAgo.
	Further time.Duration
	// Deletions are those that the replica hides, and Blanks is how many lines of Batches they have.
	Deletions []deletion.ID
	Blanks    int64
	// Estimated says that the answer to CountBefore lacks only about ColdLines, which are in the archive.
	Estimated bool
	ColdLines int64
}

func (*Exported) Kind() Kind { return 91 }
func (m *Exported) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Session)
	pb.Uint(c, 2, &m.UpTo)
	pb.Bool(c, 3, &m.Done)
	pb.Batches(c, 4, &m.Batches)
	pb.Int(c, 5, &m.Lines)
	pb.Int(c, 7, &m.Further)
	pb.Bool(c, 20, &m.Estimated)
	pb.Int(c, 21, &m.ColdLines)
	pb.List(c, 30, &m.Deletions, walkDeletionID)
	pb.Uint(c, 31, &m.Blanks)
}

func walkDeletionID(c *pb.Codec, id *deletion.ID) { pb.Array(c, 1, id[:]) }
