package ingest

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A pair saves nothing while either member is away. If it has an arbiter, its searches go on, so its batches
// should not wait either. They move to another shard as soon as a member is gone, refuses them or has stalled.
//
// A batch that is stored at home and on a stand-in costs counts more than one that is only on the stand-in.
// So a shard that is known to be out is sent nothing, but for a probe now and then if its member only refuses.

const (
	// A node has stalled once it has owed a reply for stallAfter, and for stallFactor times as long as its replies usually take.
	stallAfter  = 100 * time.Millisecond
	stallFactor = 4
	// No node counts as stalled while over fewStalled would, and over one in stalledOneIn. That is overload, or the gateway's own trouble.
	fewStalled, stalledOneIn = 2, 20
	// probeEvery is how often a pair is tried again whose member refuses.
	probeEvery = 250 * time.Millisecond
)

// silence times how long a node has owed a reply, and has said nothing.
type silence struct {
	// lasted grows only at ticks, so that a pause of the gateway's counts for little.
	lasted time.Duration
	// usual is a moving mean of the time that a reply takes. Of the copies that were under way together, only one counts.
	usual     time.Duration
	sampledAt time.Duration
}

func (s *silence) patience() time.Duration { return max(stallAfter, stallFactor*s.usual) }

// replied takes the reply to a copy that was sent at some time.
func (s *silence) replied(now, sent time.Duration) {
	const weight = 8
	if sent >= s.sampledAt {
		s.usual += (min(now-sent, s.patience()) - s.usual) / weight
		s.sampledAt = now
	}
	s.lasted = 0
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
	mayReply := func(node shardmap.NodeID) bool { return f.attempt(node).confirmed || r.responds(node) }
	if !r.layout.TwoMachines(r.layout.Shards[shard].Members, mayReply) {
		r.noteOutage(now, shard)
		return true
	}
	if f.down && r.noteOutage(now, shard) >= stallAfter { // Most refusals come from a change of epoch, which is over sooner.
		o := r.outages[shard]
		o.probeAt = now + probeEvery
		r.outages[shard] = o
	}
	return now < r.outages[shard].probeAt
}
