package ingest

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const (
	// A node is strained once its window has held batches back for patience in all.
	// That time is forgiven at one part in forgiveOneIn, so a node that is not
	// strained has held them for about 1% of the time at most.
	patience     = stuckAfter
	forgiveOneIn = 100
	// strainedFor and slowFor are how long each finding lasts, unless it is renewed.
	strainedFor = 10 * time.Second
	slowFor     = 5 * time.Second
)

// lag tells a node that is slow from one whose whole shard is overloaded. Waiting
// for the first would make it cost more than a dead node. Waiting for the second is
// how senders are slowed. So a node is left behind only while it lags alone. If
// the shard is overloaded after all, its fellows are soon strained too, and then
// every window counts again.
type lag struct {
	held          time.Duration
	reviewed      time.Duration
	strainedUntil time.Duration
	slowUntil     time.Duration // the node says that its disk is slow
}

func (l *lag) strained(now time.Duration) bool { return now < l.strainedUntil }
func (l *lag) slowDisk(now time.Duration) bool { return now < l.slowUntil }

// review accounts for the time since the last Tick.
func (l *lag) review(now time.Duration, holding bool) {
	elapsed := now - l.reviewed
	l.reviewed = now
	if !holding {
		l.held = max(0, l.held-elapsed/forgiveOneIn)
		return
	}
	l.held += min(elapsed, 2*TickEvery) // there are no ticks while nothing is in flight
	if l.held >= patience {
		l.held, l.strainedUntil = 0, now+strainedFor
	}
}

// leavesBehind reports whether a shard's batches may pass a member's full window.
func (r *Router) leavesBehind(now time.Duration, shard line.ShardID, node shardmap.NodeID) bool {
	w := r.window(node)
	if r.divertsAtOnce(shard) && r.stalled(node) {
		return true
	}
	if !w.slowDisk(now) && !w.strained(now) {
		return false
	}
	// A node that says why it lags is left behind even when its fellows are strained.
	keepsUp := func(fellow shardmap.NodeID) bool {
		other := r.window(fellow)
		return fellow != node && r.net.Alive(fellow) && !other.slowDisk(now) && (w.slowDisk(now) || !other.strained(now))
	}
	if !r.layout.TwoMachines(r.layout.Shards[shard].Members, keepsUp) {
		return false
	}
	if w.strained(now) {
		w.strainedUntil = now + strainedFor // its window is still full
	}
	return true
}

// reviewLag moves on the flights that wait for a node that is now left behind.
func (r *Router) reviewLag(now time.Duration, node shardmap.NodeID) {
	w := r.window(node)
	w.review(now, w.waiting.Len() > 0)
	var passing []*flight
	for _, held := range w.waiting.All() {
		if r.leavesBehind(now, held.Value.write.Shard, node) {
			w.waiting.Remove(held)
			passing = append(passing, held.Value)
		}
	}
	for _, f := range passing {
		r.proceed(now, f, 0) // all at once, they would overrun the windows that they passed long ago
	}
}
