package replica

import (
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/shardmap"
)

// Verdict is the outcome of a read barrier.
type Verdict struct {
	// Refusal is 0 when the replica now holds every line that was saved before
	// the read began. Otherwise the store's lines are real but may be too few:
	// serve them only as a last resort, with the shard marked missing.
	Refusal msg.Reason
	// Doubts are the shard's accepted losses. The slice is shared.
	Doubts []shardmap.Doubt

	replica *Replica // for Place
}

// Doubt returns the reason why a search that starts at from (Unix nanoseconds)
// cannot be complete, or "" if it can.
func (v Verdict) Doubt(from int64) string {
	for _, d := range v.Doubts {
		if from < d.Until {
			return d.Reason
		}
	}
	return ""
}
