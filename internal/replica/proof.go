package replica

import (
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/shardmap"
)

// proof is how far a replica has got in showing that it lacks nothing.
//
// A proof is two rounds of pulls. In the first, every peer stores the epoch and
// the incarnations. The second shows that none has restarted since, so there was
// an instant when all of them knew. One round is not enough: peers that lose
// their disks in turn could each recover from one that had not yet been told.
type proof struct {
	// proven lasts across epochs, for as long as the replica stays a source.
	proven bool
	// synced is as in shardmap.Report.
	synced bool
	// claiming is set while the batches behind either claim are made durable.
	claiming bool
	// attempt counts the times that the proof has started over.
	attempt uint64
	// trusted is the last incarnation that this disk is known to descend from.
	trusted msg.Incarnation
	// holeBefore and boundedBefore describe any loss from before the damage that
	// is being discarded.
	holeBefore    line.Pos
	boundedBefore bool
}

// adopt moves to a later epoch.
func (r *Replica) adopt(s shardmap.Shard) {
	stays := func(n shardmap.NodeID) bool { return s.Since[n] != 0 && s.Since[n] <= r.config.Epoch }
	r.proven = r.proven && stays(r.self)
	maps.DeleteFunc(r.known, func(n shardmap.NodeID, _ msg.Incarnation) bool { return !stays(n) })
	r.config = s
	gone := func(n shardmap.NodeID, _ msg.Cursor) bool { return !s.Holds(n) }
	maps.DeleteFunc(r.cursors, gone)
	maps.DeleteFunc(r.whole, gone)
	r.logger.Debug("new epoch", "epoch", s.Epoch, "members", s.Members, "leaving", s.Leaving)
	r.changed()
	r.startOver()
}

// reincarnate takes an incarnation above floor, and begins a proof under it.
func (r *Replica) reincarnate(floor msg.Incarnation) {
	r.chain = r.chain.extend(floor, r.rand.Uint32(), r.end)
	r.proven = false
	r.changed()
	r.startOver()
}

// lose records that batches have gone from the log, so that no cursor is true.
func (r *Replica) lose(why string) {
	r.logger.Error("replica is damaged, and will be repaired from its peers", "damage", why)
	r.holeBefore, r.boundedBefore = r.hole, !r.lost || r.hole != 0
	r.lost, r.hole, r.recent, r.history = true, 0, recent{}, milestones{}
	clear(r.cursors)
	clear(r.whole)
	r.storedWhole = nil
}

// startOver drops every transfer, and with them any proof that is under way.
func (r *Replica) startOver() {
	r.attempt++
	r.synced, r.claiming, r.copying = false, false, nil
	for _, p := range r.peers {
		r.abandonSegment(p.pull)
		p.pull, p.barrier = nil, nil
	}
	r.peers = nil
	if !r.stopped && (r.isSource() || r.isLearner()) {
		for _, id := range r.config.Sources() {
			if id != r.self {
				r.peers = append(r.peers, &peer{id: id, interval: pullInterval})
			}
		}
	}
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
		if known[i] = r.known[n]; n == r.self {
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
			r.reincarnate(known[i])
		case n != r.self && known[i] > r.known[n]:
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
		p.told, p.pulled = false, false
	}
}

// told notes that a peer has stored what the replica knows, if its list says so.
func (r *Replica) told(p *peer, known []msg.Incarnation) {
	if p.told || !slices.Equal(known, r.incarnations()) {
		return
	}
	if p.told = true; r.allTold() && !r.proven {
		for _, p := range r.peers {
			p.pullAt, p.failures = r.now, 0
		}
	}
}

func (r *Replica) allTold() bool {
	return !slices.ContainsFunc(r.peers, func(p *peer) bool { return !p.told })
}

// superseded reports whether a node's own entry in its list is out of date.
func (r *Replica) superseded(node shardmap.NodeID, known []msg.Incarnation) bool {
	i := slices.Index(r.config.Sources(), node)
	return i < 0 || i >= len(known) || known[i] < r.known[node]
}

// noticeRollback marks the replica lost if a peer knew it by an incarnation that
// this disk never saw. One old disk is safe without this. It is what lets a
// second fault, before the proof ends, be seen rather than missed.
func (r *Replica) noticeRollback(knew msg.Incarnation) {
	if !r.proven && (!r.lost || r.hole != 0) && knew > r.trusted && r.chain.index(knew) < 0 {
		r.logger.Warn("replica's disk is an old copy, and will catch up from its peers")
		r.lost, r.hole = true, 0
		r.changed()
		r.announceAgain() // its pulls from lost peers no longer count
	}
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
	if r.claiming || r.synced || r.stopped || alone {
		return
	}
	proven := r.proven || r.isSource() && !slices.ContainsFunc(r.peers, func(p *peer) bool { return !p.pulled })
	synced := (proven || r.isLearner()) && !slices.ContainsFunc(r.peers, func(p *peer) bool {
		return !p.synced && p.id != r.config.Leaving
	})
	if proven == r.proven && !synced {
		return
	}
	r.claiming, r.lost, r.hole = true, false, 0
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
			r.logger.Info("replica is proven", "epoch", r.config.Epoch)
		}
		r.proven, r.synced, r.trusted = proven, synced, r.chain.last()
	})
}
