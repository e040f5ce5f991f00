package scatter

import "time"

// journal/searching/hedging.md has the measurements behind these.
const (
	// minDelay is added to every hedge delay. Below it, scheduling noise rules.
	minDelay = 2 * time.Millisecond
	// blindDelay is the least wait when no other shard shows what is normal.
	blindDelay = 30 * time.Millisecond
	// blindHedges is how many hedges a search may send on that footing.
	blindHedges = 2
	// With under fewShards, a search learns only its median before the last reply. But a node that lives
	// speaks within a few milliseconds of its peers, whatever the search costs.
	fewShards, fewShardsSlack = 10, 1500 * time.Microsecond
	// A search whose later rounds outnumber its first by streamRounds is a stream.
	// Its first rounds, which opened its scans, no longer say what is slow.
	streamRounds = 32
	// streamDelay leaves a stream's replica the time to report progress.
	streamDelay = 10 * time.Millisecond
)

// roundTimes learns from a search's own shards what counts as slow for it. A hard
// query or an overloaded cluster slows every shard alike, and so hedges none.
//
// It times the first sign of life in each round: a reply, or a report of
// progress. The ends of costly requests spread too widely to show up a stall.
type roundTimes struct {
	// begun and heard count the first rounds that have been sent, and those that have been heard from.
	begun, heard int
	// These are how long it took to hear from 50, 90 and 98% of them, or 0. From fewShards up, all but one count as 98%.
	half, most, nearlyAll time.Duration
	later                 time.Duration // a moving average of the later rounds
	laterHeard            int
	hedged                time.Duration // the longest that a hedge took
}

// observe reports whether the search has just found its median.
func (p *roundTimes) observe(took time.Duration, first bool) (median bool) {
	took = max(took, 1)
	if !first {
		p.laterHeard++
		p.later += (took - p.later) / 8
		return false
	}
	p.heard++
	if p.most == 0 && p.unheard() <= p.begun/10 {
		p.most = took
	}
	if p.nearlyAll == 0 && p.unheard() <= max(p.begun/50, min(p.begun/fewShards, 1)) {
		p.nearlyAll = took
	}
	if p.half == 0 && 2*p.heard >= p.begun {
		p.half = took
		return true
	}
	return false
}

func (p *roundTimes) unheard() int { return p.begun - p.heard }

// known reports whether enough shards have spoken to judge the others by.
func (p *roundTimes) known() bool { return p.half != 0 }

// delay returns how long a round may be silent before it is slow. It needs known.
func (p *roundTimes) delay() time.Duration {
	delay := p.half * 3
	if p.begun < fewShards {
		delay = min(delay, p.half*5/4+fewShardsSlack)
	}
	if p.most != 0 {
		delay = min(delay, p.most*3/2)
	}
	if p.nearlyAll != 0 {
		delay = min(delay, p.nearlyAll*9/8)
	}
	if p.laterHeard > p.begun+streamRounds {
		delay = min(delay, streamDelay)
	}
	return max(delay, p.later*3) + minDelay
}

// again returns the delay for a round that has been hedged already. A hedge
// travels alone, so it is often much quicker than a whole fan-out.
func (p *roundTimes) again(delay time.Duration) time.Duration {
	if p.hedged == 0 {
		return delay
	}
	return min(delay, max(delay/3, 3*p.hedged+minDelay))
}
