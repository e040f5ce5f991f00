package replica

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Serve answers a peer's request, by calling reply once. Urgent
// is as the peer sent it.
func (r *Replica) Serve(request msg.Peer, urgent bool, reply func(msg.Message)) {
	r.begin()
	defer r.advance()
	q := peerRequest{r: r, route: *request.Header(), queue: Bulk, reply: reply}
	if urgent {
		q.queue = Urgent
	}
	switch {
	case r.stopped:
		q.refuse(msg.ReasonStopping)
	case r.serving >= maxServing:
		q.refuse(msg.ReasonBusy)
	default:
		switch m := request.(type) {
		case *msg.Barrier:
			r.serveBarrier(q, m)
		case *msg.Pull:
			r.servePull(q, m)
		case *msg.Fetch:
			r.serveFetch(q, m)
		case *msg.FetchPart:
			r.servePart(q, m)
		case *msg.PollMember:
			r.servePoll(q, m)
		}
	}
}

// peerRequest is a peer's request that has yet to be answered.
type peerRequest struct {
	r     *Replica
	route msg.Route
	queue Queue
	reply func(msg.Message)
	// unstored is as in msg.Listing.
	unstored bool
}

func (q peerRequest) refuse(why msg.Reason) {
	m := &msg.PeerRefusal{Route: q.route, Reason: why}
	if why == msg.ReasonEpoch {
		m.Config = q.r.config
	}
	q.reply(m)
}

// read answers with what work makes, unless the log was damaged meanwhile.
func (q peerRequest) read(work func() (msg.Message, error)) {
	r, incarnation := q.r, q.r.chain.last()
	var m msg.Message
	var err error
	r.serving++
	r.run(q.queue, func() { m, err = work() }, func() {
		r.serving--
		if err != nil || incarnation != r.chain.last() {
			q.refuse(msg.ReasonDisk)
		} else {
			q.reply(m)
		}
	})
}

func (r *Replica) serveBarrier(q peerRequest, m *msg.Barrier) {
	for _, marks := range m.Saved {
		r.takeSavedMarks(marks)
	}
	r.takeMarks(m.Marks)
	if r.checking() {
		q.postpone(func() { r.serveBarrier(q, m) })
		return
	}
	if !r.inEpoch(m.Epoch, m.Members) {
		q.refuse(msg.ReasonEpoch)
		return
	}
	r.learn(m.Known)
	if refusal := r.refusal(); refusal != 0 {
		q.refuse(refusal)
	} else if r.lacksSavedBatch() || r.witnessing == unwitnessed {
		q.refuse(msg.ReasonUnproven)
	} else if r.superseded(m.Asker, m.Known) {
		q.refuse(msg.ReasonSuperseded)
	} else if r.vouched() > r.chain.resume(m.Cursor)+maxListed {
		q.refuse(msg.ReasonBehind)
	} else {
		r.list(q, m.Cursor, false)
	}
}

// servePull stores the asker's epoch and incarnation, and only then lists. From
// that moment this replica confirms nothing in an earlier epoch, and nothing
// that would pair with a confirmation from the asker's earlier runs.
//
// A proven replica whose disk stores nothing lists all the same, and says so. It
// keeps that promise from memory, and after a restart its own proof reminds it.
// So does a given-up one, whose lines may be nowhere else.
func (r *Replica) servePull(q peerRequest, m *msg.Pull) {
	r.answerCharges(m.Charges)
	for _, marks := range m.Saved {
		r.takeSavedMarks(marks)
	}
	if m.Lost && !r.lost && r.copiedOldDisk(m.Asker, m.Marks) {
		r.noticeRollback(r.markOf(r.self, 0), m.Marks)
	}
	r.takeMarks(m.Marks)
	if r.checking() {
		q.postpone(func() { r.servePull(q, m) })
		return
	}
	if m.Config.Epoch > r.config.Epoch {
		r.adopt(m.Config)
	}
	if !r.inEpoch(m.Config.Epoch, m.Config.Members) {
		q.refuse(msg.ReasonEpoch)
		return
	}
	r.learn(m.Known)
	if r.withholding() {
		q.refuse(msg.ReasonUnproven)
		return
	}
	r.drained = r.drained || r.isGivenUp()
	p := r.peer(m.Asker)
	if p != nil {
		r.reliedOn = r.reliedOn || m.Lost && !r.lost
		p.charges = m.Charges
	}
	if p != nil && m.Lost && !r.lost {
		r.noteCopiedByLost()
	}
	if p != nil && p.failures > 0 {
		p.pullAt = r.now // it is back
	}
	if (r.proven || r.isGivenUp()) && !r.stored() && (r.syncFailed || r.stalled) {
		q.unstored = true
		r.list(q, m.Cursor, m.Rebuilding)
		return
	}
	r.serving++
	var finish func(stored bool)
	finish = func(stored bool) {
		if stored && !r.stored() {
			r.whenStored(finish) // something else changed meanwhile
			return
		}
		r.serving--
		switch {
		case !stored:
			q.refuse(msg.ReasonDisk)
		case m.Config.Epoch != r.config.Epoch:
			q.refuse(msg.ReasonEpoch)
		default:
			r.list(q, m.Cursor, m.Rebuilding)
		}
	}
	r.whenStored(finish)
}

// list answers with the batches from cursor to the vouched end.
func (r *Replica) list(q peerRequest, cursor msg.Cursor, rebuilding bool) {
	end := r.vouched()
	after := min(r.chain.resume(cursor), end)
	r.notePeerHolds(q.route.Asker, after)
	m := &msg.Listing{
		Route: q.route, Known: r.incarnations(), Marks: r.marks(), Proven: r.proven, Intact: !r.proven && r.intact(), Lost: r.lost, Horizon: r.log.Horizon(), Horizons: r.log.Horizons(),
		Through: msg.Cursor{Incarnation: r.chain.last(), Pos: end}, Unstored: q.unstored, Charges: r.chargesAgainst(q.route.Asker),
	}
	m.Boundary, m.RecoveredBefore = r.log.Boundary(), r.recoveredBefore
	m.Rules, m.Rebooted = r.listedRules(), r.witnessing != needsNoWitness
	m.Marks = r.withUnlisted(q.route.Asker, m.Marks)
	m.Unstored = m.Unstored || r.hasMoreToGive()
	if q.queue != Urgent || cursor.Incarnation != r.chain.last() {
		m.Earlier = r.earlierRuns(end)
	}
	if rebuilding {
		m.History, m.Proofs = r.ownHistory(), r.proofsFor(q.route.Asker)
		m.RepairedFrom = msg.Incarnation(r.repairedFrom.of(q.route.Asker, r.config.Epoch).latest())
		m.Marks = r.withOvertaken(m.Marks) // the asker may be about to repair itself from the peer that they tell against
		for _, n := range r.config.Sources() {
			m.Cursors = append(m.Cursors, r.storedWhole[n])
		}
	} else if r.recent.list(m, after, end) {
		q.reply(m)
		return
	}
	q.read(func() (msg.Message, error) {
		limit := maxListed
		if rebuilding {
			if info, ok := r.log.SegmentAfter(after); ok && info.Last <= end {
				m.Segment, limit = msg.Segment(info), sampled
			}
		}
		entries, upTo, err := r.log.Refs(after, limit)
		for _, e := range entries {
			if e.Pos > end {
				break
			}
			// A masked copy is listed too, since the one that replaced it may lie past the end.
			m.Refs, m.Arrivals = append(m.Refs, e.BatchRef), append(m.Arrivals, e.Arrival)
			if rebuilding && r.segmentFollows(e.Pos) {
				upTo = e.Pos // so that the next listing can offer it
				break
			}
		}
		m.Through.Pos, m.Horizon, m.Horizons = min(upTo, end), r.log.Horizon(), r.log.Horizons()
		m.Left, m.Boundary = uint64(end-m.Through.Pos), r.log.Boundary()
		return m, err
	})
}

func (r *Replica) serveFetch(q peerRequest, m *msg.Fetch) {
	if m.Incarnation != r.chain.last() || len(m.Refs) == 0 {
		q.refuse(msg.ReasonUnproven)
		return
	}
	q.withoutLaterDeletions(m.Deletions).read(func() (msg.Message, error) {
		batches, err := r.log.Read(m.Refs, fetchBytes)
		bodies := &msg.Bodies{Route: q.route, Taken: len(batches), Boundary: r.log.Boundary(), Horizon: r.log.Horizon(), Horizons: r.log.Horizons()}
		bodies.Batches = slices.DeleteFunc(batches, func(b *line.Batch) bool { return b == nil })
		return bodies, err
	})
}
