package replica

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A map that leaves a node out may be from before the shard lost its other disks, and control may
// have released the node in its absence, or on the word of another disk. So the replica checks
// for itself that its files are needless:
//
//   - Every member of a whole shard tells it that it is proven. They then hold every saved batch,
//     except for any whose loss an operator has accepted.
//   - It may have just such batches if a loss was accepted without it. It then says so to control,
//     which gives it up, so that the members copy its log.

// release is how far a replica that the map leaves out has got.
type release struct {
	// heirs has a peer for each member, which is synced once it has said that it is proven.
	heirs []*peer
	// drained means that a member has pulled from this run while it was given up.
	drained bool
}

// Released reports whether the node may delete the replica's files.
func (r *Replica) Released() bool {
	return r.leftOut() && len(r.heirs) > 0 && !slices.ContainsFunc(r.heirs, func(p *peer) bool { return !p.synced })
}

// leftOut reports whether only the members' word is needed to release the replica.
func (r *Replica) leftOut() bool {
	return !r.config.Holds(r.self) && !r.unpooled && r.config.Settled() && len(r.config.Members) == shardmap.Copies
}

// followPooling keeps track, as the replica moves to a later epoch, of whether the members may lack its batches.
func (r *Replica) followPooling(s shardmap.Shard, stays bool) {
	// Batches that have outlived their record may be from any epoch. The members copy a source's anyway.
	hasPast := r.config.Epoch != 0 || (r.end > 0 || r.log.HasSetAside()) && !slices.Contains(s.Sources(), r.self)
	// The next epoch alone, if it is not forming, can only have brought a restore.
	missedLoss := hasPast && (r.missedDoubt(s) && (s.Forming || s.Epoch > r.config.Epoch+1) || s.Contradicts(r.config))
	givenUp := slices.Contains(s.GivenUp, r.self)
	switch {
	case s.Forming && s.IsMember(r.self) && len(s.Doubts) > 0, missedLoss && !stays:
		r.unpooled = true
	case r.config.Forming && !s.Forming && r.proven, r.drained && !givenUp:
		r.unpooled = false
	}
	r.drained = r.drained && givenUp
}

// missedDoubt reports whether a later configuration has a doubt that the replica has not heard of.
func (r *Replica) missedDoubt(s shardmap.Shard) bool {
	if s.Doubted == 0 { // Release 0.1.0 did not record the epoch.
		return s.LastDoubt().Until > r.config.LastDoubt().Until
	}
	return s.Doubted > r.config.Epoch
}

// advanceRelease keeps asking each member whether it is proven. The pull names no
// incarnation or mark, so it needs nothing from this disk, which may be full.
func (r *Replica) advanceRelease() {
	if r.stopped || !r.leftOut() {
		r.heirs = nil
		return
	}
	if r.heirs == nil {
		for _, id := range r.config.Members {
			r.heirs = append(r.heirs, &peer{id: id})
		}
	}
	for _, p := range r.heirs {
		r.step(p.pull)
		if !p.synced && p.pull == nil && r.due(p.pullAt) {
			p.pull = &transfer{peer: p, started: r.now}
			r.ask(p.pull, &msg.Pull{Config: r.config})
		}
	}
}

// heirAnswered ends a pull of advanceRelease.
func (r *Replica) heirAnswered(t *transfer, m *msg.Listing) {
	if !m.Proven || m.Unstored {
		r.fail(t, msg.ReasonUnproven)
		return
	}
	r.drop(t)
	t.peer.synced = true
}
