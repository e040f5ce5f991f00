// Package sum adds up what the shards have counted: counts, statistics, patterns and sorted lines.
// Every number in an answer is exact over the sources that the answer does not name as missing, and is never too high.
//
// A source is whatever answers a msg.Count with partial sums that merge exactly, which each shard does.
// Three things work together:
//
//   - A strategy decides what to ask. It is a small value that names a pass, which is one request to every
//     source, and names the next pass once it has the sums. It never asks a source itself.
//   - The driver (driver.go) makes the passes. It tries a question's strategies in turn, until one suits
//     the lines, and keeps the rule that an answer lacks whatever any of its passes lacked.
//   - A gathering collects one pass's replies. A counter keeps them whole, which is the quickest way for histograms
//     and lists of values. A pager merges them into an agg.Table page by page, so that any number of groups fits.
//     Both leave it to package diverted to say which shard counts each diverted batch.
//
// Take "stats avg(ms), max(ms) by user | sort by max(ms) desc | limit 10". The strategy byCells asks for every cell,
// unless a shard has many. One has, so the driver goes on to byExtreme. Its first pass asks only for each shard's highest
// maximums, and its second for the cells of the ten users that lead. A shard that missed either pass is missing.
//
// Admission, the deadline and the output belong to the caller, which is a Host.
package sum

import (
	"context"
	"errors"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// Call is one request that needs sums. It is for one goroutine.
type Call struct {
	Host
	Gateway *Gateway
	Context context.Context
	// Sources is how many there are. They are numbered from 0, as shards are. The last Remotes of them are other clusters.
	Sources, Remotes int
	// RemotesBefore is as in a merge.Config.
	RemotesBefore int
	// From and To are the times searched.
	From, To int64
	Budget   scatter.Budget
	// Unwatched says that nobody is waiting for the answer, so the nodes may put other work first.
	Unwatched bool
}

// Host admits a call, and keeps its memory and its deadline.
type Host interface {
	// Admit waits until the call may begin, with so much memory beside that of a plan's requests. The other methods come after it.
	Admit(plan query.Encoded, leastBytes int) error
	// AdmittedBytes is the memory that the call is charged for at the least.
	AdmittedBytes() int
	// Take reserves memory if the pool has it, and Overdraw also if only a few calls have more than that.
	Take(bytes int) bool
	Overdraw(bytes int) bool
	// Force reserves memory whatever the pool has, or gives it back if the number is negative.
	Force(bytes int)
	// IsCrowded reports whether much of the pool is in use.
	IsCrowded() bool

	// Overdue notes some work, and reports whether the rest must be given up, for the deadline or because the client has left.
	// Once true, it stays so, and the Host makes every source missing.
	Overdue(work int) bool
	// StopAt makes work overdue early, to leave time for another answer. StopAt(0) undoes that, even once it has happened.
	StopAt(scatter.Time)

	// NewRounds cancels the open rounds, and begins others.
	NewRounds() Rounds
	// AskAside puts a question to some sources, and returns once they have answered or the time is up. It does not affect the verdict.
	AskAside(asker fanout.Asker, reason critpath.Reason, sources []line.ShardID)
}

// Work that follows the sources' replies is measured in cells, of about 30 ns each.
const (
	// LookAfterWork is how often a Host should look at the clock. It is more than any usual reply takes, so those are never given up.
	LookAfterWork = 128 << 10
	// A value costs ValueWork to sum, rank or send, and one more for each BytesPerWork.
	ValueWork, BytesPerWork = 16, 16
)

// ReasonOverdue is why every source is missing from an answer that was given up.
const ReasonOverdue = "the deadline came before the counts had been summed and sent"

// ErrOverdue ends work that has been given up.
var ErrOverdue = errors.New(ReasonOverdue)

func (c *Call) isRemote(source line.ShardID) bool { return int(source) >= c.Sources-c.Remotes }

// clusterOf returns the place of a source's cluster among the call's, by name. This cluster has a place even if it is not read.
func (c *Call) clusterOf(source line.ShardID) int {
	remote := int(source) - (c.Sources - c.Remotes)
	switch {
	case remote < 0:
		return c.RemotesBefore
	case remote < c.RemotesBefore:
		return remote
	}
	return remote + 1
}

// shareOf returns among how many a credit is divided, for one source. A remote has many shards' lines, and a second round is dear.
func (c *Call) shareOf(source line.ShardID) int {
	if c.isRemote(source) {
		return c.Remotes + 1
	}
	return c.Sources
}

func (c *Call) hasGivenUp() bool { return c.Overdue(0) }

// meter returns a Meter that abandons its work with ErrOverdue.
func (c *Call) meter() *query.Meter {
	const workBetweenPauses = LookAfterWork / 16
	return &query.Meter{Pause: func() error {
		if c.Overdue(workBetweenPauses) {
			return ErrOverdue
		}
		return nil
	}}
}
