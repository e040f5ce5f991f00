package replica

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A pair saves nothing without both members. So once a member has caught up with the other during a term, it holds
// every saved batch, until another run of its node confirms one, or a third member does. Neither may, unless the first
// can no longer answer alone: the run registers with the arbiter first, and the third member waits for the term to end.
//
//	event                                            the arbiter's latest of B
//	B catches up, as 7                               7
//	B is cut off, and b starts elsewhere, as 8       7     B may appeal: nothing is saved without it
//	b catches up and registers                       8     B's appeals are refused
//	A and b save a batch
//
// This file has the writes' side of that, and appeal.go the reads'.

const (
	// registerEvery is how soon a registration that is refused or lost is sent again.
	registerEvery = 50 * time.Millisecond
	// unclearedPatience is how long a write waits for its replica to be allowed to confirm it.
	unclearedPatience = 50 * time.Millisecond
)

type arbitration struct {
	// cleared means that no earlier run of this node can still answer alone in the present term.
	cleared bool
	// registration numbers every request of this run in this term, so that a slow reply counts too. It is 0 before the first.
	registration uint64
	registerAt   time.Time
	appeals
}

// followTerm is for a replica that is moving to a later epoch, once it knows whether it stays proven.
func (r *Replica) followTerm(s shardmap.Shard, stays bool) {
	// A control that has lost its state may use a term's number again.
	next, last := s.Arbitration, r.config.Arbitration
	next.Dismissed = last.Dismissed
	if next == last && stays {
		return
	}
	// A proven run is known to the other member. So no earlier one can catch up in the new term.
	r.forgetTerm()
	r.cleared = r.proven
}

// forgetTerm undoes all that the replica has earned in its term.
func (r *Replica) forgetTerm() {
	r.caughtUpAs, r.cleared, r.registration, r.registerAt = 0, false, 0, time.Time{}
}

// noteCaughtUp is for a replica that is about to claim that it is proven and synced.
func (r *Replica) noteCaughtUp() {
	term := r.config.Arbitration
	if other := r.peer(term.Other(r.self)); term.InPair(r.self) && other != nil && other.synced {
		r.caughtUpAs = r.chain.last()
	}
}

// mayConfirm reports whether a term, if there is one, lets the replica's word count towards a quorum.
func (r *Replica) mayConfirm() bool {
	term := r.config.Arbitration
	return !term.Exists() || r.cleared && term.InPair(r.self)
}

func (r *Replica) advanceRegistration() {
	if r.mayConfirm() {
		return
	}
	r.confirmDurable() // to refuse the writes that have waited for long enough
	if r.refusal() != 0 || r.caughtUpAs != r.chain.last() || !r.due(r.registerAt) {
		return
	}
	if r.registration == 0 {
		r.request++
		r.registration = r.request
	}
	r.plead(r.registration, true)
	r.registerAt = r.now.Add(registerEvery)
	r.due(r.registerAt)
}

// plead sends the arbiter a registration or an appeal, and reports whether there was a connection.
func (r *Replica) plead(request uint64, registers bool) bool {
	term := r.config.Arbitration
	route := msg.Route{Shard: r.config.ID, Asker: r.self, Asked: term.Arbiter, Request: request}
	return r.host.Send(&msg.Plea{Route: route, Term: term.Term, Run: r.caughtUpAs, Registers: registers}, true)
}

// hearArbiter takes a reply, and reports whether it answers a plea.
func (r *Replica) hearArbiter(reply msg.Peer) bool {
	ruling, granted := reply.(*msg.Ruling)
	switch request := reply.Header().Request; {
	case request == 0:
		return false
	case request == r.registration:
		r.cleared = r.cleared || granted
		r.confirmDurable()
	case request != r.appeal.request:
		return false
	case granted:
		r.appealGranted(ruling)
	default:
		r.appealFailed()
	}
	return true
}

// servePoll tells the arbiter what the replica knows. A proven member knows of every run of the other that has been proven.
func (r *Replica) servePoll(q peerRequest, m *msg.PollMember) {
	r.takeHeldMarks(m.HeldMarks)
	if r.checking() {
		q.postpone(func() { r.servePoll(q, m) })
		return
	}
	term := r.config.Arbitration
	if term.Term != m.Term || term.Arbiter != m.Asker || !term.InPair(r.self) {
		q.refuse(msg.ReasonNotMember)
	} else if r.refusal() != 0 || r.lacksSavedBatch() || r.witnessing == unwitnessed {
		q.refuse(msg.ReasonUnproven)
	} else {
		answer := &msg.PollAnswer{Route: q.route, Marks: r.marks(), Known: [2]msg.Incarnation{r.known[term.Pair[0]], r.known[term.Pair[1]]}}
		answer.Known[slices.Index(term.Pair[:], r.self)] = r.chain.last()
		q.reply(answer)
	}
}

func (r *Replica) takeHeldMarks(held msg.HeldMarks) {
	for _, marks := range held.Saved {
		r.takeSavedMarks(marks)
	}
	r.takeMarks(held.Marks)
}
