package replica

import (
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Two replicas that start together without receipts prove each other, and both disks may be old copies.
// Only marks from outside the shard can tell. So each answers no search and no barrier, and leaves no
// receipt, until its node has heard all who may have such marks. They save lines meanwhile.

// witnessing is how a run stands with those who may know of a later state of its disk.
type witnessing uint8

const (
	needsNoWitness witnessing = iota
	// rebooted lasts until a proof, if no peer turns out to be in the same case.
	rebooted
	unwitnessed
)

// AwaitWitnesses says, before any message, that the node has yet to hear them all.
func (r *Replica) AwaitWitnesses() {
	if !r.intact() && !r.proven && r.isSource() && !r.config.Forming {
		r.witnessing = rebooted
	}
}

// Witnessed says that the replica has been shown the latest map, and the marks of every gateway in it.
func (r *Replica) Witnessed() {
	r.begin()
	r.witnessing = needsNoWitness
	r.advance()
}

func (r *Replica) noteRebootedPeer(m *msg.Listing) {
	if r.witnessing == rebooted && m.Rebooted {
		r.witnessing = unwitnessed
	}
}

// OwnMark returns the replica's present state, if it is sure to have lost nothing.
func (r *Replica) OwnMark() shardmap.Marks {
	if !r.proven || r.witnessing != needsNoWitness {
		return nil
	}
	return r.marks().Only(r.self)
}
