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
	// Rules is the revision that the batches in question were made before.
	Rules settings.Revision
	// WantPayload asks for that of the batch that is found, with its ID and arrival.
	WantPayload bool
	// IsReceipt says that the Refs are of receipts, which spares the archive's segments of lines.
	IsReceipt bool
	// Intact, unless 0, counts only a batch of which no line is deleted, at a replica that has so many deletes.
	Intact int
	// Prefix, if set, asks only whether a delete lists a batch whose ID begins so, and whose lines lie from the first Ref's time to Until.
	Prefix []byte
	Until  int64
	// SurveyFrom, unless 0, asks for Ahead and Diverted, once the replica has those Rules.
	SurveyFrom int64
	// Lease asks only for the node's Progress, by which the gateway will go for LeaseTime.
	Lease bool
	// Exchange only hands the node a gateway's whole Surveys, and asks for its own.
	Exchange bool
	Surveys  []byte
}

// Kind implements Message.
func (*AskHeld) Kind() Kind { return 30 }

// Walk implements Message.
func (m *AskHeld) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Shard)
	pb.Refs(c, 2, &m.Refs)
	pb.Bool(c, 10, &m.Lease)
	pb.Struct(c, 11, &m.Rules)
	pb.Int(c, 12, &m.SurveyFrom)
	pb.Bool(c, 15, &m.Exchange)
	pb.Bytes(c, 16, &m.Surveys)
	pb.Bool(c, 17, &m.WantPayload)
	pb.Uint(c, 18, &m.Intact)
	pb.Bool(c, 19, &m.IsReceipt)
	pb.Bytes(c, 21, &m.Prefix)
	pb.Int(c, 22, &m.Until)
}

// Held answers AskHeld.
type Held struct {
	Any     bool
	Payload string
	ID      line.BatchID
	Arrival int64
	// Expired means that the replica still has one that has expired.
	Expired bool
	// Undecided means that the replica has a batch that may be Intact, but lacks a delete to tell by.
	Undecided bool
	// Proven means that the replica was, and could read its index. Two such replicas hold every saved batch between them.
	Proven bool
	// The answer covers every batch that this replica will take under rules before Rules, and that any member will before Settled.
	Rules, Settled settings.Revision
	// Ahead covers the earliest time of each batch, from SurveyFrom on, and Past every time. Diverted covers the times of the diverted ones.
	Ahead, Past, Diverted []shardmap.Span
	// Surveys answers an Exchange.
	Surveys []byte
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
	pb.Struct(c, 6, &m.Settled)
	pb.Structs(c, 7, &m.Ahead)
	pb.Structs(c, 8, &m.Diverted)
	pb.Structs(c, 9, &m.Past)
	pb.Bytes(c, 10, &m.Surveys)
	pb.String(c, 11, &m.Payload)
	pb.Bool(c, 12, &m.Expired)
	pb.Array(c, 13, m.ID[:])
	pb.Int(c, 14, &m.Arrival)
	pb.Bool(c, 20, &m.Undecided)
}
