package replica

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/shardmap"
)

// LeasePolicy turns on read leases, which are an experiment. A peer that serves
// a barrier promises that for Term its confirmations count only together with the
// asker's, so the asker may answer searches with no further barrier. That trusts
// both of their clocks.
type LeasePolicy struct {
	Term time.Duration // 0 means no leases
	// Standing keeps a lease at all times, and not only while searches come.
	Standing bool
}

type leases struct {
	policy            LeasePolicy
	grants            map[shardmap.NodeID]grant
	renewAt, searchAt time.Time
}

type grant struct {
	until time.Time
	holds line.Pos // the holder has this log up to here
}

// leased reports whether a search needs no barrier.
func (r *Replica) leased() bool {
	return r.refusal() == 0 && slices.ContainsFunc(r.peers, func(p *peer) bool { return r.now.Before(p.leasedUntil) })
}

// renewLease runs a barrier for no search, four times a term.
func (r *Replica) renewLease() {
	term := r.policy.Term
	wanted := r.policy.Standing || r.now.Sub(r.searchAt) < term
	if term == 0 || !wanted || r.refusal() != 0 || !r.due(r.renewAt) {
		return
	}
	r.renewAt = r.now.Add(term / 4)
	r.due(r.renewAt)
	r.lastRead++
	r.waiting = append(r.waiting, read{r.lastRead, r.now.Add(term), func(Verdict) {}})
}

// takeLease counts the term from before the request, less a margin for drift.
// A grantor that restarts forgets its promise, but is unproven until the holder
// has heard of that.
func (r *Replica) takeLease(t *transfer) {
	if t.listing.Through.Incarnation == r.known[t.peer.id] {
		t.peer.leasedUntil = t.started.Add(r.policy.Term * 9 / 10)
	}
}

func (r *Replica) grantLease(m *msg.Barrier) {
	if m.Lease > 0 {
		r.grants[m.Asker] = grant{until: r.now.Add(m.Lease), holds: r.chain.resume(m.Cursor)}
	}
}

// bind makes a confirmation of the batch at pos depend on the holders that may
// lack it. One that is no longer a member can never be satisfied.
func (r *Replica) bind(c *msg.Confirm, pos line.Pos) {
	for node, g := range r.grants {
		if left := g.until.Sub(r.now); left > 0 && pos > g.holds {
			slot := slices.Index(r.config.Members, node)
			if slot < 0 {
				slot = shardmap.Copies
			}
			c.Needs |= 1 << slot
			c.AskAgainIn = max(c.AskAgainIn, min(left, r.policy.Term/4))
		}
	}
}

// boundToFormerMember reports whether a shrink must not commit yet.
func (r *Replica) boundToFormerMember() (bound bool) {
	for node, g := range r.grants {
		bound = !r.config.IsMember(node) && !r.due(g.until) || bound
	}
	return bound
}
