// Package admit decides which of a gateway's searches run. A Controller is a state
// machine with no clock, lock or goroutine: events and the time go in, and Decisions come out.
//
// Searches are admitted whole, since shedding shard by shard makes every answer
// partial. One that is refused has cost no packet. A search needs three things:
//
//   - Time on the nodes. Each reports its backlog, and the shards' must be short enough
//     for a search of this cost to end. Type costs learns the cost, and type gate decides.
//   - Room in the window, which bounds the shard requests that await a reply. That is
//     what loads the network and the gateway's own processors. A search
//     counts one request for each shard at first, and fewer as the last shards answer.
//     So a few slow shards take up little of the window, and hold up nobody else.
//   - Its least memory, from the pool.
//
// The others wait in a fair queue, and are refused when their patience ends, which type excess shortens in a lasting
// overload. A caller with nothing running may overdraw the gate and the window, so one person does not wait for a script.
// Nor does anybody who asks for little wait for the nodes' work on those who ask for much: callers.go says how.
//
// For example, there are 600 shards, and the window has shrunk to 1,200 requests:
//
//	  0 ms  A script sends A and B, which start.                   1,200 are taken
//	  1 ms  It sends C and D, which wait. An engineer's E starts.  1,800
//	 30 ms  A has heard 597 shards, and keeps a quarter.           1,350
//	 32 ms  B finishes. The window grows a little, and C starts.   1,350
//	500 ms  A has run for the hold time. Its last 3 shards are     1,200
//	        stuck, since the others were quick. They stop counting.
//	501 ms  D is refused as busy.
package admit

import (
	"cmp"
	"container/list"
	"time"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Time is a reading of a monotonic clock.
type Time = time.Duration

const (
	// MaxWaiting bounds the queue. Its last quarter is closed to backlogged flows and heavy payers.
	MaxWaiting = 4096
	// A flow with backloggedFrom searches waiting is a program that asks again at once, so
	// refusing it only takes time from its answers. Unless the nodes are the limit, its searches have twice the patience.
	backloggedFrom = 256
	// In the queue a search counts for its expected cost, but for leastCost at the least, or bulkCost if it is bulk.
	// A caller that has been quiet may put burstCost ahead of the others.
	leastCost, bulkCost, burstCost = unknownCost, 8 * leastCost, 8 * leastCost
	// These are values of the gate's fullness. From nodesLimitFrom, a wait is put down to the nodes.
	// A caller with nothing running may start a search up to overdrawnAt.
	nodesLimitFrom, overdrawnAt = 0.125, 1.5
	// The limits leave room for passing queues. In a severe overload the queue never passes, and
	// severeRoom of it keeps the nodes just as busy, while the searches that are served wait half as long.
	severeRoom = 0.5
	// A search that awaits wholeFrom shards or more counts as if it awaited all. The
	// slowest nodes are the limit, and they have yet to do its work.
	wholeFrom = 12
)

// Reason says why a search was refused.
type Reason int

const (
	// LongBacklog, FullWindow and FullPool are what it waited for in vain.
	LongBacklog Reason = iota
	FullWindow
	FullPool
	// FullQueue left it no place to wait.
	FullQueue
	// FullNodes turned it down after it had started.
	FullNodes
	// Reasons is the number of reasons.
	Reasons
)

// Decision says that a search starts now, or else that it is refused.
type Decision[T any] struct {
	Search *Search[T]
	Start  bool
}

// Controller admits searches. Every Search that has arrived must Leave.
type Controller[T any] struct {
	pool pool
	// window and gate count all searches, and the other two the light ones.
	window, lightWindow window
	gate, lightGate     gate
	costs               costs
	payers              payers
	strains             [msg.Tiers]strains
	queue               fair.Queue[*Search[T]]
	holders             list.List           // of *Search[T], oldest first
	running             map[string]*account // by caller
	decisions           []Decision[T]
	// pacedOpen is the part of the window that paced streams take.
	pacedOpen int
	refused   [Reasons]uint64
}

// New returns a Controller whose searches share so much memory. backlog and lightBacklog return those that limit the shards.
func New[T any](memoryBytes int, backlog, lightBacklog func(Time) msg.Backlog) *Controller[T] {
	c := &Controller[T]{window: window{searches: firstSearches}, lightWindow: window{searches: firstSearches}, running: map[string]*account{}}
	c.SetMemory(memoryBytes)
	c.gate.read, c.lightGate.read = backlog, lightBacklog
	c.costs, c.payers.byName = costs{}, map[string]*payer{}
	c.queue.Burst = int64(burstCost)
	return c
}

// Decisions returns what the events since the last call have led to. It is valid until the next event.
func (c *Controller[T]) Decisions() []Decision[T] {
	made := c.decisions
	c.decisions = c.decisions[:0]
	return made
}

// Arrive takes a new search. If no Decision follows at once, the driver calls Overdue when its patience ends.
func (c *Controller[T]) Arrive(now Time, s *Search[T]) {
	s.Payer = cmp.Or(s.Payer, s.Flow.Caller)
	s.payer = c.payers.join(now, &s.Request)
	c.estimate(s)
	s.payer.minor = c.payers.demands.add(now, &s.payer.demand, s.cost())
	s.strain = c.strains[s.tier].of(!s.ofHeavyPayer(now) || s.payer.inDoubt(now), s.trusted(now), c.running[s.Flow.Caller] == nil)
	s.fullPatience = s.Patience
	if !s.Assured {
		s.Patience = s.strain.shorten(s.Patience, s.strain.severe(), now)
	}
	waiting := c.queue.Len()
	if waiting >= MaxWaiting || waiting >= MaxWaiting/4*3 && (c.backlogged(s) || s.ofHeavyPayer(now)) {
		c.refuse(s, FullQueue)
		return
	}
	c.window.shards, c.lightWindow.shards = s.Shards, s.Shards
	c.queue.Push(&s.entry)
	c.Tick(now)
}

// estimate sets all that follows from a search's likely cost. Costly searches
// wait in their caller's bulk flow, so that its cheap ones can pass them.
func (c *Controller[T]) estimate(s *Search[T]) {
	s.entry = fair.Entry[*Search[T]]{Value: s, Flow: s.Flow, Cost: int64(bulkCost)}
	if !s.Flow.Bulk { // Nodes give bulk searches only the time that others leave.
		s.Expected = c.costs.expected(s.Kind, s.Payer)
		s.tier = msg.TierOf(s.Expected)
		s.entry.Cost, s.entry.Flow.Bulk = int64(s.cost()), s.tier > 0
	}
	if s.Flow.Bulk && s.Patience >= pacedFrom { // In a flow of their own, they hold up no other search.
		s.paced, s.entry.Flow.Caller = true, s.Flow.Caller+"\x00paced"
	}
	s.entry.Cost *= int64(len(s.payer.searches))
	if s.Assured {
		s.entry.Cost /= assuredShares
	}
}

// Overdue refuses a search that is still waiting, or else returns when to call again.
// It returns 0 if a Decision has been made, now or earlier.
func (c *Controller[T]) Overdue(now Time, s *Search[T]) (again Time) {
	if !s.entry.Queued() {
		return 0
	}
	c.advance(now)
	if last := s.Arrival + s.fullPatience; now < last && c.isNextLight(now, s) {
		return min(now+max(s.Patience, readEvery), last)
	}
	if c.fullness(now, s) >= nodesLimitFrom {
		c.refusedForNodes(now, s, s.mayBeLight(now))
	} else if last := s.Arrival + 2*s.Patience; now < last && c.backlogged(s) {
		return last
	}
	c.queue.Remove(&s.entry)
	c.refuse(s, c.awaited(now, s))
	c.Tick(now)
	return 0
}

// isNextLight reports whether a search is one of a few light ones whose flow has the next turn among several.
// An overload that others cause does not cut its patience.
func (c *Controller[T]) isNextLight(now Time, s *Search[T]) bool {
	own := c.queue.Waiting(s.entry.Flow)
	if !s.mayBeLight(now) || own == c.queue.Len() || time.Duration(own)*leastCost > s.payer.allowance() {
		return false
	}
	return c.queue.Peek(func(other *Search[T]) bool { return other.mayBeLight(now) }).Flow == s.entry.Flow
}

// refusedForNodes notes a refusal for want of the nodes' time. Only that of a light search cuts the light ones' patience.
func (c *Controller[T]) refusedForNodes(now Time, s *Search[T], light bool) {
	s.payer.refused(now, s.Expected)
	c.settleStrain(now, s, light)
	s.strain.excess.refused(now, s.Expected)
	s.strain.count(now, true)
}

// settleStrain moves a search that has turned out light, or not light, to the strain of those.
func (c *Controller[T]) settleStrain(now Time, s *Search[T], light bool) {
	if strains := &c.strains[s.tier]; light || s.strain.severity != &strains.heavySeverity {
		s.strain = strains.of(light, s.trusted(now), false)
	}
}

func (c *Controller[T]) advance(now Time) {
	c.gate.advance(now)
	c.gate.refresh()
	c.lightGate.advance(now)
}

func (c *Controller[T]) refuse(s *Search[T], why Reason) {
	c.refused[why]++
	c.decisions = append(c.decisions, Decision[T]{Search: s})
}

// awaited returns what a search is waiting for. Only the backlog changes between events, so it is the answer if nothing is short now.
func (c *Controller[T]) awaited(now Time, s *Search[T]) Reason {
	switch caller := c.running[s.Flow.Caller]; {
	case c.fullness(now, s) >= 1:
		return LongBacklog
	case !c.hasWindow(now, s, caller):
		return FullWindow
	case !c.hasMemory(now, s, caller):
		return FullPool
	}
	return LongBacklog
}

// Progress says how many of a running search's shard requests now await a reply.
func (c *Controller[T]) Progress(now Time, s *Search[T], open int) {
	if !s.Flow.Bulk && 3*open <= s.Shards {
		s.Memory.lowerLeast(s.IdleBytes)
	}
	if s.holder != nil {
		open = max(open, 1) // Between rounds it is using the gateway's processors.
		if open < s.open && !s.fewLeft() {
			s.answered = max(now-s.started, 1)
		}
		c.countOpen(s, -1)
		s.open = open
		c.countOpen(s, 1)
	}
	c.Tick(now)
}

// Worked says what a running search has cost so far.
func (c *Controller[T]) Worked(s *Search[T], cost time.Duration) {
	if !s.Flow.Bulk {
		s.worked = cost
		c.costs.observeRunning(s.Kind, cost)
	}
}

// Heavy says that a node has found a running search's payer to be heavy.
func (c *Controller[T]) Heavy(now Time, s *Search[T]) {
	s.heavy, s.payer.calledHeavy = true, now
	s.payer.markHeavy(now)
	if s.Light && s.asking {
		c.advance(now)
		c.lightGate.count(s.tier, -1)
	}
	if s.Light && s.holder != nil {
		c.lightWindow.open -= s.weight()
	}
	s.Light = false
}

// TurnedDown says that a search which had started is refused after all, since a shard had no time for it.
func (c *Controller[T]) TurnedDown(now Time, s *Search[T]) {
	c.refusedForNodes(now, s, s.Light)
	c.refused[FullNodes]++
	c.gate.readAt, c.lightGate.readAt = now, now
}

// Blocked says that a running search goes at its client's pace from now on. It keeps only its memory.
func (c *Controller[T]) Blocked(now Time, s *Search[T]) {
	c.Finish(now, s, s.holder != nil) // It has a page to write, so unless it waited long, no shard is missing.
}

// Detach says that a running search goes at the archive's pace from now on. It keeps only the memory
// that it needs while it waits, and its running time is taken for no sign of overload.
func (c *Controller[T]) Detach(now Time, s *Search[T]) {
	s.measured = false
	c.Finish(now, s, false)
}

// Finish says that a running search will ask no more, and whether every shard answered.
func (c *Controller[T]) Finish(now Time, s *Search[T], complete bool) {
	ran := now - s.started
	if s.fewLeft() || !complete && s.stuck() {
		ran = s.answered
	}
	c.observe(now, s, ran)
	c.release(s)
	c.stopAsking(now, s, complete)
	c.Progress(now, s, 0)
}

// Leave ends a search in any state, and frees all that it holds.
func (c *Controller[T]) Leave(now Time, s *Search[T]) {
	c.queue.Remove(&s.entry)
	if s.running {
		s.running = false
		c.release(s)
		c.stopAsking(now, s, false)
		s.Memory.close()
		caller := c.running[s.Flow.Caller]
		caller.searches--
		if caller.searches == 0 {
			delete(c.running, s.Flow.Caller)
		}
	}
	if s.payer != nil {
		s.payer.leave(&s.Request)
		s.payer = nil
	}
	c.Tick(now)
}

// Tick starts as many waiting searches as there is room for. Every event ends with it.
func (c *Controller[T]) Tick(now Time) {
	c.advance(now)
	c.expireHolds(now)
	for c.queue.Len() > 0 && (c.window.hasRoom(true) || c.hasLightWindow(true)) {
		next := c.queue.Peek(func(s *Search[T]) bool { return c.fits(now, s) && (!s.paced || c.hasTurn(now, s)) })
		if next == nil {
			return
		}
		c.queue.Serve(next)
		c.start(now, next.Value)
	}
}

// NextTick returns when a Tick is due if no other event comes first, or 0.
func (c *Controller[T]) NextTick() Time {
	if c.queue.Len() == 0 {
		return 0
	}
	return c.gate.readAt
}

// expireHolds stops counting the searches that have run for the hold time, so that
// stuck shards and a few long searches cannot shut out the rest. By then the nodes make them yield.
func (c *Controller[T]) expireHolds(now Time) {
	for c.holders.Len() > 0 {
		s := c.holders.Front().Value.(*Search[T])
		if now-s.started < c.window.holdTime() {
			return
		}
		if !s.stuck() { // If it seems so, its end will tell.
			c.observe(now, s, now-s.started)
		}
		c.release(s)
	}
}

func (c *Controller[T]) start(now Time, s *Search[T]) {
	s.Light = s.mayBeLight(now)
	c.settleStrain(now, s, s.Light)
	if c.queuedForNodes(now, s) {
		s.strain.strained(now)
	}
	s.strain.started(s.Expected)
	s.strain.count(now, false)
	s.asking = true
	c.countAsking(s, 1)
	s.running, s.started, s.measured = true, now, !s.Flow.Bulk
	s.holder, s.open = c.holders.PushBack(s), s.Shards
	c.countOpen(s, 1)
	caller := cmp.Or(c.running[s.Flow.Caller], new(account))
	caller.searches++
	c.running[s.Flow.Caller] = caller
	s.Memory = c.pool.lease(s.LeastBytes, s.Flow.Bulk, caller)
	c.decisions = append(c.decisions, Decision[T]{Search: s, Start: true})
}

// queuedForNodes reports whether a search that starts now has waited for longer than a queue should stand.
func (c *Controller[T]) queuedForNodes(now Time, s *Search[T]) bool {
	return now-s.Arrival > s.Patience/5 && c.fullness(now, s) >= nodesLimitFrom
}

// stopAsking takes a search out of the gate, and learns its cost. Of one that was cut short, that is only a lower bound.
func (c *Controller[T]) stopAsking(now Time, s *Search[T], complete bool) {
	if !s.asking {
		return
	}
	s.asking = false
	c.advance(now)
	c.countAsking(s, -1)
	if complete && s.worked > 0 && !s.heavy {
		s.payer.completed(now, s.started)
	}
	if s.worked > 0 && (complete || s.stuck()) || s.worked > s.Expected {
		c.costs.observe(s.Kind, s.Payer, s.worked)
	}
}

// countAsking adds a search to the gates and to its payer, or with -1 takes it away.
func (c *Controller[T]) countAsking(s *Search[T], sign int) {
	c.gate.count(s.tier, float64(sign))
	if s.Light {
		c.lightGate.count(s.tier, float64(sign))
	}
	s.payer.asking += time.Duration(sign) * min(s.cost(), lightAllowance/2)
}

// fullness is the gate's, by the limit of the search's caller. The search may start below 1.
func (c *Controller[T]) fullness(now Time, s *Search[T]) float64 {
	fullness := c.gate.fullness(s.tier, s.Expected, s.Timeout)
	if fullness >= nodesLimitFrom && s.mayBeLight(now) {
		c.lightGate.refresh()
		light := c.lightGate.fullness(s.tier, s.Expected, s.Timeout)
		if !s.trusted(now) {
			light = max(light, fullness/unprovenRoom)
		}
		fullness = min(fullness, light)
	}
	if s.tier == 0 && s.strain.severe() && s.strain.lasting(now) {
		fullness /= severeRoom
	}
	// A heavy payer often has nothing running on one of many gateways. Only another address of a shared token may overdraw.
	if c.running[s.Flow.Caller] == nil && (!s.ofHeavyPayer(now) || len(s.payer.searches) > 1) {
		return fullness / overdrawnAt
	}
	return fullness
}

// observe gives the window one running time for each interactive search. A wait on the nodes that the gate allows is no sign of overload.
func (c *Controller[T]) observe(now Time, s *Search[T], ran time.Duration) {
	if s.measured {
		s.measured = false
		ran -= min(c.gate.backlog[0], backlogLimits[0])
		c.window.observe(now, ran)
		if s.Light {
			c.lightWindow.observe(now, ran)
		}
	}
}

// countOpen adds a search's requests to the window, or with -1 takes them away.
func (c *Controller[T]) countOpen(s *Search[T], sign int) {
	c.window.open += sign * s.weight()
	if s.Light {
		c.lightWindow.open += sign * s.weight()
	}
	if s.paced {
		c.pacedOpen += sign * s.weight()
	}
}

// release takes a search's requests out of the window.
func (c *Controller[T]) release(s *Search[T]) {
	if s.holder != nil {
		c.holders.Remove(s.holder)
		c.countOpen(s, -1)
		s.holder = nil
	}
}

func (c *Controller[T]) fits(now Time, s *Search[T]) bool {
	if c.fullness(now, s) >= 1 {
		return false
	}
	if len(c.running) == 0 {
		return true // However small the pool, one search runs.
	}
	caller := c.running[s.Flow.Caller]
	return c.hasWindow(now, s, caller) && c.hasMemory(now, s, caller)
}

func (c *Controller[T]) hasWindow(now Time, s *Search[T], caller *account) bool {
	return c.window.hasRoom(caller == nil) || c.hasLightWindow(s.payer.minor) && s.mayBeLight(now)
}

// hasLightWindow reports whether a light search has room beside others that are not. Slow searches of heavy payers shrink the
// window to almost nothing, which says little of the room for quick ones. They can slow the light ones too, so minor payers always have the first window.
func (c *Controller[T]) hasLightWindow(minor bool) bool {
	light := &c.lightWindow
	room := c.gate.running[0] > c.lightGate.running[0] && light.hasRoom(false) || minor && light.open < firstSearches*light.shards
	return room && c.window.open < c.window.mostOverdrawn()
}

// hasMemory keeps the last eighth of the pool from heavy payers, however many they are.
func (c *Controller[T]) hasMemory(now Time, s *Search[T], caller *account) bool {
	if s.ofHeavyPayer(now) && !c.pool.hasRoom(nil, int64(s.LeastBytes)+c.pool.size.Load()/8) {
		return false
	}
	return c.pool.fits(s.LeastBytes, s.Flow.Bulk, caller)
}

func (c *Controller[T]) backlogged(s *Search[T]) bool {
	return c.queue.Waiting(s.entry.Flow) >= backloggedFrom
}

// Stats is a Controller's state, for metrics.
type Stats struct {
	Waiting, Bulk            int
	OpenRequests             int
	WindowSearches           float64
	MemoryBytes, MemoryLimit int64
	// Refused counts all refusals so far.
	Refused [Reasons]uint64
}

// Stats returns the present state.
func (c *Controller[T]) Stats() Stats {
	return Stats{
		Waiting: c.queue.Len(), Bulk: int(c.pool.bulkLeases.Load()), OpenRequests: c.window.open,
		WindowSearches: c.window.searches, MemoryBytes: c.pool.used.Load(), MemoryLimit: c.pool.size.Load(), Refused: c.refused,
	}
}
