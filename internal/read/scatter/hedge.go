package scatter

import (
	"slices"
	"time"
)

const (
	// maxHedges bounds a round's paid hedges. With 1% of requests stalling, one
	// hedge leaves 6% of 600-shard searches stalled, and two leave 0.06%.
	maxHedges = 4
	// silentAfter is when a node that owes replies, and has sent none to any
	// search, counts as gone, unless the other shards are slow too.
	silentAfter = 100 * time.Millisecond
	// lowBudgetStep is the least step by which a low budget delays hedges.
	lowBudgetStep = 10 * time.Millisecond
	// workingDelay is the least wait for a replica that has reported progress,
	// which it does several times as often.
	workingDelay = 100 * time.Millisecond
	// pairFromShards is where about half of the searches meet a stall of 1 request in 100.
	pairFromShards = 64
	// shortRounds is the most rounds that a search for one page takes.
	shortRounds = 4
	// lastChanceLooks is how many times in its patience a late round is checked for being stuck.
	lastChanceLooks = 16
)

// hedgeDelay is how long an attempt may run before it is raced.
func (s *Scatter) hedgeDelay() time.Duration {
	fleet := s.config.Fleet
	delay := max(blindDelay, 4*time.Duration(fleet.typical.Load()))
	if s.roundTimes.known() {
		delay = s.roundTimes.delay()
	}
	delay += max(delay/4, lowBudgetStep) * fleet.lowBudgetSteps(len(s.shards))
	return min(delay, s.config.Budget.Timeout/4) // which leaves a hedge the time to be of use
}

// nudge takes the steps that are due for an open round, and returns the time
// of the next.
func (s *Scatter) nudge(sh *shard, delay time.Duration, now Time) (next Time) {
	patience := s.config.Budget.patience(sh.since)
	lastChance, lastResort := sh.since+patience/2, sh.since+patience/5*4
	giveUp := max(sh.since+patience, s.replyExpected(sh))
	if now >= giveUp {
		s.giveUp(sh, now)
		return s.config.Budget.Deadline()
	}
	if sh.retryAt != 0 && now >= sh.retryAt {
		s.startOver(sh)
		s.failOver(sh, now)
	}
	if !sh.lastChance && now >= lastChance {
		// A round that does not look stuck yet may later, once its node has been silent for long enough.
		node := s.choose(sh, false, now)
		sh.lastChance = s.stuck(sh, patience/4, now) && (node == nil || !sh.wouldQueueAgain(node, now))
		if sh.lastChance {
			s.askUntried(sh, patience/4, now)
		}
		lastChance = now + patience/lastChanceLooks
	}
	if !sh.lastResort && now >= lastResort {
		sh.lastResort = true
		s.startOver(sh)
		node := s.choose(sh, true, now)
		if node != nil && !sh.wouldQueueAgain(node, now) && s.stuck(sh, patience/4, now) && s.debtAllows(sh, node, lastResortLosses, patience/4, now) && s.lastTry() {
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

// replyExpected returns when a shard that has answered before should have replied to
// its latest attempt, at the speed of the others, or 0. Where every reply is slow, a
// late round has less patience than one reply takes, though the search still has the time.
func (s *Scatter) replyExpected(sh *shard) Time {
	if sh.rounds == 1 || sh.lastTried == 0 || !s.roundTimes.known() {
		return 0
	}
	return min(sh.lastTried+s.roundTimes.half*5/4, s.config.Budget.lastExclusion())
}

// askUntried gives an attempt to each replica that the round has yet to try.
func (s *Scatter) askUntried(sh *shard, silence time.Duration, now Time) {
	for {
		node := s.choose(sh, false, now)
		if node == nil {
			return
		}
		if !s.debtAllows(sh, node, lastChanceLosses, silence, now) || !s.lastTry() {
			return
		}
		s.launch(sh, node, now)
	}
}

// debtAllows reports whether a stuck shard may try a node. Its debt says that its replicas
// were all slow. That no longer holds if those that it waits for are silent, and this one is not.
func (s *Scatter) debtAllows(sh *shard, node *Node, losses int64, silence time.Duration, now Time) bool {
	return sh.silent(silence, now) && !node.Silent(now) || s.records[sh.id].allows(losses, now)
}

// promising reports whether a hedge to a node is likely to be quicker than waiting.
func (s *Scatter) promising(sh *shard, node *Node, now Time) bool {
	return node != nil && !sh.wouldQueueAgain(node, now) && (s.passesQueue(node, now) || !sh.mayBeQueued(node, now)) && s.records[sh.id].allows(hedgeLosses, now)
}

// stuck tells a shard in trouble from a cluster in overload, where free
// attempts would only add to the load.
func (s *Scatter) stuck(sh *shard, silence time.Duration, now Time) bool {
	if sh.silent(silence, now) && (s.fewNodesAwaited() || s.otherReplicaSpeaks(sh, silence, now)) {
		return true
	}
	if s.roundTimes.known() {
		return s.roundTimes.half < silence/2
	}
	if fleet := s.config.Fleet; !s.warned {
		s.warned, s.typical = true, min(s.typical, time.Duration(fleet.typical.Load()))
		fleet.observe(now - sh.since) // the next searches should know
	}
	return len(s.shards) <= blindHedges || s.typical < silence/4 && sh.silent(silence, now)
}

// fewNodesAwaited reports whether the first attempts of the open rounds are on
// only a few nodes. However many shards those serve, that is no overload.
func (s *Scatter) fewNodesAwaited() bool {
	var nodes []*Node
	for i := 0; i < len(s.shards) && len(nodes) <= s.few(); i++ {
		if attempts := s.shards[i].attempts; len(attempts) > 0 && !slices.Contains(nodes, attempts[0].node) {
			nodes = append(nodes, attempts[0].node)
		}
	}
	return len(nodes) <= s.few()
}

// silent reports whether every node that the round waits for has said nothing for d.
func (sh *shard) silent(d time.Duration, now Time) bool {
	for i := range sh.attempts {
		if a := &sh.attempts[i]; a.running && a.silence(now) < d {
			return false
		}
	}
	return true
}

// lastTry pays for an attempt on a stuck shard. It is free if few other shards, or nodes, are stuck.
func (s *Scatter) lastTry() bool {
	return s.open <= s.few() || s.fewNodesAwaited() || s.config.Fleet.spendOnSilent(len(s.shards))
}

func (s *Scatter) few() int { return max(2, len(s.shards)/40) }

// straggler reports whether a round is one of the last few that a short search
// waits for. Every stall ends up among those, while noise comes in crowds.
func (s *Scatter) straggler(sh *shard) bool {
	if sh.rounds == 1 {
		return s.roundTimes.unheard() <= s.few()
	}
	return sh.rounds <= shortRounds && s.open <= s.few()
}

// hedge races a slow round if it may, and returns when to consider it again.
func (s *Scatter) hedge(sh *shard, delay time.Duration, now Time) (next Time) {
	if sh.working {
		delay = max(delay, workingDelay)
	} else if sh.hedges > 0 {
		delay = s.roundTimes.again(delay)
	}
	due := max(sh.since, sh.launched) + delay<<max(sh.hedges-1, 0)
	if now < due {
		return due
	}
	if sh.hedges == maxHedges || sh.inFlight() == 0 {
		return s.config.Budget.Deadline()
	}

	next = now + delay
	if s.roundTimes.known() && sh.silent(max(silentAfter, 8*s.roundTimes.half), now) {
		if node := s.choose(sh, false, now); s.promising(sh, node, now) && !node.Silent(now) && s.config.Fleet.spendOnSilent(len(s.shards)) {
			s.launch(sh, node, now)
			return next
		}
	}
	blind := !s.roundTimes.known()
	if blind && (s.blind == blindHedges || s.config.Fleet.lowBudgetSteps(len(s.shards)) > 0) {
		return next
	}
	if node := s.choose(sh, true, now); s.promising(sh, node, now) && s.config.Fleet.spend(len(s.shards), s.straggler(sh)) {
		if blind {
			s.blind++
		}
		sh.hedges++
		s.launch(sh, node, now)
		s.pairHedge(sh, now)
	}
	return next
}

// pairHedge sends a straggler's first hedge to the third replica as well, while the budget is ample. On
// many shards nearly every search ends with a hedge, so the quicker of two shortens them all.
func (s *Scatter) pairHedge(sh *shard, now Time) {
	if len(s.shards) < pairFromShards || sh.hedges > 1 || sh.working || !s.roundTimes.known() || !s.straggler(sh) {
		return
	}
	node := s.choose(sh, false, now)
	if s.promising(sh, node, now) && !node.Silent(now) && !node.backlog.busy(now) && s.config.Fleet.spend(len(s.shards), false) {
		s.launch(sh, node, now)
	}
}
