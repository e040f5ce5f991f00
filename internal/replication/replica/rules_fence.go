package replica

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// The rules at ingest decide a request's batches. Before a gateway makes other batches of a retry, it must know that
// no replica has, or will yet take, those of its first try. So a replica closes itself to earlier rules, and tells
// its peers so in its listings. One that has copied such a listing can then speak for that replica, even if it dies.

// After a change, a peer that has yet to close is pulled from every rulesPull, for up to rulesHurry.
const rulesPull, rulesHurry = 20 * time.Millisecond, 3 * time.Second

type rulesFence struct {
	// latest is the revision below which writes are refused, since changedAt.
	latest    settings.Revision
	changedAt time.Time
	// Every batch that was taken under rules before closed is in the log up to closedAt.
	closed   settings.Revision
	closedAt line.Pos
	// copied has each peer's closed, as of the last listing that was copied to its end.
	copied map[shardmap.NodeID]settings.Revision
}

// SetRules makes the replica refuse the batches of gateways with earlier rules.
func (r *Replica) SetRules(revision settings.Revision) {
	if revision.Compare(r.rules.latest) <= 0 {
		return
	}
	r.begin()
	r.rules.latest, r.rules.changedAt = revision, r.now
	r.run(Appends, func() {}, func() { // The batches that were taken before are appended first.
		r.rules.closed, r.rules.closedAt = revision, r.end
		for _, p := range r.peers {
			if p.failures == 0 {
				p.pullAt = r.now
			}
		}
	})
	r.advance()
}

// Rules returns two revisions. The log has every batch that was made by rules before closed and that this replica
// will ever take from a gateway. It has those from before settled that any member will.
func (r *Replica) Rules() (closed, settled settings.Revision) {
	settled = r.rules.closed
	for _, member := range r.config.Members {
		if theirs := r.rules.copied[member]; member != r.self && theirs.Compare(settled) < 0 {
			settled = theirs
		}
	}
	return r.rules.closed, settled
}

// listedRules is for a listing up to the vouched end.
func (r *Replica) listedRules() settings.Revision {
	if r.vouched() < min(r.rules.closedAt, r.end) {
		return settings.Revision{}
	}
	return r.rules.closed
}

func (r *Replica) noteRules(t *transfer) {
	if t.listing.Left > 0 || t.listing.Rules.Compare(r.rules.copied[t.peer.id]) <= 0 {
		return
	}
	if r.rules.copied == nil {
		r.rules.copied = map[shardmap.NodeID]settings.Revision{}
	}
	r.rules.copied[t.peer.id] = t.listing.Rules
}

// awaitsRules reports whether senders may be waiting for the next pull from a peer.
func (r *Replica) awaitsRules(p *peer) bool {
	return r.rules.copied[p.id].Compare(r.rules.latest) < 0 && r.now.Sub(r.rules.changedAt) < rulesHurry
}
