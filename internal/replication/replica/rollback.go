package replica

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// One rolled-back replica is safe even if nobody notices: its proof restores all
// that it held. Two are not, since they would prove each other. So everybody keeps
// marks of the states in which it has seen the replicas: peers, control and gateways.
// A replica whose history lacks one of its marks is lost, and no proof has two
// lost replicas.
//
// Marks travel together, and every request and listing hands them on. A proof's
// first round gathers those of all the peers. Its second shows them to each peer
// before that peer says whether it is lost.

// ShowMarks shows the replica the marks that come with a write.
func (r *Replica) ShowMarks(marks shardmap.Marks) {
	r.begin()
	r.examine(marks, nil)
	r.advance()
}

// Greet shows the replica all that a gateway holds, as it does when it connects.
func (r *Replica) Greet(m *msg.ShowMarks) {
	r.begin()
	r.examine(m.Marks, m.WithEnded)
	r.advance()
}

// examine takes in a gateway's simultaneous marks, and any others.
func (r *Replica) examine(saved, others shardmap.Marks) {
	r.takeSavedMarks(saved)
	r.keepIfOvertaken(saved)
	r.takeMarks(others)
	r.keepIfOvertaken(others)
}

// Interrupted says that the process may have been put back to an earlier state,
// memory and all. The replica proves itself again, as it does after a start.
func (r *Replica) Interrupted() {
	r.begin()
	r.reincarnate(0)
	r.advance()
}

// lacks reports whether a mark is the replica's own, and is not in its history. An old mark may be
// lacking all the same, so whoever examines a list calls checkLater too.
func (r *Replica) lacks(m shardmap.Mark) bool {
	if m.Node != r.self || !r.config.Concerns(m) {
		return false
	}
	if r.diverged(m) {
		return true
	}
	i := r.chain.index(msg.Incarnation(m.Incarnation))
	if i < 0 {
		forgotten := len(r.chain) == maxChain && msg.Incarnation(m.Incarnation) < r.chain[0].incarnation
		return !forgotten || m.Pos > r.chain[0].start
	}
	if i == len(r.chain)-1 {
		return m.Pos > r.end || m.Epoch > r.config.Epoch
	}
	next := r.chain[i+1]
	return m.Pos > next.start || next.epoch != 0 && m.Epoch > next.epoch
}

// takeSavedMarks is takeMarks for one gateway's marks, which are of runs that overlapped.
func (r *Replica) takeSavedMarks(marks shardmap.Marks) {
	r.checkLater(marks, simultaneousMarks)
	m := marks.Of(r.self)
	if r.lacks(m) && !r.excuse(m, marks, true) {
		stranded := r.outlivedHolder(m, marks)
		r.noticeRollback(m, marks)
		if stranded {
			r.chargeAllPeers()
		}
	}
	if r.lost && r.lacks(m) {
		r.addAccuser(marks)
	}
	r.takeMarks(marks)
}

// takeMarks checks the replica's own mark, and keeps the others' marks.
func (r *Replica) takeMarks(marks shardmap.Marks) {
	r.checkLater(marks, looseMarks)
	for _, m := range marks {
		if r.lacks(m) && !r.excuse(m, marks, false) {
			r.noticeRollback(m, marks)
		}
		if r.handedOnLoss(m) {
			r.noticeRollback(m, marks)
			r.chargeAllPeers()
		}
		if r.mayHideLoss(m) {
			r.disownCursors(0) // and so proves itself again
		}
		r.remember(m)
		r.owe(m)
		if r.lost && r.isOvertaken(m) {
			r.addEvidence(m)
		}
	}
}

// remember keeps a mark of another replica. It is stored with the cursors.
func (r *Replica) remember(m shardmap.Mark) {
	if m.Node == r.self || !r.config.Concerns(m) {
		return
	}
	old := r.seen.Of(m.Node)
	if old.Node != 0 && old.Incarnation < m.Incarnation {
		r.keepOvertaken(old) // it may have come after the peer's proof pulled from here
	}
	r.keepIfDisplaced(m, old)
	seen, changed := r.seen.With(m)
	if changed {
		r.seen = seen
		r.storeSoon()
	}
}

// marks returns what the replica tells its peers: their marks, and its own once it is proven.
func (r *Replica) marks() shardmap.Marks {
	if !r.proven {
		return r.seen
	}
	last := r.recent.stamp(r.vouched())
	marks, _ := r.seen.With(shardmap.Mark{
		Node: r.self, Incarnation: uint64(r.chain.last()), Epoch: r.storedEpoch, Pos: r.vouched(), Tag: last.tag, Arrived: last.arrived, Dataset: last.dataset,
	})
	return marks
}

// markOf returns the mark of a source's incarnation that has just been heard of.
// An incarnation is on its disk before anybody hears of it, and so is its membership.
func (r *Replica) markOf(node shardmap.NodeID, incarnation msg.Incarnation) shardmap.Mark {
	return shardmap.Mark{Node: node, Incarnation: uint64(incarnation), Epoch: r.config.Since[node]}
}

// answerCharges takes the marks that showed a peer to be rolled back after it had
// passed for sound. This replica may have repaired itself from that peer, so here
// a proof excuses the lack of a mark only if its histories cover all of the others.
func (r *Replica) answerCharges(charges shardmap.Marks) {
	r.checkLater(charges, chargingMarks)
	for _, m := range charges {
		if r.lacks(m) && (r.lost || m.Pos == unreachable || !r.excuse(m, charges, true)) {
			r.noticeRollback(m, charges)
		}
	}
}

// chargesAgainst returns what the other peers hold against one peer. A barrier may
// pass here while their own pulls are still on the way to it.
func (r *Replica) chargesAgainst(node shardmap.NodeID) (charges shardmap.Marks) {
	for _, p := range r.peers {
		if p.id != node && p.charges.Of(node).Node != 0 {
			charges = append(charges, p.charges...)
		}
	}
	return charges
}

// keepEvidence has the replica's proof show its peers the marks that were the first to
// tell against it. They may tell against a peer too, and among the marks that the replica
// remembers, one of that peer's later run would take their place before the peer saw them.
func (r *Replica) keepEvidence(marks shardmap.Marks) {
	if r.accused {
		return
	}
	r.accused = len(marks) > 0
	for _, m := range marks {
		r.addEvidence(m)
	}
}

// addEvidence has a lost replica show one more mark to its peers, before it repairs itself from them.
func (r *Replica) addEvidence(m shardmap.Mark) {
	if len(r.evidence) < maxOvertaken && !slices.Contains(r.evidence, m) {
		r.evidence = append(r.evidence, m)
		r.changed()
		r.announceAgain()
	}
}

// addAccuser has a lost replica show a gateway's marks to its peers, before it repairs itself from them.
// They go as one list, since only then can a peer tell that all were made before its own proof.
func (r *Replica) addAccuser(marks shardmap.Marks) {
	known := slices.ContainsFunc(r.accusers, func(o shardmap.Marks) bool { return slices.Equal(o, marks) })
	if !known && len(r.accusers) < maxGateways {
		r.accusers = append(r.accusers, slices.Clone(marks))
		r.changed()
		r.announceAgain()
	}
}

// noticeRollback makes the replica lost, since its history lacks m, which came with marks.
func (r *Replica) noticeRollback(m shardmap.Mark, marks shardmap.Marks) {
	r.keepEvidence(marks)
	lacked := msg.Incarnation(m.Incarnation)
	if r.lost && r.hole == 0 && count(lacked) < count(r.chain.last()) {
		return
	}
	if !r.lost {
		r.logger.Warn("replica is an old copy, and will catch up from its peers")
		r.keepDeparted(m)
	}
	if r.proven || r.reliedOn && !r.lost {
		r.charges = slices.Clone(marks)
	}
	r.lost, r.hole, r.history = true, 0, milestones{}
	r.proofs = nil
	reverted := r.chain[len(r.chain)-1]
	r.disownCursors(lacked)
	if lacked == reverted.incarnation {
		// The process itself went back, so no mark of this run can be taken to be met.
		r.chain[len(r.chain)-1].start = reverted.start
	}
}

// disownCursors begins a run above floor, whose log the peers list from the start. A replica that finds that it went back cannot tell
// whether it did so with its memory. If so it used positions a second time, and cursors that have moved on since skip those too.
func (r *Replica) disownCursors(floor msg.Incarnation) {
	r.reincarnate(floor)
	r.chain[len(r.chain)-1].disowns = true
}
