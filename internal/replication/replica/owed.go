package replica

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A replica that lacks a mark repairs itself from its peers, and so trusts that they did not go back too.
// A gateway's marks put that to the test, since each names a batch that was saved. Any two proven members
// hold such a batch between them, whatever has been repaired, and however often.
//
// So once a mark's run has ended, its batch is owed. The replica looks for it after it has next copied a
// fellow's log. If it is not there, the replica vouches for nothing, and asks each fellow for it by name,
// in case its cursors have passed their copies. If no fellow has it, the shard is stranded.

const (
	maxOwed = maxGateways * shardmap.Copies
	// maxFound bounds the batches that are remembered to be in the log. An idle gateway names one again and again.
	maxFound = 4 * maxOwed
)

// debts are the saved batches that the replica has been told of, and has yet to find.
type debts struct {
	owed     []*debt
	lastDebt uint64
	found    map[shardmap.SavedBatch]bool

	seeking bool
	seekAt  time.Time
}

type debt struct {
	shardmap.SavedBatch
	number uint64
	epoch  shardmap.Epoch // in which it was saved
	// copies counts the fellows' logs that have been copied since, and sought is that count at the last look.
	copies, sought int
	// absent means that a look has not found it, and missing that a fellow was asked for it in vain too.
	absent, missing bool
}

// owe takes in the batch that a mark names, if any. While the mark's run lasts, that run answers
// for it, until the marked position may have expired. A mark's rough time can put that before the batch's own end.
func (r *Replica) owe(m shardmap.Mark) {
	run := r.known[m.Node]
	if m.Node == r.self {
		run = r.chain.last()
	}
	if r.mayLackBatchOf(m) && (m.Incarnation != uint64(run) || r.heldFrom(m.Dataset) > m.Arrived.Nanos()) {
		r.oweRegardless(m)
	}
}

func (r *Replica) mayLackBatchOf(m shardmap.Mark) bool {
	return m.Saved != (shardmap.SavedBatch{}) && !r.found[m.Saved] && !r.recent.has(m.Saved.ID, m.Saved.Until)
}

// oweRegardless is owe, even while the mark's run lasts.
func (r *Replica) oweRegardless(m shardmap.Mark) {
	if r.mayLackBatchOf(m) && len(r.owed) < maxOwed && !slices.ContainsFunc(r.owed, func(d *debt) bool { return d.SavedBatch == m.Saved }) {
		r.lastDebt++
		r.owed = append(r.owed, &debt{SavedBatch: m.Saved, number: r.lastDebt, epoch: m.Epoch})
	}
}

// noteCopied is for a transfer all of whose listing is now in the log.
func (r *Replica) noteCopied(t *transfer) {
	if len(r.owed) == 0 || t.listing.Left > 0 || !t.listing.Proven || !r.config.IsMember(t.peer.id) || r.refusal() != 0 {
		return
	}
	t.peer.lastDebt = max(t.peer.lastDebt, t.lastDebt)
	for _, d := range r.owed {
		if d.number <= t.lastDebt {
			d.copies++
		}
	}
}

// wantMissed adds the batches that a transfer must ask for though they are not listed.
func (r *Replica) wantMissed(t *transfer) {
	for _, d := range r.owed {
		if d.absent && d.number <= t.lastDebt && t.listing.Left == 0 && r.proven {
			t.want(d.BatchRef, d.Until)
		}
	}
}

// inDebt reports whether a batch that should be in the log by now has yet to be looked for.
func (r *Replica) inDebt() bool {
	return slices.ContainsFunc(r.owed, func(d *debt) bool { return d.sought < d.copies })
}

// missesSavedBatch reports whether this replica and a fellow have been shown to lack a saved batch.
func (r *Replica) missesSavedBatch() bool {
	return slices.ContainsFunc(r.owed, func(d *debt) bool { return d.missing })
}

// lacksSavedBatch reports whether a look has failed to find one, which a fellow may yet supply.
func (r *Replica) lacksSavedBatch() bool {
	return slices.ContainsFunc(r.owed, func(d *debt) bool { return d.absent })
}

// forgiven reports whether a batch may have expired, or was saved before a loss or a restore,
// or in an epoch that this replica has not heard of though it should have the batch by now.
func (r *Replica) forgiven(d *debt) bool {
	return r.heldFrom(d.Dataset) > d.Until || d.epoch < r.config.Doubted || d.copies > 0 && d.epoch > r.config.Epoch
}

func (r *Replica) advanceDebts() {
	r.owed = slices.DeleteFunc(r.owed, r.forgiven)
	if r.inDebt() && !r.seeking && (r.refusal() == 0 || r.termAlone() != 0) && r.due(r.seekAt) {
		r.seekOwed()
	}
}

// search is one look in the log for an owed batch.
type search struct {
	*debt
	copies int
	// last means that every fellow's log has been copied.
	last bool
	held segment.Entry
}

func (r *Replica) seekOwed() {
	var searches []search
	for _, d := range r.owed {
		awaited := slices.ContainsFunc(r.peers, func(p *peer) bool { return r.config.IsMember(p.id) && p.lastDebt < d.number })
		if d.sought < d.copies {
			searches = append(searches, search{debt: d, copies: d.copies, last: !awaited && len(r.peers) > 0})
		}
	}
	attempt := r.attempt
	var err error
	r.seeking = true
	r.run(Urgent, func() {
		for i := 0; i < len(searches) && err == nil; i++ {
			searches[i].held, err = r.log.Lookup(searches[i].BatchRef)
		}
	}, func() {
		r.seeking = false
		if err != nil {
			r.seekAt = r.now.Add(diskRetry)
			return
		}
		for _, s := range searches {
			if attempt == r.attempt {
				r.settleDebt(s)
			}
		}
	})
}

func (r *Replica) settleDebt(s search) {
	found := s.held.Pos != 0 && s.held.Arrival >= s.Until
	s.sought, s.missing = s.copies, s.absent && !found
	switch {
	case found:
		if r.found == nil || len(r.found) >= maxFound {
			r.found = map[shardmap.SavedBatch]bool{}
		}
		r.found[s.SavedBatch] = true
		r.owed = slices.DeleteFunc(r.owed, func(d *debt) bool { return d == s.debt })
	case !s.absent: // Only the transfers that begin from now on ask for it.
		r.lastDebt++
		s.absent, s.number, s.sought = true, r.lastDebt, s.debt.copies
		for _, p := range r.peers {
			p.pullAt = r.now
		}
	case s.last && !r.forgiven(s.debt):
		r.logger.Error("no replica has a batch that was saved, so more than one has lost lines")
		r.noticeRollback(r.markOf(r.self, 0), nil)
		r.chargeAllPeers()
	}
}
