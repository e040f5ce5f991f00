package node

import (
	"time"

	"golang.org/x/time/rate"
)

// journal/searching/admit-by-cost.md has the measurements behind these.
const (
	// busyShare is how much of its processors a node that is being searched may use before it slows senders.
	busyShare = 0.7
	// The share is judged over about busyOver.
	busyOver = 100 * time.Millisecond
	// assuredLines a second, for each processor, are never slowed for the sake of searches.
	// On two, that covers three times a node's usual load, so a flood of searches cannot hold up live logs.
	assuredLines = 10_000
	// maxHoldForSearches is well within the time that a gateway gives a write.
	maxHoldForSearches = 1500 * time.Millisecond
)

// headroom keeps some of a node's processors free for searches. Senders that replay a backlog would
// take all that there is, and each search would then queue behind appends, seals and merges.
// It goes by the processor time that was used, so it needs no figure for what a line or a search costs.
type headroom struct {
	processors int
	// searched reports whether somebody has lately waited for a search. usedCPU is that of the process.
	searched func() bool
	usedCPU  func() time.Duration
	assured  *rate.Limiter

	// excess is the processor time that has lately been used beyond busyShare, as of the last reading.
	excess, used time.Duration
	read         time.Time
}

func newHeadroom(processors int, searched func() bool, usedCPU func() time.Duration) *headroom {
	lines := assuredLines * processors
	return &headroom{
		processors: processors, searched: searched, usedCPU: usedCPU,
		assured: rate.NewLimiter(rate.Limit(lines), lines), used: usedCPU(), read: time.Now(),
	}
}

// allows reports whether a write of so many lines may be answered now.
func (h *headroom) allows(lines int, now time.Time) bool {
	return !h.searched() || h.assured.AllowN(now, lines) || !h.short(now)
}

func (h *headroom) short(now time.Time) bool {
	if elapsed := now.Sub(h.read); elapsed >= time.Millisecond {
		allowed := func(d time.Duration) time.Duration {
			return time.Duration(float64(d) * busyShare * float64(h.processors))
		}
		used, most := h.usedCPU(), busyOver*time.Duration(h.processors)-allowed(busyOver)
		h.excess = min(max(h.excess+used-h.used-allowed(elapsed), -most/4), most)
		h.used, h.read = used, now
	}
	return h.excess > 0
}
