package replica

import (
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
)

// Place relates a replica's log to its peers' logs, and to its own earlier
// self, for a reader that follows positions from one replica to another.
type Place struct {
	chain chain
	// Peers are prefixes of the peers' logs that this log holds.
	Peers []msg.Cursor
}

// Place describes the replica that passed a barrier, and is empty after a
// refusal. Call it only inside Read's done, where it agrees with the snapshot.
func (v Verdict) Place() Place {
	if v.Refusal != 0 || v.state == nil {
		return Place{}
	}
	return Place{chain: slices.Clone(v.state.chain), Peers: slices.Collect(maps.Values(v.state.cursors))}
}

// Incarnation is the one that now writes the log, or 0 for an empty Place.
func (p Place) Incarnation() msg.Incarnation { return p.chain.last() }

// Resume returns the position up to which a cursor still describes this log.
// It is 0 for a cursor into another log.
func (p Place) Resume(cursor msg.Cursor) line.Pos { return p.chain.resume(cursor) }
