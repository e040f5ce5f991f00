package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/failover"
)

const (
	// suspectFor spans three heartbeats. By then the other gateways have reported whatever has slowed them all.
	suspectFor = 1500 * time.Millisecond
	// delaysKept is how many of a gateway's reports another is compared with. The highest counts.
	delaysKept = 3
	// A slow gateway must keep up for minProbation before it serves again. It may keep up only because it is
	// idle, so each relapse within relapseMemory doubles that, up to maxProbation.
	minProbation, maxProbation = 3 * time.Second, time.Minute
	relapseMemory              = 15 * time.Second
)

// slowGateways decides which gateways are far slower than the others, and so refuse reads. One decider sees
// them all, so it can keep those to a minority. See journal/searching/sick-machines.md.
type slowGateways map[string]*gatewayPace

type gatewayPace struct {
	delays []time.Duration // the latest last
	heard  time.Duration
	slow   bool
	// behindSince and behindAt are the first and the last of the latest run of reports in which it was far slower than the others.
	behindSince, behindAt time.Duration
	// worst is its highest delay since it was judged slow.
	worst      time.Duration
	probation  time.Duration
	returnedAt time.Duration
}

// hear takes a gateway's delay, which is 0 if it has none yet, and reports whether the gateway is slow.
func (all slowGateways) hear(key string, delay, now time.Duration) bool {
	// A slow gateway's heartbeats may be far apart, and it keeps to its verdict meanwhile.
	maps.DeleteFunc(all, func(_ string, g *gatewayPace) bool { return now-g.heard > regroupTime })
	if delay == 0 {
		delete(all, key)
		return false
	}
	g := cmp.Or(all[key], &gatewayPace{behindSince: now})
	all[key] = g
	if g.behindAt != g.heard {
		g.behindSince = now
	}
	g.delays, g.heard = append(g.delays[max(0, len(g.delays)+1-delaysKept):], delay), now

	usual, spared := all.othersOf(g, now)
	behind := spared && failover.FarSlower(delay, usual)
	if behind {
		g.behindAt = now
	}
	switch {
	case !g.slow && behind && now-g.behindSince >= suspectFor:
		g.takeOut(now)
	case g.slow && (!spared || !failover.FarSlower(g.worst, usual) || now-g.behindAt >= g.probation):
		g.slow, g.returnedAt = false, now // The others need its help, or it has recovered.
	}
	g.worst = max(g.worst, delay)
	return g.slow
}

func (g *gatewayPace) takeOut(now time.Duration) {
	if now-g.returnedAt > relapseMemory {
		g.probation = 0
	}
	g.slow, g.worst, g.probation = true, 0, min(max(2*g.probation, minProbation), maxProbation)
}

// othersOf returns the median delay of the other gateways that serve, and whether they are enough to do without g.
func (all slowGateways) othersOf(g *gatewayPace, now time.Duration) (usual time.Duration, spared bool) {
	var serving []time.Duration
	out := 1
	for _, other := range all {
		switch {
		case other == g:
		case other.slow:
			out++
		case now-other.heard <= quietAfter:
			serving = append(serving, slices.Max(other.delays))
		}
	}
	if out > failover.MostAvoided(out+len(serving)) {
		return 0, false
	}
	slices.Sort(serving)
	return serving[len(serving)/2], true
}

func (all slowGateways) isSlow(key string) bool { return all[key] != nil && all[key].slow }
