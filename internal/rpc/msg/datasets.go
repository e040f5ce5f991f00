package msg

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// Intake is what one gateway takes in for a dataset.
type Intake struct {
	Dataset string
	// These are of the requests saved in the last few seconds.
	LinesPerSecond, BytesPerSecond uint64
	// Drawn is the bytes that the gateway has drawn from the dataset's quota since it started.
	Drawn uint64
	// Slowed means that the quota has lately held senders back for most of the time.
	Slowed bool
	// Overdrawn means that a sender has lately been let past the quota.
	Overdrawn bool
}

// Walk implements pb.Walker.
func (i *Intake) Walk(c *pb.Codec) {
	pb.String(c, 1, &i.Dataset)
	pb.Uint(c, 2, &i.LinesPerSecond)
	pb.Uint(c, 3, &i.BytesPerSecond)
	pb.Uint(c, 4, &i.Drawn)
	pb.Bool(c, 5, &i.Slowed)
	pb.Bool(c, 6, &i.Overdrawn)
}

// Misdirected is a sender that a gateway has lately refused, for the dataset that it named.
type Misdirected struct {
	// Dataset is that name, which may be nobody's. Sender is the name of its token, or else its address.
	Dataset, Sender, Reason string
}

// Walk implements pb.Walker.
func (m *Misdirected) Walk(c *pb.Codec) {
	pb.String(c, 1, &m.Dataset)
	pb.String(c, 2, &m.Sender)
	pb.String(c, 3, &m.Reason)
}

// Allowance is one gateway's part of a dataset's quota, in millionths of the quota's average rate.
type Allowance struct {
	Dataset string
	// Now includes what the dataset has saved up. Steady does not, and serves once control has stopped answering.
	Now, Steady uint64
}

// WholeQuota is the allowance of a gateway that has a quota to itself.
const WholeQuota = 1_000_000

// Walk implements pb.Walker.
func (a *Allowance) Walk(c *pb.Codec) {
	pb.String(c, 1, &a.Dataset)
	pb.Uint(c, 2, &a.Now)
	pb.Uint(c, 3, &a.Steady)
}

// Holding is how much of a dataset a node has, in all its replicas.
type Holding struct {
	Dataset      line.Dataset
	Lines, Bytes uint64
}

// Walk implements pb.Walker.
func (h *Holding) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &h.Dataset)
	pb.Uint(c, 2, &h.Lines)
	pb.Uint(c, 3, &h.Bytes)
}
