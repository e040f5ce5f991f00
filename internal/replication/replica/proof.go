package replica

import (
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// proof is how far a replica has got in showing that it lacks nothing.
//
// A proof is two rounds of pulls. In the first, every peer stores the epoch and
// the incarnations. The second shows that none has restarted since, so there was
// an instant when all of them knew. One round is not enough: peers that lose
// their disks in turn could each recover from one that had not yet been told.
//
// For example, A restarts beside B and C, and takes incarnation 8. Before it
// stopped, in incarnation 7, it confirmed batch x, and its disk has lost x since.
//
//	event                                     B             C
//	A pulls from B, which stores "A is 8"     told
//	A pulls from C, which does too            told          told
//	A pulls from B again, up to B's end       told, pulled  told
//	C's reply shows that C has restarted      A starts over, and tells both again
//	both rounds pass with no restart          told, pulled  told, pulled
//	A syncs what it fetched, and is proven
//
// If B confirmed x before it was told, then A's pull has fetched x. If B confirms x
// later, it says "A is 8", which voids A's old confirmation. So x is never saved with one copy.
type proof struct {
	// proven lasts across epochs, for as long as the replica stays a source.
	proven bool
	// provenAlone means that it is proven by its record alone.
	provenAlone bool
	witnessing  witnessing
	// synced is as in shardmap.Report.
	synced bool
	// claiming is set while the batches behind either claim are made durable.
	claiming bool
	// reliedOn means that a lost source has pulled from this run while it passed for sound.
	reliedOn bool
	// accused means that the evidence has the marks that first told against this replica.
	accused bool
	// provenFrom is what each peer's history was when a proof last pulled from it.
	provenFrom histories
	// attempt counts the times that the proof has started over.
	attempt uint64
	// holeBefore and boundedBefore describe any loss from before the damage that
	// is being discarded.
	holeBefore    line.Pos
	boundedBefore bool
}

// adopt moves to a later epoch.
func (r *Replica) adopt(s shardmap.Shard) {
	r.takeMarks(s.Seen) // first, since the epoch that the replica is leaving is the evidence
	stays := func(n shardmap.NodeID) bool { return s.Since[n] != 0 && s.Since[n] <= r.config.Epoch }
	r.proven = r.proven && stays(r.self)
	if !stays(r.self) {
		r.repaired, r.proofs = 0, nil // they excuse no mark of another membership
		r.unannounced, r.footing = r.lost, unknownDisk
	}
	if s.Forming || !stays(r.self) { // It owes nothing from before.
		r.witnessing = needsNoWitness
	}
	r.followLone(s)
	r.followTerm(s, stays(r.self))
	r.followPooling(s, stays(r.self))
	r.noteDepartures(stays)
	maps.DeleteFunc(r.known, func(n shardmap.NodeID, _ msg.Incarnation) bool { return !stays(n) })
	maps.DeleteFunc(r.displaced, func(n shardmap.NodeID, _ displaced) bool { return !stays(n) })
	r.config, r.seen = s, s.Current(r.seen)
	gone := func(n shardmap.NodeID, _ msg.Cursor) bool { return !s.Holds(n) }
	maps.DeleteFunc(r.cursors, gone)
	maps.DeleteFunc(r.whole, gone)
	r.logger.Debug("new epoch", "epoch", s.Epoch, "members", s.Members, "leaving", s.Leaving)
	r.changed()
	r.startOver()
}

// reincarnate takes an incarnation above floor, and begins a proof under it.
func (r *Replica) reincarnate(floor msg.Incarnation) {
	r.chain = r.chain.extend(floor, r.rand.Uint32(), r.end, r.config.Epoch)
	r.proven, r.footing = false, unknownDisk
	r.forgetTerm()
	r.changed()
	r.startOver()
}

// lose records that batches have gone from the log, so that no cursor is true.
func (r *Replica) lose(why string) {
	r.logger.Error("replica is damaged, and will be repaired from its peers", "damage", why)
	r.holeBefore, r.boundedBefore = r.hole, !r.lost || r.hole != 0
	r.lost, r.hole, r.recent, r.history = true, 0, recent{}, milestones{}
	r.damagedIn = r.chain.last()
	for i := range r.chain {
		r.chain[i].copied = 0 // positions may be used again
	}
	clear(r.found)
	clear(r.cursors)
	clear(r.whole)
	r.storedWhole, r.provenFrom, r.proofs = nil, nil, nil
}

// startOver drops every transfer, and with them any proof that is under way.
func (r *Replica) startOver() {
	r.attempt++
	r.synced, r.claiming, r.copying = false, false, nil
	for _, p := range slices.Concat(r.peers, r.givenUp) {
		r.abandonSegment(p.pull)
		p.pull, p.barrier = nil, nil
	}
	r.peers, r.heirs = nil, nil
	if !r.stopped && (r.isSource() || r.isLearner()) {
		for _, id := range r.config.Sources() {
			if id != r.self {
				r.peers = append(r.peers, &peer{id: id, interval: pullInterval})
			}
		}
	}
	r.lookForGivenUp()
	// Spread the barriers: each replica starts with a peer of its own choosing.
	r.rand.Shuffle(len(r.peers), func(i, j int) { r.peers[i], r.peers[j] = r.peers[j], r.peers[i] })
	// A rebuild goes on from the same peer, whose next segment is sure to fit.
	for _, p := range r.peers {
		if r.lost && p.id != r.config.Leaving && r.cursors[p.id].Pos > 0 &&
			(r.copying == nil || r.cursors[p.id].Pos > r.cursors[r.copying.id].Pos) {
			r.copying = p
		}
	}
	r.confirmDurable()
}

// incarnations lists what the replica knows of each source, itself included.
func (r *Replica) incarnations() []msg.Incarnation {
	sources := r.config.Sources()
	known := make([]msg.Incarnation, len(sources))
	for i, n := range sources {
		known[i] = r.known[n]
		if n == r.self {
			known[i] = r.chain.last()
		}
	}
	return known
}

// learn takes in a list of incarnations from a peer in the same epoch.
func (r *Replica) learn(known []msg.Incarnation) {
	for i, n := range r.config.Sources() {
		switch {
		case i >= len(known):
		case n == r.self && known[i] > r.chain.last():
			if r.excuse(r.markOf(n, known[i]), nil, false) {
				r.reincarnate(known[i])
			} else {
				r.noticeRollback(r.markOf(n, known[i]), nil)
			}
		case n != r.self && known[i] > r.known[n]:
			if r.known[n] != 0 {
				r.remember(r.markOf(n, r.known[n])) // the new incarnation's disk may never have seen it
			}
			r.known[n] = known[i]
			r.changed()
			r.announceAgain()
		}
	}
}

// announceAgain sends a proof back to its first round.
func (r *Replica) announceAgain() {
	for _, p := range r.peers {
		if p.pull != nil {
			p.pull.second = false
		}
		if p.told && !r.proven {
			p.pullAt = r.now
		}
		p.told, p.proofPull, p.unfetched = false, notPulled, unfetched{}
	}
}

// told notes that a peer has stored what the replica knows, if its list says so.
func (r *Replica) told(p *peer, known []msg.Incarnation) {
	if p.told || r.withholding() || !slices.Equal(known, r.incarnations()) {
		return
	}
	p.told = true
	if r.allTold() && !r.proven {
		for _, p := range r.peers {
			p.pullAt, p.failures = r.now, 0
		}
	}
}

func (r *Replica) allTold() bool {
	return r.enoughPeers(func(p *peer) bool { return p.told })
}

// mayRestOn reports whether a listing of a proof's second round counts for that proof.
func (r *Replica) mayRestOn(p *peer, m *msg.Listing) bool {
	if r.entering() {
		return m.Proven && !m.Unstored
	}
	if m.Unstored {
		// That peer forgets the proof if it restarts, so all the others must remember.
		another := slices.ContainsFunc(r.peers, func(o *peer) bool { return o != p && o.proofPull == pulledUnstored })
		if another || len(r.peers) < 2 {
			return false
		}
	}
	// Two lost replicas may have been the two that held a batch, so a proof has at most one, itself
	// included. Only a forming shard, which owes nothing or has had its loss accepted, goes on regardless.
	anotherLost := r.lost || slices.ContainsFunc(r.peers, func(o *peer) bool { return o != p && o.pulled() && o.wasLost })
	return !m.Lost || !anotherLost || r.config.Forming
}

// superseded reports whether a node's own entry in its list is out of date.
func (r *Replica) superseded(node shardmap.NodeID, known []msg.Incarnation) bool {
	i := slices.Index(r.config.Sources(), node)
	return i < 0 || i >= len(known) || known[i] < r.known[node]
}

// boundLoss records how far the damage reached, once it has been discarded.
func (r *Replica) boundLoss(through line.Pos, bounded bool) {
	if bounded && r.boundedBefore {
		r.hole = max(through, r.holeBefore)
		r.changed()
	}
}

// fillHole ends a bounded loss, given the cursors of a peer whose whole log is
// now held here. If that peer had all that was lost, nothing is lost any more.
// So damage that comes to light while another member is being rebuilt does not
// leave the two waiting for each other.
func (r *Replica) fillHole(cursors []msg.Cursor) {
	i := slices.Index(r.config.Sources(), r.self)
	if r.hole != 0 && i >= 0 && i < len(cursors) && r.chain.resume(cursors[i]) >= r.hole {
		r.lost, r.hole = false, 0
		r.changed()
	}
}

// advanceProof claims to be proven, or synced, once the pulls allow it and what
// they fetched is durable.
func (r *Replica) advanceProof() {
	// With no peer to pull from, an old disk would pass for the right one.
	alone := len(r.peers) == 0 && !r.proven && (!r.config.Forming || !r.isSource())
	byRecord := !r.proven && r.wasLeftAlone()
	if r.claiming || r.synced || r.stopped || r.checking() || alone && !byRecord {
		return
	}
	proven := r.proven || byRecord || r.isSource() && r.enoughPeers(func(p *peer) bool { return p.pulled() })
	synced := (proven || r.isLearner()) && r.caughtUp()
	if proven == r.proven && !synced {
		return
	}
	withoutAPeer := r.intact() && slices.ContainsFunc(r.peers, func(p *peer) bool { return !p.pulled() })
	if !r.proven && !byRecord && !withoutAPeer {
		r.noteProof()
	}
	if proven {
		r.alone = r.config.Lone
	}
	if proven && synced {
		r.noteCaughtUp()
	}
	if !r.proven {
		r.provenAlone = byRecord
	}
	if r.lost {
		r.noteRepair()
	}
	r.claiming, r.lost, r.hole, r.unannounced = true, false, 0, false
	r.charges, r.evidence, r.accusers, r.accused = nil, nil, nil, false
	r.changed()
	attempt := r.attempt
	r.whenStored(func(stored bool) {
		if attempt != r.attempt {
			return
		}
		r.claiming = false
		if !stored {
			return
		}
		if proven && !r.proven {
			r.logger.Info("replica is proven", "epoch", r.config.Epoch, "by_receipt", withoutAPeer)
		}
		r.proven, r.synced = proven, synced
		if proven && r.witnessing == rebooted {
			r.witnessing = needsNoWitness
		}
	})
}
