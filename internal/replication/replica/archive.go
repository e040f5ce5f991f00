package replica

import (
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A replica may lack the batches that its log's boundary covers, since the archive has them. So a cursor means
// "I hold everything in your log up to here, or my boundary covers it", and every listing carries the sender's boundary.
//
// After a loss no peer may have the boundary. The epoch then has a RecoverBefore, and each member gets the boundary from the archive itself,
// or from a fellow that has.

// Recovery is a replica's need to take in its shard's archive. It answers no search until it has.
type Recovery struct {
	// Before is the shard's RecoverBefore, or 0 if there is nothing to do now.
	Before      int64
	incarnation msg.Incarnation
}

func (r *Replica) recovering() bool { return r.recoveredBefore < r.config.RecoverBefore }

// Recovery returns the one that is due.
func (r *Replica) Recovery() Recovery {
	if !r.recovering() || r.refusal() != 0 {
		return Recovery{}
	}
	return Recovery{r.config.RecoverBefore, r.chain.last()}
}

// Recovered says that the log has had its boundary raised, and has been given the archive's batches which that does not cover.
func (r *Replica) Recovered(done Recovery) {
	r.begin()
	if done == r.Recovery() && done.Before != 0 {
		r.recoveredBefore = done.Before
		r.changed()
	}
	r.advance()
}

// noteRecovered is for a transfer all of whose listing is now in the log. A fellow's whole log has all that its recovery gave it.
func (r *Replica) noteRecovered(t *transfer) {
	if m := t.listing; m.RecoveredBefore > r.recoveredBefore && m.Left == 0 && m.Proven && !m.Lost && !m.Unstored && r.config.IsMember(t.peer.id) {
		r.recoveredBefore = m.RecoveredBefore
		r.changed()
	}
}
