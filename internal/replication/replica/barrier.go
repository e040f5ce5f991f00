package replica

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// reads are the searches that await a barrier.
type reads struct {
	waiting  []read // in order of number
	lastRead uint64
	// passed is the last read for which a barrier has passed. It may still wait for marks and debts to be checked.
	passed    uint64
	overtaken []overtakenMark
	roundTrip time.Duration // a barrier's, smoothed
	// listedThrough is the last position in this log of any batch that a peer has listed while a read waited.
	listedThrough line.Pos
}

type read struct {
	number          uint64
	since, deadline time.Time
	searches        []*msg.Ask
	done            func(Verdict)
	began           readStart
	// term is the one in which it may appeal, or 0.
	term shardmap.Epoch
}

// Read runs the barrier, and calls done once, within budget. A snapshot of the
// store taken inside done has what the verdict promises.
//
// A barrier serves only the reads that began before it was sent. It goes to one
// peer, which costs two small messages, and to the other if the first is slow.
// Both ends check the marks of the searches for which the read is made.
func (r *Replica) Read(searches []*msg.Ask, budget time.Duration, done func(Verdict)) {
	r.begin()
	for _, ask := range searches {
		r.examine(ask.Marks, ask.Seen)
	}
	if len(r.waiting) >= maxReads {
		done(r.verdict(msg.ReasonBusy))
	} else {
		r.lastRead++
		r.waiting = append(r.waiting, read{r.lastRead, r.now, r.now.Add(budget), searches, done, r.readStart(), r.termOf(searches)})
	}
	r.advance()
}

func (r *Replica) advanceReads() {
	for _, p := range r.peers {
		r.step(p.barrier)
	}
	if refusal := r.refusal(); refusal != 0 {
		r.settleUnlessAppealing(r.lastRead, refusal)
	}
	if r.recovering() {
		r.settle(r.lastRead, msg.ReasonRecovering)
	} else if r.cannotCheck() {
		r.settle(r.lastRead, msg.ReasonDisk)
	} else if r.missesSavedBatch() || r.witnessing == unwitnessed {
		r.settle(r.lastRead, msg.ReasonUnproven)
	} else if !r.checking() && !r.inDebt() && !r.lacksSavedBatch() {
		r.settle(r.passed, 0)
		r.settleAppeals()
	}
	if len(r.waiting) == 0 {
		return
	}
	r.sendBarriers()
	r.sendAppeal()

	// A read fails once every peer has failed it, and the arbiter too, or its time is up.
	hopeless, why := r.lastRead, msg.ReasonAlone
	for _, p := range r.peers {
		if r.config.IsMember(p.id) && !r.appealsOnly() {
			hopeless = min(hopeless, p.failedThrough)
			if p.failure == msg.ReasonBehind {
				why = p.failure
			}
		}
	}
	r.settleUnlessAppealing(hopeless, why)
	r.waiting = slices.DeleteFunc(r.waiting, func(w read) bool {
		expired := r.due(w.deadline)
		if expired {
			w.done(r.verdict(msg.ReasonAlone))
		}
		return expired
	})
}

// sendBarriers makes sure that the newest read has a barrier that is not overdue,
// if any peer is free to take one. Peers are in order of preference.
func (r *Replica) sendBarriers() {
	newest := r.waiting[len(r.waiting)-1].number
	if newest <= r.passed || r.appealsOnly() {
		return
	}
	patience := r.barrierPatience()
	hedge := false
	for _, p := range r.peers {
		if t := p.barrier; t != nil && t.covers >= newest {
			hedge = true
			if !r.due(t.started.Add(patience)) {
				return
			}
		}
	}
	for _, p := range r.peers {
		if p.barrier != nil || p.failedThrough >= newest || !r.config.IsMember(p.id) || !r.due(p.askAt) {
			continue
		}
		p.barrier = &transfer{peer: p, urgent: true, covers: r.lastRead, started: r.now, ownEnd: r.end, lastDebt: r.lastDebt}
		saved, others := r.waitingMarks()
		r.ask(p.barrier, &msg.Barrier{
			Epoch: r.config.Epoch, Members: r.config.Members, Known: r.incarnations(), Cursor: r.cursors[p.id],
			Marks: r.withDisplaced(p.barrier, append(r.withOvertaken(r.seen.Only(p.id)), others...)), Saved: saved,
		})
		if p.barrier != nil {
			r.stats.Barriers++
			if hedge {
				r.stats.BarrierHedges++
			}
			r.due(r.now.Add(patience))
			return
		}
	}
}

// barrierPatience is how long a barrier may take before another is asked for the same reads.
func (r *Replica) barrierPatience() time.Duration { return min(minHedge+3*r.roundTrip, maxHedge) }

// waitingMarks returns the marks of the searches that wait: each gateway's simultaneous ones, and all the others.
func (r *Replica) waitingMarks() (saved []shardmap.Marks, others shardmap.Marks) {
	var last shardmap.Marks
	for _, w := range r.waiting {
		for _, ask := range w.searches {
			if len(ask.Marks) > 0 && !slices.Equal(ask.Marks, last) {
				saved, last = append(saved, ask.Marks), ask.Marks
			}
			for _, m := range ask.Seen {
				if !slices.Contains(others, m) {
					others = append(others, m)
				}
			}
		}
	}
	return saved, others
}

// settle gives a verdict to every read up to a number.
func (r *Replica) settle(through uint64, refusal msg.Reason) {
	n := 0
	for ; n < len(r.waiting) && r.waiting[n].number <= through; n++ {
		r.giveVerdict(&r.waiting[n], refusal)
	}
	r.waiting = slices.Delete(r.waiting, 0, n)
}

func (r *Replica) giveVerdict(w *read, refusal msg.Reason) {
	verdict := r.verdict(refusal)
	verdict.HadAll = refusal == 0 && r.hadAll(w.began)
	w.done(verdict)
}

func (r *Replica) barrierPassed(t *transfer) {
	p := t.peer
	p.failure, p.lag = 0, 0
	r.noteMadeGood(t)
	if p.synced {
		p.pullAt, p.endAtPull = r.now.Add(p.interval), r.end
	}
	if t.covers > r.passed { // it won, so it is asked first next time
		r.passed = t.covers
		i := slices.Index(r.peers, p)
		r.peers[0], r.peers[i] = p, r.peers[0]
	}
}

func (r *Replica) barrierFailed(t *transfer, why msg.Reason) {
	p := t.peer
	switch {
	case why == 0: // timed out: ask again
	case why == msg.ReasonEpoch: // a pull brings the peer to this epoch
		p.askAt = r.now.Add(epochRetry)
	case why == msg.ReasonUnproven && p.id == r.config.Entering(): // its proof takes a few round trips
		p.askAt = r.now.Add(minRetry)
	default:
		p.failedThrough, p.failure = t.covers, why
	}
	if why == msg.ReasonEpoch || why == msg.ReasonBehind || why == msg.ReasonSuperseded {
		p.pullAt = r.now
	}
}

func (r *Replica) noteRoundTrip(d time.Duration) {
	r.roundTrip += (min(d, maxHedge) - r.roundTrip) / 8
}
