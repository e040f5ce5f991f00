package sum

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// Rounds carries questions to the sources. Each question is a part, and a source has at most one round open, which may carry several parts.
// Rounds hides how a source is reached, and which of its replicas answers. A sum relies only on these rules:
//
//   - A round has one reply, or else the source is excluded and answers no more.
//   - A reply covers each of the source's lines once, but for the diverted batches that it gives apart.
//   - A reply that outgrows its credit says by how much any value may be short, or where its next page starts.
type Rounds interface {
	Sources
	// Add takes in a part, which may be a Planner, and returns its number.
	Add(part fanout.Asker) int
	// Want has a part asked of a source, in the next round that can take it.
	Want(part int, source line.ShardID)
	// Owes reports whether that is wanted or open, and Owed counts the sources for which it is.
	Owes(part int, source line.ShardID) bool
	Owed(part int) int
	// IsOpen reports whether that round has begun, so that its question cannot change.
	IsOpen(part int, source line.ShardID) bool
	// Wait runs the rounds until a part has heard something, or until the given time. After fanout.ErrDeadline nothing is owed.
	Wait(until scatter.Time) error
	// Queue waits for room in a semaphore. If there is none in time, it fails with admit.ErrBusy, or with ErrOverdue if it is too late to refuse the call.
	Queue(turns chan<- struct{}, until scatter.Time) error
	// Refuse makes Wait fail, unless a part of the answer has been sent.
	Refuse(error)
	// Close cancels the open rounds.
	Close()
}

// Sources keeps what is known of each source, over all of a call's rounds. The methods are those of a fanout.Fanout.
type Sources interface {
	Received(source line.ShardID, lines, bytes int)
	Unfinished(source line.ShardID) string
	Exclude(reason string, sources ...line.ShardID)
	ExcludeUnreachable()
}

// A Planner is a part that may want rounds as time passes, and not only after a reply.
type Planner interface {
	// Advance is called before each wait. It returns when it must be called again.
	Advance() scatter.Time
}
