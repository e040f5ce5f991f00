package replica

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A proof fetches what the peers have, in case this disk once confirmed it and has gone back. A full disk cannot
// store that, and need not. If each peer has stored all that the other had in the proof's second round, then every
// batch that was saved with an earlier run is on both of them. Any two members then hold it, whatever this one has.

// unfetched is what a proof with no room knows of a peer, since its second round began.
type unfetched struct {
	// end is where the peer's log ended in its first listing.
	end msg.Cursor
	// cursors are those of its latest listing.
	cursors []msg.Cursor
}

// provingWithoutRoom reports whether the replica has stored its incarnation, and can store nothing more.
func (r *Replica) provingWithoutRoom() bool {
	whole := r.config.Settled() && len(r.config.Members) == shardmap.Copies && r.config.IsMember(r.self)
	announced := r.storedRun == r.chain.last() && r.storedEpoch == r.config.Epoch
	return r.syncFailed && !r.proven && !r.lost && whole && announced
}

// skipListing ends a pull of such a proof, and fetches nothing.
func (r *Replica) skipListing(t *transfer, m *msg.Listing) {
	p := t.peer
	if t.second && m.Proven && !m.Unstored {
		if p.unfetched.end.Incarnation == 0 {
			p.unfetched.end = msg.Cursor{Incarnation: m.Through.Incarnation, Pos: m.Through.Pos + line.Pos(m.Left)}
		}
		p.unfetched.cursors = m.Cursors
	}
	r.drop(t)
	r.retryPull(p)
}

// holdsLogOf reports whether one peer has stored all that another listed.
func (r *Replica) holdsLogOf(p, other *peer) bool {
	slot, end := slices.Index(r.config.Sources(), other.id), other.unfetched.end
	return end.Incarnation != 0 && slot < len(p.unfetched.cursors) && end.Within(p.unfetched.cursors[slot:slot+1])
}

// advanceProofWithoutRoom changes no record. So this proof makes no rollback good, and the replica is not caught up.
func (r *Replica) advanceProofWithoutRoom() {
	if r.stopped || r.checking() || !r.provingWithoutRoom() {
		return
	}
	if first, second := r.peers[0], r.peers[1]; r.holdsLogOf(first, second) && r.holdsLogOf(second, first) {
		r.logger.Warn("replica is proven, though its disk has no room for what it missed", "epoch", r.config.Epoch)
		r.proven, r.provenAlone = true, false
	}
}
