package shardmap

import (
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Copies is how many members a healthy shard has.
const Copies = 3

// Epoch numbers a shard's memberships, from 1. Only control issues one.
type Epoch uint64

// Shard says who holds one shard. Treat it as immutable: the transitions below
// return a changed copy, and are the only safe ways to change one. Each reports
// false, and changes nothing, when it would not be safe yet.
//
// A shard is born forming. A member that fails is replaced by a shrink and then an
// add, and one that works by Swap:
//
//	NewShard   A B C    forming
//	Commit     A B C
//	Shrink     A B      C leaving    (Restore undoes this step)
//	Commit     A B      C retired
//	Learn      A B      D copies in the background
//	Add        A B D
//	Release    A B D    C deletes its files
type Shard struct {
	ID    line.ShardID
	Epoch Epoch
	// Members take the writes and answer the searches. Any two make a quorum.
	Members []NodeID
	// Leaving is the member that a shrink or a swap is dropping, or 0. Until that
	// commits, it may hold saved lines that one of the others lacks.
	Leaving NodeID
	// Entrant is the incarnation in which the last member was ready for a swap that is under way, or 0.
	Entrant uint64
	// Since is the epoch in which each member, and Leaving, joined. A proof
	// from before then is void.
	Since map[NodeID]Epoch
	// Forming members are pooling what they hold, and serve nothing yet.
	Forming bool
	// Recruits are the members of a forming shard that brought no lines to it.
	Recruits []NodeID
	// Lone is the epoch since which the shard has had just one member, or 0.
	Lone Epoch
	// Doubts are the accepted losses. Doubted is the epoch of the latest, for good.
	Doubts  []Doubt
	Doubted Epoch
	// Refilled is when the shard may last have taken in lines with old arrivals, from a disk that came back, in Unix nanoseconds.
	Refilled int64
	// GivenUp are the nodes that had files when the shard started over without them.
	// They keep those files until the members have copied them.
	GivenUp []NodeID
	// Fence is from the last time that the cluster grew.
	Fence Fence
	// Strayed, unless 0, is when the shard last took batches by a map that lacked a growth, or that a survey missed, in Unix nanoseconds.
	Strayed int64
	// Deletions is how many of the cluster's deletes a replica must hide before it answers.
	Deletions int
	// RecoverBefore, unless 0, is when the shard last came back from the archive, in Unix nanoseconds. Lines from before then may be only there.
	RecoverBefore int64
	// Arbitration is the term in which each of a pair may answer alone.
	Arbitration Arbitration

	// The rest changes without a new epoch, since a stale copy breaks no promise.

	// Acknowledged says that an operator has acknowledged the doubts of all earlier epochs.
	Acknowledged Epoch
	// Seen is the state in which control last saw each source, while it was proven.
	Seen Marks
	// Learner copies the shard in the background, or is 0.
	Learner NodeID
	// Retired are former members, which keep their files until Release.
	Retired []NodeID
}

// Report is what a replica tells control. It is comparable, and changes seldom.
type Report struct {
	Shard line.ShardID
	Epoch Epoch // the newest that the replica has stored
	// Proven replicas confirm writes and answer searches.
	Proven bool
	// Synced means that, in this epoch, the replica has pulled all that its
	// proven peers held; in a swap, one of them. From a learner, it means ready to be added.
	Synced bool
	// Cleared means that this run may confirm writes in the present term: the arbiter would vouch for no earlier one.
	Cleared bool
	// Alone means that the replica has caught up in the present term, and so may appeal to the arbiter. Only status goes by it.
	Alone bool
	// Lost means that the replica knows its disk to have been emptied, damaged
	// or rolled back, and has not made that good yet.
	Lost bool
	// Failing means that the disk refuses writes.
	Failing bool
	// Recovering means that the replica has yet to take in the archive, as the shard's RecoverBefore demands.
	Recovering bool
	// Unwitnessed means that the replica and a peer have rebooted together, and it has yet to hear all who could tell of old disks.
	Unwitnessed bool
	// Awaiting is a peer that an unproven replica has yet to pull from, or 0.
	Awaiting NodeID
	// Denied means that its folder stays closed, since the one on Awaiting has never met it. One of the two is another cluster's.
	Denied bool
	// Incarnation is the one in which the replica is proven, or is a learner that is ready, or 0.
	Incarnation uint64
	// Recovered has bit i set if, in this epoch, the replica has durably copied the whole log of GivenUp[i].
	Recovered uint64
	// Unpooled means that the replica may hold saved lines that the members lack, since a loss was accepted.
	Unpooled bool
	// Unreached means that a fellow member has yet to connect to this one.
	Unreached bool
	// Slow means that the disk works, but takes long over each fsync.
	Slow bool
	// Unanswered has bit i set if Members[i] did not answer this replica's latest request as a proven member.
	// While the shard is forming, any answer counts.
	Unanswered uint8
	// Surveyed means that Ahead covers the earliest timestamps of the replica's batches, from its Fence's SurveyFrom on.
	Surveyed bool
	Ahead    FewSpans
}

// Reports holds the latest report on one shard from each node that is up.
type Reports map[NodeID]Report

// NodeReport is an entry of some shard's Reports.
type NodeReport struct {
	Node   NodeID
	Report Report
}

// NewShard returns the first configuration of a shard that has never existed.
func NewShard(id line.ShardID, members []NodeID) Shard {
	return Shard{ID: id}.form(members, nil)
}

// IsMember reports whether the node is one of Members.
func (s Shard) IsMember(node NodeID) bool { return slices.Contains(s.Members, node) }

// Holds reports whether the node should keep a replica's files.
func (s Shard) Holds(node NodeID) bool {
	return s.IsMember(node) || node == s.Leaving || node == s.Learner ||
		slices.Contains(s.Retired, node) || slices.Contains(s.GivenUp, node)
}

// Sources are the nodes that an unproven member must pull from, itself aside.
func (s Shard) Sources() []NodeID {
	if s.Leaving == 0 {
		return s.Members
	}
	return append(slices.Clone(s.Members), s.Leaving)
}

// Settled reports whether no change is waiting for Commit.
func (s Shard) Settled() bool { return !s.Forming && s.Leaving == 0 }

// Serving reports whether the shard takes writes and searches.
func (s Shard) Serving() bool { return !s.Forming && len(s.Members) >= 2 }

// Proven reports whether the node is a member, proven in the present epoch.
func (s Shard) Proven(node NodeID, reports Reports) bool {
	r := reports[node]
	return s.IsMember(node) && r.Epoch == s.Epoch && r.Proven
}

// Healthy reports whether the shard has all of its copies, proven and caught up.
func (s Shard) Healthy(reports Reports) bool {
	return s.Settled() && len(s.Members) == Copies && s.synced(reports) &&
		!slices.ContainsFunc(s.Members, func(n NodeID) bool { return reports[n].Failing })
}

// Stranded reports whether the shard cannot serve, and only an operator (Abandon,
// Accept) or the return of a silent node can change that.
func (s Shard) Stranded(reports Reports) bool {
	proven, lost, silent := 0, 0, 0
	for _, n := range s.Sources() {
		switch r, ok := reports[n]; {
		case !ok || s.Unusable(n, reports):
			silent++
		case r.Proven && s.IsMember(n):
			proven++
		case r.Lost:
			lost++
		}
	}
	if s.Forming || proven >= 2 {
		return false
	}
	if len(s.Members) == 1 {
		return proven == 0 // if proven, it holds everything and can take others in
	}
	return silent > 0 || lost >= 2
}

// Shrink starts to drop one of three members. The two that stay must be proven.
// It begins a term for them, unless arbiter is 0.
func (s Shard) Shrink(drop, arbiter NodeID, reports Reports) (Shard, bool) {
	if len(s.Members) != Copies || s.IsMember(arbiter) || s.Arbitration.Dismissed {
		return s, false
	}
	s, ok := s.drop(drop, reports)
	if ok && arbiter != 0 {
		s.beginTerm(arbiter)
	}
	return s, ok
}

// Abandon starts to drop one member of a pair. Nothing is lost, since the other
// holds every saved line. Still, only an operator may ask for it, knowing the
// dropped node to be gone for good: the one that stays is the only witness, so
// were its disk rolled back, the two could take up the old epoch again.
func (s Shard) Abandon(drop NodeID, reports Reports) (Shard, bool) {
	if len(s.Members) != 2 {
		return s, false
	}
	return s.drop(drop, reports)
}

func (s Shard) drop(drop NodeID, reports Reports) (Shard, bool) {
	if !s.Settled() || !s.IsMember(drop) {
		return s, false
	}
	stay := without(s.Members, drop)
	if slices.ContainsFunc(stay, func(n NodeID) bool { return !s.Proven(n, reports) }) {
		return s, false
	}
	s.nextEpoch()
	s.Members, s.Leaving = stay, drop
	s.noteLone()
	return s, true
}

// Restore undoes a shrink that has not committed. It is the way out when one
// that stayed falls silent and the one leaving has come back.
func (s Shard) Restore() (Shard, bool) {
	if s.Leaving == 0 || s.Swapping() {
		return s, false
	}
	s.nextEpoch()
	s.Members, s.Leaving, s.Lone = s.Sources(), 0, 0
	return s, true
}

// Commit ends a shrink, a swap or a forming, once enough members hold every saved line.
func (s Shard) Commit(reports Reports) (Shard, bool) {
	if s.Arbitration.Dismissed || s.Settled() || !s.mayCommit(reports) {
		return s, false
	}
	if s.Leaving != 0 {
		s.Retired = append(slices.Clone(s.Retired), s.Leaving)
		s.Since = maps.Clone(s.Since)
		delete(s.Since, s.Leaving)
		s.Seen = s.Current(s.Seen)
	}
	s.nextEpochInTerm()
	s.Leaving, s.Entrant, s.Forming, s.Recruits = 0, 0, false, nil
	return s, true
}

// Learn makes a node the learner, in place of any other; 0 means none. A
// retired node keeps its files, and copies only what it has missed.
func (s Shard) Learn(node NodeID) (Shard, bool) {
	if node == s.Learner || node != 0 && slices.Contains(s.Sources(), node) {
		return s, false
	}
	s.Learner = node
	return s, true
}

// LearnerReady reports whether there is a learner, and it has caught up.
func (s Shard) LearnerReady(reports Reports) bool {
	r := reports[s.Learner]
	return s.Learner != 0 && r.Epoch == s.Epoch && r.Synced && !r.Lost && !r.Failing
}

// Add makes the learner a member, which starts unproven.
func (s Shard) Add(reports Reports) (Shard, bool) {
	if !s.Settled() || s.Arbitration.Dismissed || len(s.Members) >= Copies || !s.LearnerReady(reports) || !s.synced(reports) {
		return s, false
	}
	if slices.Contains(s.GivenUp, s.Learner) {
		return s, false // as a member, it could be dropped again before its batches were copied
	}
	s.nextEpoch()
	s.Members, s.Lone = append(slices.Clone(s.Members), s.Learner), 0
	s.Since = maps.Clone(s.Since)
	s.Since[s.Learner] = s.Epoch
	s.Retired, s.Learner = without(s.Retired, s.Learner), 0
	return s, true
}

// Release lets retired nodes delete their files, once the shard is healthy.
func (s Shard) Release(reports Reports) (Shard, bool) {
	if len(s.Retired) == 0 || !s.Healthy(reports) {
		return s, false
	}
	s.Retired = nil
	return s, true
}

// noteLone sets Lone, in an epoch that has changed the members.
func (s *Shard) noteLone() {
	s.Lone = 0
	if len(s.Members) == 1 {
		s.Lone = s.Epoch
	}
}

// synced reports whether every member is proven and synced in this epoch.
func (s Shard) synced(reports Reports) bool {
	return !slices.ContainsFunc(s.Members, func(n NodeID) bool {
		return !s.Proven(n, reports) || !reports[n].Synced
	})
}

func without(nodes []NodeID, drop ...NodeID) []NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(n NodeID) bool { return slices.Contains(drop, n) })
}
