package replica

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Once a peer has heard of an incarnation, any disk that lacks it is an old copy. But an empty
// directory may only be a volume that was not mounted. Were two such starts heard of, the two
// real disks would both be lost, though nothing could be saved without them.
//
// So a replica that starts with nothing withholds its incarnation until every peer has said that
// it is not lost. No proof can have it any sooner, its own included. Meanwhile it copies, and
// serves no pull. A replica that is lost when it joins does the same.

// withholding reports whether the replica keeps its incarnation from its peers.
func (r *Replica) withholding() bool {
	return r.unannounced && r.lost && r.isSource() && !r.config.Forming
}

// announcement is the incarnations that a pull names.
func (r *Replica) announcement() []msg.Incarnation {
	known := r.incarnations()
	if r.withholding() {
		known[slices.Index(r.config.Sources(), r.self)] = 0
	}
	return known
}

// sound takes in the listing of a peer while the replica is withholding. It may end the transfer.
func (r *Replica) sound(t *transfer, m *msg.Listing) {
	t.peer.sound = !m.Lost
	switch {
	case r.neverProven(m):
		r.lost, r.hole = false, 0
	case m.Lost:
		r.fail(t, msg.ReasonUnproven)
		return
	case slices.ContainsFunc(r.peers, func(p *peer) bool { return !p.sound }):
		return
	}
	r.unannounced = false
	r.changed()
	r.startOver()
}

// neverProven reports whether a listing shows that the replica has confirmed nothing as a member, and so
// has lost nothing that the shard counts on. In the epoch that adds a member, each of its proofs tells
// every fellow of an incarnation. That holds only for a third member: a proof in a pair may rest on
// one lost replica because the other has every line.
func (r *Replica) neverProven(m *msg.Listing) bool {
	added := len(r.config.Members) == shardmap.Copies && r.config.Settled() && r.config.Since[r.self] == r.config.Epoch
	slot := slices.Index(r.config.Sources(), r.self)
	return added && m.Proven && slot < len(m.Known) && m.Known[slot] == 0
}
