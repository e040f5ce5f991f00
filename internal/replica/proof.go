package replica

import (
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/shardmap"
)

// proof is how far a replica has got in showing that it lacks nothing.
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
	r.lost, r.recent = true, recent{}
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
			// It may have forgotten what it stored for this proof, and the other
			// peer may not have heard, so both are asked again.
			for _, p := range r.peers {
				if p.pulled && !r.proven {
					p.pulled, p.pullAt = false, r.now
				}
			}
		}
	}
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
	if !r.proven && !r.lost && knew > r.trusted && r.chain.index(knew) < 0 {
		r.logger.Warn("replica's disk is an old copy, and will catch up from its peers")
		r.lost = true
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
	r.claiming, r.lost = true, false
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
