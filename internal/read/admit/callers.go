package admit

import (
	"maps"
	"math"
	"time"
)

// Nodes run the searches of light callers first, and report the backlog of those alone. So a light search may start
// while that backlog is short, however much work heavy callers have waiting. Heavy ones are thus the first to be refused.
//
// Only the nodes see a caller's work through all gateways, so they say who is heavy. Their word comes with the replies,
// so a caller may have only one search running as a light one, or lightAllowance of them once it has been proven light.
// A flood slows the searches beside it, so that more of them run at once, though their callers ask for no more.
// So a payer that asks for little beside the others has minorAllowance. journal/searching/fair-callers.md has the measurements.

const (
	// lightAllowance is eight cheap searches. None counts for over half of it, so one costly search does not hold up its caller's cheap ones.
	lightAllowance, minorAllowance = 8 * leastCost, 32 * leastCost
	// A caller counts as heavy for heavyFor after a node has said so, or it was refused as such. A complete search of which no node says so ends that.
	heavyFor = 2 * time.Second
	// That search proves the caller light for lightFor. Without such proof, the nodes may yet run its searches last,
	// and leave them out of the light backlog. So the whole backlog limits those too, at unprovenRoom times its usual limit.
	lightFor, unprovenRoom = 10 * time.Minute, 1.5
	doubtedFor             = 500 * time.Millisecond
	// In the queue, an assured search counts for one part in assuredShares of its cost.
	assuredShares = 8
)

// payer is what a gateway knows of one Request.Payer.
type payer struct {
	// searches counts those that have arrived and not left, by their Flow's Caller.
	searches map[string]int
	open     int // their sum
	// asking is the cost of those that count at the gate.
	asking time.Duration
	// minor says that its demand was under half of the typical one when its last search arrived.
	minor  bool
	demand demand
	// calledHeavy is when a node last said that the payer is heavy.
	calledHeavy, heavyUntil, lightUntil Time
	// refusedWork is the expected cost of its refused searches, which fades over heavyFor, as of refusedAt.
	refusedWork time.Duration
	refusedAt   Time
}

type payers struct {
	byName  map[string]*payer
	sweepAt int // the number of payers at which the idle ones are next dropped
	demands demands
}

// join counts a search that has arrived.
func (ps *payers) join(now Time, r *Request) *payer {
	p := ps.byName[r.Payer]
	if p == nil {
		if len(ps.byName) >= ps.sweepAt {
			maps.DeleteFunc(ps.byName, func(_ string, p *payer) bool { return len(p.searches) == 0 && !p.heavy(now) && !p.provenLight(now) })
			ps.sweepAt = 2*len(ps.byName) + 64
		}
		p = &payer{searches: map[string]int{}}
		ps.byName[r.Payer] = p
	}
	p.searches[r.Flow.Caller]++
	p.open++
	return p
}

func (p *payer) leave(r *Request) {
	p.open--
	p.searches[r.Flow.Caller]--
	if p.searches[r.Flow.Caller] == 0 {
		delete(p.searches, r.Flow.Caller)
	}
}

// allowance is the cost of the searches that a payer which is proven light may have running as light ones.
func (p *payer) allowance() time.Duration {
	if p.minor {
		return minorAllowance
	}
	return lightAllowance
}

func (p *payer) heavy(now Time) bool { return now < p.heavyUntil }

func (p *payer) provenLight(now Time) bool { return now < p.lightUntil }

// inDoubt reports whether a payer that counts as heavy may well be light, and so keeps its patience.
// One stalled step can make a node say so, and that passes sooner than a search's patience does.
func (p *payer) inDoubt(now Time) bool { return p.minor || p.provenLight(now) }

// markHeavy gives a payer that was proven light the benefit of the doubt for a moment, since it may have had just one costly search.
// It has doubtedFor to prove itself again.
func (p *payer) markHeavy(now Time) {
	if !p.provenLight(now) {
		p.heavyUntil = now + heavyFor
	} else if p.lightUntil > now+doubtedFor {
		p.heavyUntil, p.lightUntil = now+doubtedFor/8, now+doubtedFor
	}
}

// refused notes a refusal for want of the nodes' time. Nodes never see such a search, so
// a payer that keeps asking for a tenth of a processor, or is past its allowance, is taken to be heavy without their word.
func (p *payer) refused(now Time, expected time.Duration) {
	p.refusedWork, p.refusedAt = p.recentlyRefused(now)+expected, now
	if p.asking >= p.allowance() || p.insists(now) {
		p.markHeavy(now)
	}
}

func (p *payer) recentlyRefused(now Time) time.Duration {
	return time.Duration(float64(p.refusedWork) * math.Exp(-float64(now-p.refusedAt)/float64(heavyFor)))
}

func (p *payer) insists(now Time) bool { return p.recentlyRefused(now) > heavyFor/10 }

// completed notes a complete search, which began at that time, and in which no node called the payer heavy.
// That proves nothing while many more wait, as at the start of a flood, unless the payer is minor.
func (p *payer) completed(now, started Time) {
	if p.calledHeavy <= started && !p.insists(now) && (p.minor || time.Duration(p.open)*leastCost <= lightAllowance) {
		p.heavyUntil, p.lightUntil = 0, now+lightFor
	}
}

// ofHeavyPayer reports whether a search's payer is known to be heavy.
func (s *Search[T]) ofHeavyPayer(now Time) bool { return s.payer.heavy(now) && !s.Assured }

// mayBeLight reports whether a search would be light if it started now.
func (s *Search[T]) mayBeLight(now Time) bool {
	return !s.ofHeavyPayer(now) && (s.payer.asking == 0 || s.trusted(now) && s.payer.asking < s.payer.allowance())
}

// trusted reports whether nodes are likely to find the search's payer light.
func (s *Search[T]) trusted(now Time) bool { return s.payer.provenLight(now) || s.Assured }

// cost is what a search counts for against its payer.
func (s *Search[T]) cost() time.Duration { return max(s.Expected, leastCost) }
