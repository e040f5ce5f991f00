package msg

import (
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/pb"
)

func init() {
	register(
		func() Message { return new(Export) },
		func() Message { return new(Exported) },
	)
}

// Export asks a replica for the next page of a shard's batches, for a backup.
type Export struct {
	Shard line.ShardID
	// Session is 0 at first, and then names the snapshot that the first page took.
	Session uint64
	After   line.Pos
	// Since leaves out batches that arrived before it, in Unix nanoseconds.
	Since int64
}

func (*Export) Kind() Kind { return 90 }
func (m *Export) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Shard)
	pb.Uint(c, 2, &m.Session)
	pb.Uint(c, 3, &m.After)
	pb.Int(c, 4, &m.Since)
}

// Exported answers Export.
type Exported struct {
	Session uint64
	UpTo    line.Pos
	Done    bool
	Batches []*line.Batch
}

func (*Exported) Kind() Kind { return 91 }
func (m *Exported) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Session)
	pb.Uint(c, 2, &m.UpTo)
	pb.Bool(c, 3, &m.Done)
	pb.Batches(c, 4, &m.Batches)
}
