package shardmap

import (
	"maps"
	"slices"
)

// A planned move replaces a member in one step, so that the shard never depends on
// two particular nodes:
//
//	Learn      A B C    D copies in the background
//	Swap       A B D    C leaving
//	Commit     A B D    C retired
//	Release    A B D    C deletes its files
//
// A and B stay proven, since any two of the old members hold every saved batch between
// them. For the same reason D may prove itself from any two proven ones of A, B and C.
// That holds only for the run of D that control names, which has confirmed nothing. A
// later run may have lost what it confirmed, and pulls from all three.

// Swapping reports whether a swap is waiting for Commit.
func (s Shard) Swapping() bool { return s.Leaving != 0 && len(s.Members) == Copies }

// Swap starts to replace a member of a healthy shard with its learner.
func (s Shard) Swap(drop NodeID, reports Reports) (Shard, bool) {
	entrant := reports[s.Learner].Incarnation
	if !s.Healthy(reports) || s.Arbitration.Dismissed || !s.IsMember(drop) || !s.LearnerReady(reports) || entrant == 0 || slices.Contains(s.GivenUp, s.Learner) {
		return s, false
	}
	s.nextEpoch()
	s.Members, s.Leaving, s.Entrant = append(without(s.Members, drop), s.Learner), drop, entrant
	s.Since = maps.Clone(s.Since)
	s.Since[s.Learner] = s.Epoch
	s.Retired, s.Learner = without(s.Retired, s.Learner), 0
	return s, true
}

// Entering returns the member that a swap is bringing in, or 0.
func (s Shard) Entering() NodeID {
	if !s.Swapping() {
		return 0
	}
	return s.Members[Copies-1]
}

// mayCommit reports whether the members can do without the one that is leaving. A swap
// needs only two of its three, so that it can still end if the third has died.
func (s Shard) mayCommit(reports Reports) bool {
	if !s.Swapping() {
		return s.synced(reports)
	}
	return s.hasQuorum(func(n NodeID) bool { return s.Proven(n, reports) && reports[n].Synced })
}
