package ingest

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A pair saves nothing while either member is away. If it has an arbiter, its searches go on, so its batches
// should not wait either. They move to another shard as soon as a member is gone, refuses them or has stalled.
//
// A batch that is stored at home and on a stand-in costs every count that covers it, and one that is only on the stand-in does not.
// So a shard that is known to be out is sent nothing, but for a probe now and then if its member only refuses.
// And the batches that were already sent to a stalled node wait for it, for a little longer than its stalls tend to last, or while stalls are frequent.
// No count covers a receipt, so those never wait. See journal/ingest/slow-acknowledgements.md.

const (
	// A node has stalled once it has owed a reply for stallAfter, and for stallFactor times as long as its replies usually take.
	stallAfter  = 100 * time.Millisecond
	stallFactor = 4
	// No node counts as stalled while over fewStalled would, and over one in stalledOneIn. That is overload, or the gateway's own trouble.
	fewStalled, stalledOneIn = 2, 20
	// A pair whose member refuses is tried again after half of the time that this has lasted, within these bounds.
	minProbeDelay, maxProbeDelay = 250 * time.Millisecond, 10 * time.Second
	// Stalls may cause copiesAtOnce second copies, and then one in each copyEvery.
	copiesAtOnce, copyEvery = 256, 4 * time.Second
	// A node that has come back from a stall within divertAfter is expected to do so again, for hiccupsFor.
	// It is then given hiccupPercent of the time that it took.
	hiccupsFor, hiccupPercent = 5 * time.Minute, 150
)

// silence times how long a node has owed a reply, and has said nothing.
type silence struct {
	// lasted grows only at ticks, so that a pause of the gateway's counts for little.
	lasted time.Duration
	// usual is a moving mean of the time that a reply takes. Of the copies that were under way together, only one counts.
	usual     time.Duration
	sampledAt time.Duration
	// hiccup is the longest of its short stalls, which is forgotten at hiccupsUntil.
	hiccup, hiccupsUntil time.Duration
}

func (s *silence) patience() time.Duration { return max(stallAfter, stallFactor*s.usual) }

// replied takes the reply to a copy that was sent at some time.
func (s *silence) replied(now, sent time.Duration) {
	const weight = 8
	if s.lasted >= s.patience() && s.lasted < divertAfter && (s.lasted >= s.hiccup || now >= s.hiccupsUntil) {
		s.hiccup, s.hiccupsUntil = s.lasted, now+hiccupsFor
	}
	if sent >= s.sampledAt {
		s.usual += (min(now-sent, s.patience()) - s.usual) / weight
		s.sampledAt = now
	}
	s.lasted = 0
}

// mayBeHiccup reports whether the silence is likely to end before a second copy could gain much.
func (s *silence) mayBeHiccup(now time.Duration) bool {
	return now < s.hiccupsUntil && s.lasted < min(s.hiccup*hiccupPercent/100, divertAfter)
}

// reviewSilence accounts for the time since the last Tick.
func (r *Router) reviewSilence(now time.Duration) {
	elapsed, stalled := min(now-r.tickedAt, 2*TickEvery), 0
	for node, w := range r.windows {
		if len(w.copies) == 0 {
			continue
		}
		w.silence.lasted += min(elapsed, now-w.heard)
		if w.silence.lasted >= w.silence.patience() && r.net.Alive(shardmap.NodeID(node)) {
			stalled++
		}
	}
	r.tickedAt = now
	r.manyStalled = stalled > fewStalled && stalled*stalledOneIn > r.layout.NodesInUse()
}

func (r *Router) stalled(node shardmap.NodeID) bool {
	s := &r.window(node).silence
	return s.lasted >= s.patience() && !r.manyStalled
}

// responds reports whether a node is likely to reply soon.
func (r *Router) responds(node shardmap.NodeID) bool { return r.net.Alive(node) && !r.stalled(node) }

// divertsAtOnce reports whether a shard's batches need not wait for divertAfter.
func (r *Router) divertsAtOnce(shard line.ShardID) bool {
	return r.layout.Shards[shard].Arbitration.Exists()
}

// shouldLeave reports whether a flight has waited long enough for its shard, and notes the outage.
func (r *Router) shouldLeave(now time.Duration, f *flight) bool {
	shard := f.write.Shard
	if !r.divertsAtOnce(shard) {
		return f.down && r.noteOutage(now, shard) >= divertAfter
	}
	members := r.layout.Shards[shard].Members
	mayReply := func(node shardmap.NodeID) bool { return f.attempt(node).confirmed || r.responds(node) }
	if !r.layout.TwoMachines(members, mayReply) {
		r.noteOutage(now, shard)
		mayReplySoon := func(node shardmap.NodeID) bool { return mayReply(node) || r.window(node).silence.mayBeHiccup(now) }
		return f.down || !f.wouldCostCounts() || r.copiesPaidAt-now < copiesAtOnce*copyEvery && !r.layout.TwoMachines(members, mayReplySoon)
	}
	if !f.down && now >= r.outages[shard].probeAt {
		return false
	}
	lasted := r.noteOutage(now, shard)
	if o := r.outages[shard]; f.down && lasted >= stallAfter { // Most refusals come from a change of epoch, which is over sooner.
		o.probeAt = now + min(max(lasted/2, minProbeDelay), maxProbeDelay)
		r.outages[shard] = o
	}
	return now < r.outages[shard].probeAt
}

// chargeCopy is for a flight that is about to be diverted.
func (r *Router) chargeCopy(now time.Duration, f *flight) {
	if !f.down && f.wouldCostCounts() {
		r.copiesPaidAt = max(r.copiesPaidAt, now) + copyEvery
	}
}

// wouldCostCounts reports whether the flight has lines, which a node of its present shard has or soon will.
func (f *flight) wouldCostCounts() bool {
	return f.write.Batch.Dataset != line.Receipts && slices.ContainsFunc(f.attempts, func(a attempt) bool { return a.waiting || a.confirmed })
}
