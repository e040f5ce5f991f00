package replica

// The run that a swap brings in has confirmed nothing, so it has lost nothing. Its
// proof need only fetch what earlier epochs saved, and see that they save no more.
// Any two proven ones of the old members serve for both, so it waits for no third.

// entrantPeers is how many of the old members the entrant's proof rests on.
const entrantPeers = 2

// entering reports whether the replica is a swap's entrant, and has yet to be proven.
func (r *Replica) entering() bool {
	return !r.proven && !r.lost && r.config.Entering() == r.self && r.config.Entrant == uint64(r.chain.last())
}

// enoughPeers reports whether a round of the proof is done, given the peers that it has covered.
func (r *Replica) enoughPeers(covered func(*peer) bool) bool {
	total := 0
	for _, p := range r.peers {
		if covered(p) {
			total++
		}
	}
	return total == len(r.peers) || total >= entrantPeers && r.entering() || r.restsOnOnePeer(covered)
}

// caughtUp reports whether pulls from proven members have brought every batch of earlier
// epochs. In a swap one fellow is enough, since any two members hold them all.
func (r *Replica) caughtUp() bool {
	fellows, synced := 0, 0
	for _, p := range r.peers {
		if p.id == r.config.Leaving {
			continue
		}
		fellows++
		if p.synced {
			synced++
		}
	}
	return synced == fellows || synced > 0 && r.config.Swapping() && r.config.IsMember(r.self)
}
