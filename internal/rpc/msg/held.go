package msg

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func init() {
	register(func() Message { return new(AskHeld) })
	register(func() Message { return new(Held) })
}

// AskHeld asks a replica, on the ingest lane, whether it holds any of some batches.
type AskHeld struct {
	Shard line.ShardID
	Refs  []line.BatchRef
}

// Kind implements Message.
func (*AskHeld) Kind() Kind { return 30 }

// Walk implements Message.
func (m *AskHeld) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Shard)
	pb.Refs(c, 2, &m.Refs)
}

// Held answers AskHeld.
type Held struct {
	Any bool
	// Proven means that the replica was, and could read its index. Two such replicas hold every saved batch between them.
	Proven bool
}

// Kind implements Message.
func (*Held) Kind() Kind { return 31 }

// Walk implements Message.
func (m *Held) Walk(c *pb.Codec) {
	pb.Bool(c, 1, &m.Any)
	pb.Bool(c, 2, &m.Proven)
}
