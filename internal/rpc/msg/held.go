package msg

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func init() {
	register(func() Message { return new(AskHeld) })
	register(func() Message { return new(Held) })
}

// AskHeld asks a replica, on the ingest lane, whether it holds any of some batches.
type AskHeld struct {
	Shard line.ShardID
	Refs  []line.BatchRef
	// Lease asks only for the node's Progress, by which the gateway will go for LeaseTime.
	Lease bool
}

// Kind implements Message.
func (*AskHeld) Kind() Kind { return 30 }

// Walk implements Message.
func (m *AskHeld) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Shard)
	pb.Refs(c, 2, &m.Refs)
	pb.Bool(c, 10, &m.Lease)
}

// Held answers AskHeld.
type Held struct {
	Any bool
	// Proven means that the replica was, and could read its index. Two such replicas hold every saved batch between them.
	Proven bool
	// Rules is the revision of the node's rules at ingest.
	Rules settings.Revision
	// Progress is that of the node's map, if a lease was asked for.
	Progress shardmap.Progress
}

// Kind implements Message.
func (*Held) Kind() Kind { return 31 }

// Walk implements Message.
func (m *Held) Walk(c *pb.Codec) {
	pb.Bool(c, 1, &m.Any)
	pb.Bool(c, 2, &m.Proven)
	pb.Uint(c, 3, &m.Rules.Era)
	pb.Int(c, 4, &m.Rules.At)
	pb.Struct(c, 5, &m.Progress)
}
