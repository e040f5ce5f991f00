package replica

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// An appeal takes the place of a barrier, for a member of a pair that does not hear from the other. It asks the arbiter
// whether the run that caught up is still the latest. arbitration.go says why that is enough.

type appeals struct {
	// appeal is the one that is under way, if it has a request.
	appeal struct {
		request uint64
		covers  uint64 // the last read that began before it did
		timeout time.Time
	}
	// granted and denied are the last reads for which one has ended so.
	granted, denied uint64
}

// termAlone returns the term in which the replica may answer on its arbiter's word, or 0.
// An intact replica need not be proven for that: it has all that the run which caught up had.
func (r *Replica) termAlone() shardmap.Epoch {
	if r.caughtUpAs == 0 || r.stopped || !r.proven && !r.intact() {
		return 0
	}
	return r.config.Arbitration.StandingTerm()
}

// appealsOnly reports whether the replica may appeal, but pass no barrier.
func (r *Replica) appealsOnly() bool { return !r.proven && r.termAlone() != 0 }

// termOf returns termAlone, if each of some searches names it. Only a gateway that has its standing does,
// so control can end a term by outwaiting the gateways. A read that is made for no gateway cannot appeal.
func (r *Replica) termOf(searches []*msg.Ask) shardmap.Epoch {
	term := r.termAlone()
	if term == 0 || len(searches) == 0 || slices.ContainsFunc(searches, func(ask *msg.Ask) bool { return ask.Term != term }) {
		return 0
	}
	return term
}

func (r *Replica) appealable(w *read) bool { return w.term != 0 && w.term == r.termAlone() }

// mayYetAppeal reports whether the arbiter has passed a read, or still may.
func (r *Replica) mayYetAppeal(w *read) bool {
	return r.appealable(w) && (w.number <= r.granted || w.number > r.denied)
}

// sendAppeal asks the arbiter for the reads that the other member is slow to vouch for. That member
// is always asked first, since it has more marks.
func (r *Replica) sendAppeal() {
	if r.appeal.request != 0 && !r.due(r.appeal.timeout) || r.termAlone() == 0 {
		return
	}
	r.appeal.request = 0
	decided := max(r.passed, r.granted, r.denied)
	i := slices.IndexFunc(r.waiting, func(w read) bool { return w.number > decided && r.appealable(&w) })
	if i < 0 || !r.missesOther(&r.waiting[i]) {
		return
	}
	r.request++
	r.appeal.request, r.appeal.covers, r.appeal.timeout = r.request, r.lastRead, r.now.Add(requestTimeout)
	if r.plead(r.appeal.request, false) {
		r.stats.Appeals++
		r.due(r.appeal.timeout)
	} else {
		r.appealFailed()
	}
}

// missesOther reports whether a read has waited for the other member for as long as is of use.
func (r *Replica) missesOther(w *read) bool {
	other := r.peer(r.config.Arbitration.Other(r.self))
	if r.appealsOnly() || other.unanswered || other.failedThrough >= w.number {
		return true
	}
	since := w.since
	if other.barrier != nil && other.barrier.started.Before(since) {
		since = other.barrier.started
	}
	return r.due(since.Add(r.barrierPatience()))
}

func (r *Replica) appealFailed() { r.appeal.request, r.denied = 0, r.appeal.covers }

// appealGranted lets the reads pass once the marks are checked. No peer has checked its own, and this replica
// should hold every saved batch. So it looks for each one that a mark names, whichever run confirmed it.
func (r *Replica) appealGranted(m *msg.Ruling) {
	r.takeHeldMarks(m.HeldMarks)
	saved, others := r.waitingMarks()
	for _, mark := range append(slices.Concat(slices.Concat(saved, m.Saved)...), others...) {
		r.oweRegardless(mark)
	}
	if slices.ContainsFunc(r.owed, func(d *debt) bool { return d.epoch > r.config.Epoch }) {
		r.appealFailed() // The shard has gone on without this replica.
		return
	}
	for _, d := range r.owed {
		d.copies++
	}
	r.appeal.request, r.granted = 0, r.appeal.covers
	r.advanceDebts()
}

// settleAppeals passes the reads that the arbiter has granted.
func (r *Replica) settleAppeals() {
	r.settleThose(r.granted, 0, r.appealable)
}

// settleUnlessAppealing refuses the reads up to a number, but for those that the arbiter may yet pass.
func (r *Replica) settleUnlessAppealing(through uint64, refusal msg.Reason) {
	r.settleThose(through, refusal, func(w *read) bool { return !r.mayYetAppeal(w) })
}

// settleThose is settle for only some of the reads.
func (r *Replica) settleThose(through uint64, refusal msg.Reason, ends func(*read) bool) {
	n, kept := 0, 0
	for ; n < len(r.waiting) && r.waiting[n].number <= through; n++ {
		if w := &r.waiting[n]; ends(w) {
			r.giveVerdict(w, refusal)
		} else {
			r.waiting[kept] = *w
			kept++
		}
	}
	r.waiting = slices.Delete(r.waiting, kept, n)
}
