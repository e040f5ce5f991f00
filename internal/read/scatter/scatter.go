// Package scatter decides which replicas to ask, when to race another, and when
// to give up on a shard. It is a state machine: events and the time go in, and
// actions come out. It knows nothing of what is asked.
//
// The unit is a round: one question for one shard, which any replica can
// answer. A round makes one or more attempts. The first reply ends it, the
// other attempts are cancelled, and their replies are ignored. A stream is a
// series of rounds, so a stall in its middle is hedged like one at its start,
// and a shard is never timed while it has no credit.
//
// A round that gets no answer goes through these steps:
//
//   - While nodes have time to spare, it is raced as soon as most shards have answered.
//   - A refusal or a broken connection moves it to another replica at once.
//   - When it is slow beside the search's other shards, it is hedged, up to
//     maxHedges times. Hedges draw on the Fleet's budget. Those that leave a
//     node that has gone silent have one of their own, deep enough for a zone.
//     A shard whose hedges do not win gets few more, of this or any later kind.
//   - From halfway through its patience, once it looks stuck, every untried
//     replica gets an attempt.
//   - At four fifths, replicas may answer without a peer to vouch for them.
//   - At the end the shard is excluded, once and for good.
package scatter

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Config describes one search.
type Config struct {
	Fleet  *Fleet
	Shards int
	// Replicas returns the nodes that now hold a shard, the preferred one first.
	Replicas func(line.ShardID) []*Node
	Budget   Budget
	// Trace keeps a record of the attempts.
	Trace bool
}

// Verb is a kind of Action.
type Verb uint8

const (
	// Send asks Node the round's question.
	Send Verb = iota
	// Cancel withdraws an earlier Send.
	Cancel
	// Exclude ends a shard's part in the search. Missing gives the reason.
	Exclude
)

// Action is something for the driver to do.
type Action struct {
	Verb       Verb
	LastResort bool
	// First marks the Send that opens a round.
	First bool
	// Refusable is as in msg.Ask.
	Refusable bool
	Shard     line.ShardID
	Serial    uint32
	Node      *Node
}

// Stats counts a search's attempts.
type Stats struct {
	// Requests includes the other two. A hedge starts while an earlier attempt
	// is running, and a failover after the last has failed.
	Requests, Hedges, Failovers int
}

// Scatter is the state of one search. It is for one goroutine at a time.
type Scatter struct {
	config Config
	shards []shard
	// open counts the rounds that await a reply.
	open       int
	roundTimes roundTimes
	// records is the Fleet's record of each shard's hedges.
	records []record
	// began is when the search's first round started.
	began Time
	// replied counts the first rounds that have been answered.
	replied   int
	spareTime spareTime
	// medianReply is how long it took for half of the first rounds to be answered, or 0 until then.
	medianReply time.Duration
	blind       int           // hedges sent before roundTimes knew what is slow
	worked      time.Duration // the sum of the shards'
	earned      int           // requests not yet credited to the Fleet
	expected    time.Duration
	noRoom      bool
	insisting   int // rounds that mayInsist has allowed
	// caller and light are as in Charge, and heavy as in Heavy.
	caller       uint32
	light, heavy bool
	finished     finishedWork
	// typical is the Fleet's, when this search began or when it warned the Fleet that
	// most of its shards are slow, whichever is less. Searches that wait for the
	// same silent node raise it meanwhile, and that is no sign of overload.
	typical time.Duration
	warned  bool
	// position, from 0 to 1, says which replica's share of a shard the search is in.
	position float64
	serial   uint32
	stats    Stats
	actions  []Action
}

// Reset starts a search, reusing s's memory.
func (s *Scatter) Reset(config Config) {
	shards := s.shards
	if len(shards) != config.Shards {
		shards = make([]shard, config.Shards)
	}
	for i := range shards {
		shards[i] = shard{id: line.ShardID(i), attempts: shards[i].attempts[:0]}
	}
	*s = Scatter{
		config: config, shards: shards, actions: s.actions[:0],
		records: config.Fleet.recordsOf(config.Shards), typical: time.Duration(config.Fleet.typical.Load()),
		position: config.Fleet.nextPosition(),
	}
}

// Begin starts a round, unless the shard is excluded or already has one.
func (s *Scatter) Begin(id line.ShardID, now Time) {
	sh := &s.shards[id]
	if sh.open || sh.excluded {
		return
	}
	sh.rounds++
	if sh.rounds == 1 {
		s.roundTimes.begun++
		s.began = cmp.Or(s.began, now)
	}
	sh.round = round{open: true, since: now, lastResort: sh.unproven}
	s.open++
	s.earned++
	s.records[id].asked()
	s.failOver(sh, now)
}

// Replied reports whether a reply is the one that answers its shard's round.
func (s *Scatter) Replied(id line.ShardID, serial uint32, unproven bool, now Time) bool {
	sh, a := s.running(id, serial)
	if a == nil {
		return false
	}
	s.learn(sh, a, now)
	s.noteLag(sh, a, now)
	s.judgePace(sh, a.node, now)
	s.finish(sh, a, Answered, "", now)
	a.node.won()
	a.node.backlog.refusing.Store(false)
	for i := range sh.attempts {
		if loser := &sh.attempts[i]; loser.running && loser.serial < serial {
			loser.node.lost(now)
		}
	}
	s.heard(sh, a, now)
	sh.home, sh.unproven = a.node, sh.unproven || unproven
	s.endRound(sh, now)
	return true
}

// Running returns the node of an attempt that is still running, and when it began, or else nil.
func (s *Scatter) Running(id line.ShardID, serial uint32) (*Node, Time) {
	if _, a := s.running(id, serial); a != nil {
		return a.node, a.start
	}
	return nil, 0
}

// SettleForPart follows the refusal of a replica that could give part of an answer. If all have now refused, the next attempt is a last resort.
func (s *Scatter) SettleForPart(id line.ShardID) {
	if sh := &s.shards[id]; sh.open && sh.inFlight() == 0 {
		sh.lastResort = true
	}
}

// Working notes that an attempt is making progress.
func (s *Scatter) Working(id line.ShardID, serial uint32, now Time) {
	if sh, a := s.running(id, serial); a != nil {
		s.heard(sh, a, now)
		sh.since, sh.working, sh.lastChance = now, true, false
	}
}

// Stalled notes that an attempt is alive, but waits for something that does not answer its node. Once
// it has had a fifth of the timeout, one other replica races it.
func (s *Scatter) Stalled(id line.ShardID, serial uint32, now Time) {
	sh, a := s.running(id, serial)
	if a == nil || sh.inFlight() > 1 || now-a.start < min(s.config.Budget.Timeout/5, maxPatience) {
		return
	}
	if node := s.choose(sh, false, now); node != nil {
		s.launch(sh, node, now)
	}
}

// heard notes a sign of life from an attempt.
func (s *Scatter) heard(sh *shard, a *attempt, now Time) {
	if sh.working {
		return
	}
	if a.hedge {
		s.roundTimes.hedged = max(s.roundTimes.hedged, now-a.start)
	}
	if s.roundTimes.observe(now-sh.since, sh.rounds == 1) {
		s.config.Fleet.observe(s.roundTimes.half)
	}
	sh.slow = sh.slow || s.roundTimes.known() && now-sh.since > 2*s.roundTimes.delay()
}

// Refused notes that an attempt has failed.
func (s *Scatter) Refused(id line.ShardID, serial uint32, reason string, now Time) {
	if sh, a := s.running(id, serial); a != nil {
		a.node.refused(now)
		a.node.backlog.refusing.Store(true)
		s.fail(sh, a, reason, now)
	}
}

// Lost notes that an attempt's path has broken, which says nothing of its node.
func (s *Scatter) Lost(id line.ShardID, serial uint32, now Time) {
	if sh, a := s.running(id, serial); a != nil {
		s.fail(sh, a, ReasonDisconnected, now)
	}
}

// AwaitsBlindly reports whether an attempt is running, while too few shards have been heard to tell that it is slow.
func (s *Scatter) AwaitsBlindly(id line.ShardID, serial uint32) bool {
	_, a := s.running(id, serial)
	return a != nil && !s.roundTimes.known()
}

// Repeat gives an open round another attempt on a node, at no cost to the Fleet, since the request may not have reached it.
// The round is timed from now, or its wait would make the cluster look slow, and keep other shards from being hedged.
func (s *Scatter) Repeat(id line.ShardID, node *Node, now Time) {
	sh := &s.shards[id]
	sh.since = now
	s.launch(sh, node, now)
}

// Disconnected fails every attempt on a node whose connection has broken.
func (s *Scatter) Disconnected(node *Node, now Time) {
	for i := range s.shards {
		sh := &s.shards[i]
		for j := len(sh.attempts) - 1; j >= 0; j-- {
			if j < len(sh.attempts) && sh.attempts[j].running && sh.attempts[j].node == node {
				s.fail(sh, &sh.attempts[j], ReasonDisconnected, now)
			}
		}
	}
}

// Suspended tells s that the driver was away for d, writing to a slow reader.
// That time does not count against the shards.
func (s *Scatter) Suspended(d time.Duration) {
	for i := range s.shards {
		if sh := &s.shards[i]; sh.open {
			sh.since += d
		}
	}
}

// Tick does what is due, and returns when to call it again. Call it after
// each run of events too.
func (s *Scatter) Tick(now Time) (next Time) {
	s.config.Fleet.earn(s.earned)
	s.earned = 0
	next = s.config.Budget.Deadline()
	delay, few := s.hedgeDelay(), s.spareTime.raced(s.roundTimes.begun)
	for i, left := 0, s.open; left > 0; i++ {
		if sh := &s.shards[i]; sh.open {
			left--
			next = min(next, s.race(sh, few, now), s.nudge(sh, delay, now))
		}
	}
	return next
}

// Exclude gives up on a shard.
func (s *Scatter) Exclude(id line.ShardID, reason string, now Time) {
	sh := &s.shards[id]
	if sh.excluded {
		return
	}
	if sh.open {
		s.endRound(sh, now)
	}
	sh.excluded, sh.trouble = true, reason
	s.actions = append(s.actions, Action{Verb: Exclude, Shard: id})
}

// ExcludeUnreachable gives up on each shard that owes an answer, and has no replica connected.
func (s *Scatter) ExcludeUnreachable(now Time) {
	isUp := func(node *Node) bool { return node.up.Load() }
	for i := range s.shards {
		if sh := &s.shards[i]; sh.open && sh.inFlight() == 0 && !slices.ContainsFunc(s.config.Replicas(sh.id), isUp) {
			s.giveUp(sh, now)
		}
	}
}

// Abandon ends every round without an answer, and excludes no shard.
func (s *Scatter) Abandon(now Time) {
	for i := 0; s.open > 0; i++ {
		if sh := &s.shards[i]; sh.open {
			s.endRound(sh, now)
		}
	}
}

// Actions returns what the driver has to do. The slice is good until the next call on s.
func (s *Scatter) Actions() []Action {
	actions := s.actions
	s.actions = s.actions[:0]
	return actions
}

// Open returns the number of rounds that await an answer.
func (s *Scatter) Open() int { return s.open }

// Stats returns the counts so far.
func (s *Scatter) Stats() Stats { return s.stats }

// Reasons for which a shard is missing, beside those that its replicas give.
const (
	ReasonDisconnected = "the connection broke"
	ReasonUnreachable  = "no replica can be reached"
	ReasonSilent       = "no replica answered in time"
	ReasonUnproven     = "the replica that answered could not reach another, so it may lack saved lines"
)

// Report is what became of one shard.
type Report struct {
	// Trouble is why the shard was excluded, or else its last failure.
	Trouble                string
	Excluded, Hedged, Slow bool
	// Unproven is set if any answer came as a last resort.
	Unproven bool
	// Ended is when its last round did.
	Ended Time
	// Trace is its first attempts, if the Config asked for them.
	Trace []Trace
}

// Report returns what has become of a shard so far.
func (s *Scatter) Report(id line.ShardID) Report {
	sh := &s.shards[id]
	return Report{sh.trouble, sh.excluded, sh.hedged, sh.slow, sh.unproven, sh.ended, sh.trace}
}

func (s *Scatter) giveUp(sh *shard, now Time) {
	reason := ReasonSilent
	if sh.inFlight() == 0 {
		reason = cmp.Or(sh.trouble, ReasonUnreachable)
	}
	s.noRoom = s.noRoom || s.crowdedOut(sh, now)
	s.learn(sh, nil, now)
	s.Exclude(sh.id, reason, now)
}
