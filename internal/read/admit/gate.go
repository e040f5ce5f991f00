package admit

import (
	"math"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// backlogLimits are long enough to keep the nodes busy, and short enough for a search to
// end within the usual 2 s. They are times, so they hold whatever a search costs or a node can do.
var backlogLimits = msg.Backlog{120 * time.Millisecond, 250 * time.Millisecond, 300 * time.Millisecond}

// CheapBacklogLimit returns the backlog from which even a cheap search waits.
func CheapBacklogLimit() time.Duration { return backlogLimits[0] }

const (
	// The backlog is read afresh every readEvery.
	readEvery = 4 * time.Millisecond
	// reportDelay is about how long a search that starts may take to show in the nodes' reports.
	reportDelay = 100 * time.Millisecond
)

// gate lets a search start if the shards' backlog leaves it the time to end.
//
// A report is a little old, and other gateways act on it too. So each scales it by how its own running searches
// have changed since, as if all had done the same. With a backlog of 90 ms, and 5 searches usually running here,
// a seventh would make it 90 × 7/6 = 105 ms, and may start. An eighth would make 120, and waits.
// No gateway needs to know how many others there are.
type gate struct {
	read    func(Time) msg.Backlog
	backlog msg.Backlog
	readAt  Time
	// running counts this gateway's searches of each tier or a costlier one. usual is its average over reportDelay.
	running, usual [msg.Tiers]float64
	advanced       Time
}

// advance comes before any other method, and then refresh before fullness.
func (g *gate) advance(now Time) {
	kept := math.Exp(-float64(now-g.advanced) / float64(reportDelay))
	for t := range msg.Tiers {
		g.usual[t] = g.running[t] + (g.usual[t]-g.running[t])*kept
	}
	g.advanced = now
}

// refresh reads the backlog if that is due.
func (g *gate) refresh() {
	if now := g.advanced; now >= g.readAt {
		g.backlog, g.readAt = g.read(now), now+readEvery
	}
}

// count adds a running search, or with -1 takes one away.
func (g *gate) count(of msg.Tier, change float64) {
	for t := range of + 1 {
		g.running[t] += change
	}
}

// fullness is the backlog that one more search would make, as a share of its limit.
func (g *gate) fullness(of msg.Tier, expected, timeout time.Duration) (most float64) {
	limits := backlogLimits
	limits[msg.Tiers-1] = max(limits[msg.Tiers-1], (timeout-time.Second)/3) // This holds up no cheaper search.
	for t := range of + 1 {
		forecast := float64(g.backlog[t]) * (g.running[t] + 1) / (g.usual[t] + 1)
		switch {
		case t > 0: // Even on idle nodes, a burst of costly searches must wait to be reported.
			forecast += float64(min(expected, msg.TierCosts[t])) * max(g.running[t]-g.usual[t], 0)
		case of > 0: // Costly searches leave a third of the room to cheap ones.
			forecast *= 1.5
		}
		most = max(most, forecast/float64(limits[t]))
	}
	return most
}
