package scatter

import "time"

const (
	// maxHedges bounds a round's paid hedges. With 1% of requests stalling, one
	// hedge leaves 6% of 600-shard searches stalled, and two leave 0.06%.
	maxHedges = 4
	// silentAfter is when a node that owes replies, and has sent none to any
	// search, counts as gone, unless the other shards are slow too.
	silentAfter = 100 * time.Millisecond
	// thriftDelay is the least step by which a low budget delays hedges.
	thriftDelay = 10 * time.Millisecond
	// workingDelay is the least wait for a replica that has reported progress,
	// which it does several times as often.
	workingDelay = 100 * time.Millisecond
	// shortRounds is the most rounds that a search for one page takes.
	shortRounds = 4
)

// hedgeDelay is how long an attempt may run before it is raced.
func (s *Scatter) hedgeDelay() time.Duration {
	fleet := s.config.Fleet
	delay := max(blindDelay, 4*time.Duration(fleet.typical.Load()))
	if s.pace.known() {
		delay = s.pace.delay()
	}
	delay += max(delay/4, thriftDelay) * fleet.thrift(len(s.shards))
	return min(delay, s.config.Budget.Timeout/4) // which leaves a hedge the time to be of use
}

// nudge takes the steps that are due for an open round, and returns the time
// of the next.
func (s *Scatter) nudge(sh *shard, delay time.Duration, now Time) (next Time) {
	patience := s.config.Budget.patience(sh.since)
	lastChance, lastResort, giveUp := sh.since+patience/2, sh.since+patience/5*4, sh.since+patience
	if now >= giveUp {
		s.giveUp(sh, now)
		return s.config.Budget.Deadline()
	}
	if sh.retryAt != 0 && now >= sh.retryAt {
		s.startOver(sh)
		s.failOver(sh, now)
	}
	if !sh.lastChance && now >= lastChance {
		sh.lastChance = true
		if s.stuck(sh, patience/4, now) {
			for node := s.choose(sh, false, now); node != nil && s.lastTry(); node = s.choose(sh, false, now) {
				s.launch(sh, node, now)
			}
		}
	}
	if !sh.lastResort && now >= lastResort {
		sh.lastResort = true
		s.startOver(sh)
		if node := s.choose(sh, true, now); node != nil && s.stuck(sh, patience/4, now) && s.lastTry() {
			s.launch(sh, node, now)
		} else if sh.inFlight() == 0 {
			s.failOver(sh, now)
		}
	}

	next = min(giveUp, s.hedge(sh, delay, now))
	if sh.retryAt != 0 {
		next = min(next, sh.retryAt)
	}
	if !sh.lastChance {
		next = min(next, lastChance)
	}
	if !sh.lastResort {
		next = min(next, lastResort)
	}
	return next
}

// stuck tells a shard in trouble from a cluster in overload, where free
// attempts would only add to the load.
func (s *Scatter) stuck(sh *shard, silence time.Duration, now Time) bool {
	if s.pace.known() {
		return s.pace.half < silence/2
	}
	if fleet := s.config.Fleet; !s.warned {
		s.warned, s.typical = true, min(s.typical, time.Duration(fleet.typical.Load()))
		fleet.observe(now - sh.since) // the next searches should know
	}
	return len(s.shards) <= blindHedges || s.typical < silence/4 && sh.silent(silence, now)
}

// silent reports whether every node that the round waits for has said nothing for d.
func (sh *shard) silent(d time.Duration, now Time) bool {
	for i := range sh.attempts {
		if a := &sh.attempts[i]; a.running && a.node.Silence(now) < d {
			return false
		}
	}
	return true
}

// lastTry pays for an attempt on a stuck shard. It is free if few others are stuck.
func (s *Scatter) lastTry() bool { return s.open <= s.few() || s.config.Fleet.rescue(len(s.shards)) }

func (s *Scatter) few() int { return max(2, len(s.shards)/40) }

// straggler reports whether a round is one of the last few that a short search
// waits for. Every stall ends up among those, while noise comes in crowds.
func (s *Scatter) straggler(sh *shard) bool {
	if sh.rounds == 1 {
		return s.pace.unheard() <= s.few()
	}
	return sh.rounds <= shortRounds && s.open <= s.few()
}

// hedge races a slow round if it may, and returns when to consider it again.
func (s *Scatter) hedge(sh *shard, delay time.Duration, now Time) (next Time) {
	if sh.working {
		delay = max(delay, workingDelay)
	} else if sh.hedges > 0 {
		delay = s.pace.again(delay)
	}
	due := max(sh.since, sh.launched) + delay<<max(sh.hedges-1, 0)
	if now < due {
		return due
	}
	if sh.hedges == maxHedges || sh.inFlight() == 0 {
		return s.config.Budget.Deadline()
	}

	next = now + delay
	if s.pace.known() && sh.silent(max(silentAfter, 8*s.pace.half), now) {
		if node := s.choose(sh, false, now); node != nil && !node.Silent(now) && s.config.Fleet.rescue(len(s.shards)) {
			s.launch(sh, node, now)
			return next
		}
	}
	blind := !s.pace.known()
	if blind && (s.blind == blindHedges || s.config.Fleet.thrift(len(s.shards)) > 0) {
		return next
	}
	if node := s.choose(sh, true, now); node != nil && s.config.Fleet.spend(len(s.shards), s.straggler(sh)) {
		if blind {
			s.blind++
		}
		sh.hedges++
		s.launch(sh, node, now)
	}
	return next
}
