package shardmap

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Each member of a pair holds every saved batch. To answer while the other is away, it only needs to know that it
// has not been replaced, and it asks a third node, the arbiter. A term is the time in which it may. That ends in two steps:
//
//	Shrink or Appoint    the term begins
//	any other epoch      it is dismissed: the members stop answering alone
//	EndTerm              neither can still do so, so other members may confirm writes
//
// Only the commit of the shrink and the epoch of a delete leave a term standing.

// Arbitration lets each member of a pair answer while the other is away. It is zero outside a term.
type Arbitration struct {
	Arbiter NodeID
	// Term is the epoch that appointed the arbiter.
	Term Epoch
	// Pair were the members in that epoch.
	Pair      [2]NodeID
	Dismissed bool
}

// Exists reports whether a term has begun and not ended.
func (a Arbitration) Exists() bool { return a.Term != 0 }

// Stands reports whether there is a term, and it is not dismissed. The members are then Pair.
func (a Arbitration) Stands() bool { return a.Exists() && !a.Dismissed }

// StandingTerm returns Term if that stands, and else 0.
func (a Arbitration) StandingTerm() Epoch {
	if a.Dismissed {
		return 0
	}
	return a.Term
}

// InPair reports whether there is a term, and the node is one of its pair.
func (a Arbitration) InPair(node NodeID) bool { return a.Exists() && slices.Contains(a.Pair[:], node) }

// Other returns the fellow of one of Pair.
func (a Arbitration) Other(member NodeID) NodeID {
	if member == a.Pair[0] {
		return a.Pair[1]
	}
	return a.Pair[0]
}

// Involves reports whether the node keeps files of the shard, or is its arbiter.
func (s Shard) Involves(node NodeID) bool { return s.Holds(node) || node == s.Arbitration.Arbiter }

// Involved lists the Keepers, and then any arbiter.
func (s Shard) Involved() []NodeID {
	if a := s.Arbitration; a.Exists() && !s.Holds(a.Arbiter) {
		return append(s.Keepers(), a.Arbiter)
	}
	return s.Keepers()
}

// Vouch is an arbiter's word that it has polled a member's fellow, and so can grant that member's appeals.
type Vouch struct {
	Shard  line.ShardID
	Term   Epoch
	Member NodeID
}

// AnswersAlone reports whether the node can answer for the shard without its fellow.
func (s Shard) AnswersAlone(node NodeID, reports Reports) bool {
	r := reports[node]
	return s.Arbitration.Stands() && s.IsMember(node) && r.Epoch >= s.Arbitration.Term && r.Alone
}

// nextEpoch starts an epoch and dismisses any term, so that a new kind of epoch is safe by default.
func (s *Shard) nextEpoch() {
	s.nextEpochInTerm()
	s.Arbitration.Dismissed = s.Arbitration.Exists()
}

// nextEpochInTerm starts an epoch that a member which answers alone need not know of.
func (s *Shard) nextEpochInTerm() { s.Epoch++ }

// beginTerm makes the present epoch the first of a term. The shard must have two members.
func (s *Shard) beginTerm(arbiter NodeID) {
	s.Arbitration = Arbitration{Arbiter: arbiter, Term: s.Epoch, Pair: [2]NodeID(s.Members)}
}

// Appoint begins a term, for a settled pair that has none.
func (s Shard) Appoint(arbiter NodeID) (Shard, bool) {
	if arbiter == 0 || s.IsMember(arbiter) || !s.Settled() || len(s.Members) != 2 || s.Arbitration.Exists() {
		return s, false
	}
	s.nextEpoch()
	s.beginTerm(arbiter)
	return s, true
}

// Dismiss tells the members to stop answering alone.
func (s Shard) Dismiss() (Shard, bool) {
	if !s.Arbitration.Stands() {
		return s, false
	}
	s.nextEpoch()
	return s, true
}

// EndTerm clears a dismissed term, once neither of its pair can still answer alone. Either both
// say so, or else outwaited says that no gateway which has missed the dismissal can still answer in full.
func (s Shard) EndTerm(reports Reports, outwaited bool) (Shard, bool) {
	stopped := func(n NodeID) bool { return s.Proven(n, reports) && reports[n].Synced && reports[n].Cleared }
	pair := s.Arbitration.Pair
	if !s.Arbitration.Dismissed || !outwaited && (!stopped(pair[0]) || !stopped(pair[1])) {
		return s, false
	}
	s.Arbitration = Arbitration{}
	s.nextEpoch()
	return s, true
}
