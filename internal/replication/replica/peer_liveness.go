package replica

import (
	"slices"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Control drops a member that it does not hear only if its fellows miss it too. A
// replica learns that from the pulls and barriers that it sends anyway.

// showsLife reports whether a request that failed for this reason still came back
// from a working member. A zero reason is a timeout.
func showsLife(why msg.Reason) bool {
	return why == msg.ReasonBusy || why == msg.ReasonBehind || why == msg.ReasonEpoch || why == msg.ReasonSuperseded
}

// unanswered is as in shardmap.Report.
func (r *Replica) unanswered() (bits uint8) {
	if r.storedEpoch != r.config.Epoch {
		return 0 // the report's epoch may have other members
	}
	for _, p := range r.peers {
		slot := slices.Index(r.config.Members, p.id)
		if slot >= 0 && p.unanswered {
			bits |= 1 << slot
		}
	}
	return bits
}
