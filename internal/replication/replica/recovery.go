package replica

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A node that an operator gave up may hold saved batches that no member has. It
// may even have gone on saving them, with another such node, beyond a cut. So each
// proven member keeps pulling from it. To serve a pull, the node stores the new
// epoch, in which it confirms nothing. A pull that reaches the end of its log has
// therefore brought all that it will ever have confirmed.

// lookForGivenUp makes a peer of each given-up node, if this replica is a member.
func (r *Replica) lookForGivenUp() {
	r.givenUp = nil
	if r.stopped || !r.config.IsMember(r.self) {
		return
	}
	for _, id := range r.config.GivenUp[:min(len(r.config.GivenUp), shardmap.MaxRecovering)] {
		r.givenUp = append(r.givenUp, &peer{id: id, givenUp: true})
	}
}

// advanceRecovery keeps a pull going to each given-up node whose log is not yet held here.
func (r *Replica) advanceRecovery() {
	for _, p := range r.givenUp {
		r.step(p.pull)
		if r.proven && !p.pulled() && p.pull == nil && r.stored() && r.due(p.pullAt) {
			r.startPull(p)
		}
	}
}

// recoveryFinished ends a pull that has reached the end of a given-up node's log.
func (r *Replica) recoveryFinished(p *peer, m *msg.Listing) {
	if m.Unstored {
		r.retryPull(p) // the node has more to list, or after a restart could be back in its old epoch
		return
	}
	p.proofPull = pulledStored
	r.changed() // so that the next sync, which covers the batches, is awaited
	r.whenStored(func(stored bool) {
		p.proofPull, p.synced = pulledStored, stored
		if !stored {
			p.proofPull = notPulled
			r.retryPull(p)
		}
	})
}

// hasMoreToGive reports whether the node is given up, and has yet to list batches of its set-aside files.
func (r *Replica) hasMoreToGive() bool {
	return r.isGivenUp() && (r.log.HasSetAside() || r.vouched() < r.end)
}

// recovered is as in shardmap.Report.
func (r *Replica) recovered() (bits uint64) {
	for i, p := range r.givenUp {
		if p.synced {
			bits |= 1 << i
		}
	}
	return bits
}

func (r *Replica) isGivenUp() bool { return slices.Contains(r.config.GivenUp, r.self) }
