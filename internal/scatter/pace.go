package scatter

import "time"

// journal/hedging.md has the measurements behind these.
const (
	// minDelay is added to every hedge delay. Below it, scheduling noise rules.
	minDelay = 2 * time.Millisecond
	// blindDelay is the least wait when no other shard shows what is normal.
	blindDelay = 30 * time.Millisecond
	// blindHedges is how many hedges a search may send on that footing.
	blindHedges = 2
)

// pace learns from a search's own replies what counts as slow for it. A hard
// query or an overloaded cluster slows every shard alike, and so hedges none.
type pace struct {
	begun, answered int // first rounds
	// half and most are how long it took until that share of the first rounds
	// was answered, or 0.
	half, most time.Duration
	later      time.Duration // a moving average of the later rounds
}

// observe reports whether the search has just found its median.
func (p *pace) observe(took time.Duration, first bool) (median bool) {
	took = max(took, 1)
	if !first {
		p.later += (took - p.later) / 8
		return false
	}
	p.answered++
	if p.most == 0 && p.answered >= p.begun-p.begun/10 {
		p.most = took
	}
	if p.half == 0 && 2*p.answered >= p.begun {
		p.half = took
		return true
	}
	return false
}

// known reports whether enough shards have answered to judge the others by.
func (p *pace) known() bool { return p.half != 0 }

// delay returns how long a round may take before it is slow. It needs known.
func (p *pace) delay() time.Duration {
	delay := p.half * 3
	if p.most != 0 {
		delay = min(delay, p.most*3/2)
	}
	return max(delay, p.later*3) + minDelay
}
