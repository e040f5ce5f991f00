package msg

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func init() {
	register(
		func() Message { return new(Poll) },
		func() Message { return new(Polled) },
	)
}

// Poll asks, for many tails at once, what their queries match in the batches since the last Poll.
type Poll struct {
	Ask
	// Plans are each a query.Encoded.
	Plans []string
	// Bookmarks are those of the last reply. With none, the replica starts at its end.
	Bookmarks []Cursor
	// Bytes is the credit of all the plans together.
	Bytes int
}

func (*Poll) Kind() Kind { return 66 }
func (m *Poll) Walk(c *pb.Codec) {
	m.WalkAsk(c)
	pb.Strings(c, 8, &m.Plans)
	pb.Structs(c, 9, &m.Bookmarks)
	pb.Uint(c, 10, &m.Bytes)
}

// Polled answers a Poll. It covers the replica's log from After to its end, where it has no hole.
type Polled struct {
	Answer
	After line.Pos
	// These are as in a Tailed with no More. Bookmarks has only those of the present replicas.
	Bookmarks, Settled, Held []Cursor
	Horizon                  LogHorizon
	// Matches has an element for each plan, in their order, unless that surely matches nothing.
	Matches []PolledMatches
}

func (*Polled) Kind() Kind { return 67 }
func (m *Polled) Walk(c *pb.Codec) {
	m.WalkAnswer(c)
	pb.Uint(c, 8, &m.After)
	pb.Structs(c, 9, &m.Bookmarks)
	pb.Structs(c, 10, &m.Settled)
	pb.Structs(c, 11, &m.Held)
	pb.Int(c, 12, &m.Horizon.Arrival)
	pb.Structs(c, 13, &m.Matches)
	pb.Int(c, 14, &m.Horizon.ColdMillis)
}

// PolledMatches is what a Poll found for the plan with an index.
type PolledMatches struct {
	Plan    int
	Outcome PollOutcome
	Batches []TailedBatch
}

// Walk lists the fields.
func (m *PolledMatches) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Plan)
	pb.Uint(c, 2, &m.Outcome)
	pb.Structs(c, 3, &m.Batches)
}

// PollOutcome says whether Batches has all of a plan's matches. If not, its tails must ask for themselves.
type PollOutcome uint8

// The outcomes.
const (
	PollMatched PollOutcome = iota
	// PollOverflowed means that the matches do not fit the credit.
	PollOverflowed
	// PollCostly means that the plan would have held up the others.
	PollCostly
	// PollSkipped means that the time ran out, or that the answer depends on the tail.
	PollSkipped
)
