package replica

import (
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A replica may be shown a mark that it lacks long after its proof. The histories that the
// proof trusted say whether it made that rollback good, or rested on another.
//
// The marks of one gateway are simultaneous: all were made before that proof. In any other
// list, a mark of a peer's latest run may only show what that peer has done since.

const (
	// A replica remembers its last repair, its latestProofs, and older ones that no later proof stands for.
	latestProofs = 3
	// maxProofs leaves room for each run that a history lists. A peer would otherwise see a rollback there, and not its proof.
	maxProofs = maxRuns
	// unreachable is a position that no log reaches.
	unreachable = math.MaxUint64
)

// restOn records what a proof has been told by a peer that it rests on.
func (r *Replica) restOn(p *peer, m *msg.Listing) {
	if len(m.History) > 0 {
		r.provenFrom = r.provenFrom.with(history(m.History))
	}
	p.restores, p.proofs = m.RepairedFrom, m.Proofs
	if m.Lost || len(m.History) == 0 {
		p.restores = math.MaxUint64
	}
}

// noteProof records the proof that has just ended, if it would have made a rollback good.
func (r *Replica) noteProof() {
	proof := msg.Proof{Node: r.self, Run: r.chain.last(), From: r.provenFrom}
	for _, p := range r.peers {
		proof.Since = max(proof.Since, p.restores)
	}
	if proof.Since < proof.Run {
		r.proofs = thinned(append(slices.Clone(r.proofs), proof))
	}
}

// thinned drops a proof that is no longer among the latest, if the next would restore all the same runs.
// So plain restarts, however many, push out no proof that came before a peer's repair.
func thinned(proofs []msg.Proof) []msg.Proof {
	if i := len(proofs) - 1 - latestProofs; i >= 0 && proofs[i+1].Since <= proofs[i].Since {
		proofs = slices.Delete(proofs, i, i+1)
	}
	return proofs[max(0, len(proofs)-maxProofs):]
}

// noteRepair records that a proof has made a loss good, and what it rested on.
func (r *Replica) noteRepair() {
	r.repaired, r.repairedFrom, r.proofs, r.peersProofs = r.chain.last(), nil, nil, nil
	if r.config.Forming {
		return // the shard owes nothing from before
	}
	r.repairedFrom = r.provenFrom
	for _, p := range r.peers {
		r.peersProofs = append(r.peersProofs, p.proofs...)
	}
}

// proofsFor is as in msg.Listing's Proofs.
func (r *Replica) proofsFor(asker shardmap.NodeID) []msg.Proof {
	proofs := append([]msg.Proof{{Node: r.self, Run: r.repaired, From: r.repairedFrom}}, r.proofs...)
	for _, p := range r.peersProofs {
		if p.Node == asker {
			proofs = append(proofs, p)
		}
	}
	return proofs
}

// noteDepartures gives an empty history to each peer that leaves while the replica passes for
// sound, if no proof has pulled from it. The replica then knows that it outlived that peer.
func (r *Replica) noteDepartures(stays func(shardmap.NodeID) bool) {
	for _, n := range r.config.Sources() {
		joined := r.config.Since[n]
		h := r.provenFrom.of(n, joined)
		if r.proven && !stays(n) && (h == nil || h[0].Epoch != joined) {
			r.provenFrom = r.provenFrom.with(history{{Node: n, Epoch: joined}})
		}
	}
}

// keepDeparted is for a replica that finds itself to lack m. It keeps only the histories of the nodes
// that have left since m while it passed for sound, on which its repair will still rest.
func (r *Replica) keepDeparted(m shardmap.Mark) {
	r.provenFrom = slices.DeleteFunc(slices.Clone(r.provenFrom), func(h shardmap.Marks) bool {
		stays := r.config.Since[h[0].Node] == h[0].Epoch
		return !r.proven || stays || h[0].Epoch > m.Epoch
	})
}

// excuse reports whether a proof has made up for the lack of m, the replica's own among marks.
// If that proof did not know of the rollback, it counts as a repair from now on.
func (r *Replica) excuse(m shardmap.Mark, marks shardmap.Marks, simultaneous bool) bool {
	if precedes(msg.Incarnation(m.Incarnation), r.repaired) {
		return r.lost || r.repairStands(m, marks, simultaneous)
	}
	i := slices.IndexFunc(r.proofs, func(p msg.Proof) bool { return r.restored(p, m, marks, simultaneous) })
	if r.lost || i < 0 {
		return false
	}
	r.logger.Warn("replica was an old copy, and has caught up from its peers")
	r.repaired, r.repairedFrom, r.peersProofs = r.proofs[i].Run, r.proofs[i].From, nil
	r.disownCursors(0)
	return true
}

// restored reports whether a proof made good the rollback that took m, as far as marks can tell.
func (r *Replica) restored(p msg.Proof, m shardmap.Mark, marks shardmap.Marks, simultaneous bool) bool {
	lacked := msg.Incarnation(m.Incarnation)
	if p.Node != m.Node || lacked < p.Since || !precedes(lacked, p.Run) {
		return false
	}
	return !slices.ContainsFunc(marks, func(o shardmap.Mark) bool {
		h := histories(p.From).of(o.Node, o.Epoch)
		departed := simultaneous && o.Node != m.Node && r.leftSince(m, o)
		return (departed || r.answersFor(h, o, simultaneous)) && !h.covers(o)
	})
}

// leftSince reports whether the membership in which another node's mark was made may have ended after m was made.
func (r *Replica) leftSince(m, other shardmap.Mark) bool {
	joined, isSource := r.config.Since[other.Node]
	return !r.config.Concerns(other) && (!isSource || joined > m.Epoch)
}

// answersFor reports whether a history was told after a mark of its node was made, and so should cover it.
func (r *Replica) answersFor(h history, m shardmap.Mark, simultaneous bool) bool {
	// A later start from an old disk may count no higher than the history's last, but is never proven, and so marks no position.
	ended := m.Incarnation < h.latest() || m.Pos > 0 && precedes(m.Incarnation, h.latest())
	return h != nil && (simultaneous || ended && r.config.Since[m.Node] == h[0].Epoch)
}

// repairStands reports whether the peers from which the replica was last repaired had what it
// lacks, as far as marks can tell. Among those marks, own is the replica's.
func (r *Replica) repairStands(own shardmap.Mark, marks shardmap.Marks, simultaneous bool) bool {
	// restoredFrom reports whether a proof from before the repair restored one mark's replica from the other's.
	restoredFrom := func(lacked, source shardmap.Mark) bool {
		return slices.ContainsFunc(r.peersProofs, func(p msg.Proof) bool {
			return r.restored(p, lacked, marks, simultaneous) && histories(p.From).of(source.Node, source.Epoch) != nil
		})
	}
	return !slices.ContainsFunc(marks, func(m shardmap.Mark) bool {
		h := r.repairedFrom.of(m.Node, m.Epoch)
		switch {
		case !r.answersFor(h, m, simultaneous):
			return false
		case h.excuses(m):
			return simultaneous && r.repairedEachOther(h, own) && !restoredFrom(own, m)
		}
		return !h.covers(m) && !restoredFrom(m, own)
	})
}

// repairedEachOther reports whether the repair by which a peer's history excuses its marks
// rested on this replica, at a time when it already lacked its own mark.
func (r *Replica) repairedEachOther(h history, own shardmap.Mark) bool {
	return slices.ContainsFunc(r.peersProofs, func(p msg.Proof) bool {
		told := histories(p.From).of(r.self, own.Epoch)
		return p.Node == h[0].Node && uint64(p.Run) == h[0].Incarnation && told != nil && !told.covers(own)
	})
}

// copiedOldDisk reports whether the marks that a lost peer shows tell that it had been rolled
// back, and not restored, when this replica was last repaired from it.
func (r *Replica) copiedOldDisk(peer shardmap.NodeID, marks shardmap.Marks) bool {
	return r.repaired != 0 && slices.ContainsFunc(marks, func(m shardmap.Mark) bool {
		h := r.repairedFrom.of(m.Node, m.Epoch)
		restored := func(p msg.Proof) bool { return r.restored(p, m, marks, false) }
		return m.Node == peer && m.Pos > 0 && r.answersFor(h, m, false) && !h.covers(m) && !slices.ContainsFunc(r.peersProofs, restored)
	})
}

// outlivedHolder reports whether a gateway's marks name a node that has left the shard
// while this replica passed for sound, and whose batches up to its mark no proof has
// fetched. The change that dropped the node took this replica to hold those batches.
func (r *Replica) outlivedHolder(m shardmap.Mark, marks shardmap.Marks) bool {
	fetched := r.provenFrom
	repaired := precedes(msg.Incarnation(m.Incarnation), r.repaired)
	if repaired {
		fetched = r.repairedFrom
	}
	return (r.proven || r.lost) && slices.ContainsFunc(marks, func(o shardmap.Mark) bool {
		h := fetched.of(o.Node, o.Epoch)
		leftWhileUnsound := (repaired || r.lost) && h == nil
		return r.leftSince(m, o) && !leftWhileUnsound && !h.covers(o)
	})
}

// chargeAllPeers makes every peer lost too, by a mark that no log reaches. None can be
// trusted to hold what this replica lacks, so the shard is stranded until its loss is accepted.
func (r *Replica) chargeAllPeers() {
	if slices.ContainsFunc(r.charges, func(m shardmap.Mark) bool { return m.Pos == unreachable }) {
		return
	}
	r.changed()
	r.announceAgain()
	for _, p := range r.peers {
		r.charges = append(r.charges, shardmap.Mark{Node: p.id, Incarnation: uint64(r.known[p.id]), Epoch: r.config.Epoch, Pos: unreachable})
	}
}

// noteCopiedByLost records that a lost peer is repairing itself from the log as it is now.
func (r *Replica) noteCopiedByLost() {
	if run := &r.chain[len(r.chain)-1]; run.copied < r.end {
		run.copied = r.end
		r.changed()
	}
}

// handedOnLoss reports whether the process went back with its memory, passed m's position again, and only then
// had a lost peer copy it. The history that the peer was told seems to cover m, so only this replica can tell.
func (r *Replica) handedOnLoss(m shardmap.Mark) bool {
	if m.Node != r.self || !r.config.Concerns(m) || m.Epoch < r.config.Doubted || !r.diverged(m) {
		return false
	}
	i := r.chain.index(msg.Incarnation(m.Incarnation))
	return i >= 0 && m.Pos <= r.chain[i].copied
}
