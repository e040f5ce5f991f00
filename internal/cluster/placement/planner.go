package placement

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Policy says how patient the planner is.
type Policy struct {
	// ShrinkAfter is how long one member may be out while the others are well.
	ShrinkAfter time.Duration
	// ReplaceAfter is how long a dropped member has to return before another
	// node starts to copy its shard.
	ReplaceAfter time.Duration
	// OutageReplaceAfter takes its place while many nodes are down together,
	// since they are likely to return together, and copying would load the rest.
	OutageReplaceAfter time.Duration
	// BalanceAfter is how long no node may have come or gone before balancing.
	BalanceAfter time.Duration
}

// DefaultPolicy suits any cluster: a copy that turns out needless is dropped.
var DefaultPolicy = Policy{
	ShrinkAfter:        3 * time.Second,
	ReplaceAfter:       30 * time.Second,
	OutageReplaceAfter: 15 * time.Minute,
	BalanceAfter:       10 * time.Second,
}

// Condition is what control hears of a node.
type Condition struct {
	Up bool
	// Unfit nodes have a disk that is failing or nearly full, and get no more.
	Unfit bool
	// Slow nodes have a disk that works, but takes long over each fsync.
	Slow bool
	// Late nodes keep answering most gateways' searches far later than the others.
	Late bool
	// Reaches lists those of its Map.ProbeTargets to which the node is connected.
	Reaches []shardmap.NodeID
	// Unreachable lists the peers to which it has for some time been unable to connect.
	Unreachable []shardmap.NodeID
	// Run differs after each restart.
	Run uint64
	// Fetching nodes lack the record of a delete, and refuse searches until they have it.
	Fetching bool
	// Crowded nodes will soon refuse writes. Their disks are well inside the margin that a copy must leave free, so a replica that they give up does not come straight back.
	Crowded bool
	// SpareBytes is how much of its disk copies may take.
	SpareBytes uint64
	// ReplicaRoomBytes is how much of its disk all its replicas may come to take.
	ReplicaRoomBytes uint64
	// Busy nodes have lately had little processor time to spare.
	Busy bool
}

// View is the cluster as control sees it.
type View struct {
	Map     *shardmap.Map
	Nodes   []Condition        // by node ID; 0 is unused
	Reports []shardmap.Reports // by shard, from the nodes that are up
	// ReplicaBytes is the mean size of a replica. Any line may land on any shard,
	// so they differ little, except that added shards start empty.
	ReplicaBytes uint64
	// ShardBytes is the size of each shard's largest member, or 0 if none has told it.
	ShardBytes []uint64
	// ShardGrowth is how much larger each will be once it holds a whole retention or in a month, or 0 if that is not known.
	ShardGrowth []uint64
	// LeftBytes is what each node, by ID, has of shards of which it is no member, as after an interrupted copy.
	LeftBytes []map[int]uint64
	// ControlWhole means that every control member answers.
	ControlWhole bool
	// LossUntold means that some gateway may not have heard of an accepted loss, and may still answer in full.
	LossUntold bool
	// Outwaited has the dismissed terms, by shard, for which no gateway can still get a full answer from one member.
	Outwaited map[line.ShardID]shardmap.Epoch
	// ClockAhead is how far the map's RepairClock is now ahead of the time that Plan is given.
	ClockAhead time.Duration
}

// sizeOf returns the room that a copy of the shard needs. A small one is growing towards the mean.
func (v View) sizeOf(shard int) uint64 {
	if shard >= len(v.ShardBytes) {
		return v.ReplicaBytes
	}
	return max(v.ReplicaBytes, v.ShardBytes[shard])
}

// need returns the room that the node needs for a copy of the shard, which goes on from any files that it has.
func (v View) need(n nodeID, shard int) uint64 {
	size := v.sizeOf(shard)
	if int(n) >= len(v.LeftBytes) {
		return size
	}
	return size - min(size, v.LeftBytes[n][shard])
}

// hasRoom reports whether the node has room for a replica of the mean size, or for the rest of one that it has files of.
func (v View) hasRoom(n nodeID) bool {
	room := v.fits(n, v.ReplicaBytes)
	if int(n) < len(v.LeftBytes) {
		for shard := range v.LeftBytes[n] {
			room = room || v.fits(n, v.need(n, shard))
		}
	}
	return room
}

// fits reports whether the node's disk has room for so many more bytes.
func (v View) fits(n nodeID, bytes uint64) bool { return bytes <= v.Nodes[n].SpareBytes }

func (v View) usable(n nodeID) bool {
	return v.Nodes[n].Up && !v.Nodes[n].Unfit && v.Map.Node(n).State == shardmap.Active
}

func (v View) draining(n nodeID) bool { return v.Map.Node(n).State != shardmap.Active }

// Planner decides each shard's next step. It remembers only how long things
// have been as they are, so a new one merely waits a little longer. The long waits,
// for nodes that have failed, go on from what the map stores.
type Planner struct {
	policy   Policy
	shards   []watch
	conduct  []conduct     // by node ID
	failures []failure     // by node ID
	last     time.Duration // the time of the latest Plan
	forecast []NextCopy    // by shard

	usable      []bool // by node ID, when last looked at
	usableSince time.Duration
	nextCopies  time.Duration
	outage      outage
	cutOff      bool
	wantsRoom   bool
	// copied is when each copy was last seen under way, until its disk shows it.
	copied map[placed]time.Duration
	// inherited is what the last controller's planner had Deferred, until the next round.
	inherited []shardmap.NodeReport
}

// watch times one shard's present state.
type watch struct {
	epoch      shardmap.Epoch
	epochSince time.Duration
	out        []nodeID // the members that are not well
	outSince   time.Duration
	// gone is set if some member in out is also missed by the shard's other members.
	gone      bool
	goneSince time.Duration
	learnerOK time.Duration // when the learner was last fit to go on
	viable    time.Duration // when the shard was last not stranded
	useful    time.Duration // when no source was last useless
	cleared   time.Duration // when no member was last waiting for the arbiter

	// deletions is how many the epoch has.
	deletions int
	// deferred are the reports that allow a shrink to commit, while that is put off.
	deferred shardmap.Reports

	// These outlast an epoch.
	fullAt    time.Duration // when the shard last had all its members, if this planner has seen that
	displaced bool          // a learner has made way for a retired node, since the shard was last healthy
	retryAt   time.Duration // a read-only shard's shrink was undone, and may be tried again then
	// failedArbiter is the last that was dismissed for being out of reach, or 0.
	failedArbiter nodeID
}

// NewPlanner returns a planner that has seen nothing yet.
func NewPlanner(policy Policy) *Planner {
	return &Planner{policy: policy, copied: map[placed]time.Duration{}}
}

// Plan returns the shards that should change now. now may count from any
// start, and must leave out any time for which control was not listening.
//
// Every wait that ends in dropping a member is timed while the shard's other
// members are heard, and a silent member is dropped only if they miss it too. So a
// controller that is cut off drops no working member, whichever links fail first.
func (p *Planner) Plan(v View, now time.Duration) []shardmap.Shard {
	p.shards = append(p.shards, make([]watch, len(v.Map.Shards)-len(p.shards))...)
	p.last, v = now, v.underQuarantine()
	if p.failures == nil && v.Map.Outage {
		p.outage = outage{on: true, lasting: true, fewest: len(v.Nodes), since: now}
	}
	r := round{Planner: p, View: v, now: now, changed: map[int]shardmap.Shard{}}
	down, holders := v.holdersDown()
	r.disputes = v.disputed()
	p.cutOff = many(r.disputes, holders)
	r.observeNodes(many(down, holders))
	r.observeFailures()
	r.observeChanges()
	for i := range v.Map.Shards {
		r.observe(i)
	}
	r.takeInherited()
	for i, s := range v.Map.Shards {
		if next, ok := r.step(s); ok {
			r.changed[i] = next
		}
	}
	if now >= p.nextCopies {
		p.nextCopies = now + copyInterval
		r.startCopies()
		r.foresee()
	}
	var changes []shardmap.Shard
	for i := range v.Map.Shards {
		if s, ok := r.changed[i]; ok {
			changes = append(changes, s)
		}
	}
	return changes
}

// round is one call of Plan.
type round struct {
	*Planner
	View
	now      time.Duration
	changed  map[int]shardmap.Shard
	disputes int // the nodes that control does not hear, and that a peer does

	// These are made on demand.
	layout   *layout
	duties   *duties
	fenceDue *bool
}

func (r *round) observe(shard int) {
	s, w, reports := &r.Map.Shards[shard], &r.shards[shard], r.Reports[shard]
	var out []nodeID
	for _, n := range s.Members {
		if s.Forming && r.holdsUp(s, n) || !s.Forming && (!s.Proven(n, reports) || reports[n].Failing) {
			out = append(out, n)
		}
	}
	if w.epoch != s.Epoch {
		var deferred shardmap.Reports
		if s.Leaving != 0 && s.Deletions > w.deletions && s.Epoch == w.epoch+1 { // This epoch only brought a delete.
			deferred = carried(w.deferred, w.epoch)
		}
		*w = watch{
			epoch: s.Epoch, epochSince: r.now, outSince: r.now, goneSince: r.now, learnerOK: r.now, viable: r.now, useful: r.now, cleared: r.now,
			fullAt: w.fullAt, displaced: w.displaced, retryAt: w.retryAt, failedArbiter: w.failedArbiter,
		}
		w.deletions, w.deferred = s.Deletions, deferred
	}
	if len(s.Members) == shardmap.Copies {
		w.fullAt = r.now
	}
	w.displaced = w.displaced && !s.Healthy(reports)
	if !slices.Equal(out, w.out) {
		w.out, w.outSince = out, r.now
	}
	r.observeSilence(s)
	r.observeDeferral(s)
	r.observeClearance(s)
	if !r.hasUseless(s) {
		w.useful = r.now
	}
	if len(out) == 0 || !r.stranded(r.View, s) {
		w.viable = r.now
	}
	// A learner is only to blame while some member is there to copy from.
	if s.Learner == 0 || r.View.usable(s.Learner) && !reports[s.Learner].Failing || len(out) == len(s.Members) || r.cutOff {
		w.learnerOK = r.now
	}
}

// step takes the shard one transition further, except for starting a copy on a
// node that has none of it.
func (r *round) step(s shardmap.Shard) (shardmap.Shard, bool) {
	w, reports := &r.shards[s.ID], r.Reports[s.ID]
	for _, report := range reports {
		if report.Epoch > s.Epoch {
			return s, false // control is behind, and is about to catch up
		}
	}
	if next, ok := s.EndTerm(reports, r.Outwaited[s.ID] == s.Arbitration.Term); ok {
		return next, true
	}
	drop, learnerFailed := r.toDrop(s), s.Learner != 0 && r.now-w.learnerOK >= r.policy.ShrinkAfter
	switch {
	case learnerFailed && r.aloneInShrink(&s):
		return s.Learn(0)
	case w.deferred != nil:
		return r.settleDeferred(s)
	case !s.Settled():
		return r.settle(s)
	case drop != 0:
		next, ok := r.shrink(s, drop)
		if ok && r.Nodes[drop].Up {
			r.noteFailure(drop)
		}
		return next, ok
	case learnerFailed:
		return s.Learn(0)
	case len(s.Members) < shardmap.Copies:
		if next, ok := r.grow(s); ok {
			return next, true
		}
		return r.tendArbiter(s)
	case s.LearnerReady(reports) && s.Healthy(reports):
		if r.Nodes[s.Learner].Fetching && !r.Nodes[r.surplusOf(s)].Fetching {
			return s, false // It would take the place of a member that can answer.
		}
		return s.Swap(r.surplusOf(s), reports)
	case s.LearnerReady(reports) && r.readOnly(s) && r.now >= w.retryAt && !r.cutOff:
		return s.Shrink(r.surplusOf(s), 0, reports)
	}
	return s.Release(reports)
}

// toDrop returns the member that a full shard should go on without, or 0.
func (r *round) toDrop(s shardmap.Shard) nodeID {
	w := &r.shards[s.ID]
	waited := r.now - w.outSince
	if len(s.Members) != shardmap.Copies || len(w.out) == 0 || waited < r.policy.ShrinkAfter {
		return 0
	}
	out := w.out[0]
	if len(w.out) > 1 {
		out = r.deadBesideFull(s)
	}
	if out == 0 || waited < r.patience(s, out) || !r.confirmedOut(s, out) {
		return 0
	}
	return out
}

// settle finishes a shrink, a swap or a forming, or backs out of one that is stuck.
func (r *round) settle(s shardmap.Shard) (shardmap.Shard, bool) {
	w, reports := &r.shards[s.ID], r.Reports[s.ID]
	if r.awaitsEntrant(s) {
		return s, false
	}
	if next, ok := s.Commit(reports); ok {
		return next, !s.StartsOver() || !r.LossUntold
	}
	if s.Forming {
		return r.reform(s)
	}
	// Those that stay may be up, and yet unable to reach each other.
	// A full disk that has taken up the new epoch is no reason to go back to another.
	relieving := r.Nodes[s.Leaving].Unfit && r.allProven(s)
	stuck := len(w.out) > 0 && !relieving && r.now-w.outSince >= r.policy.ShrinkAfter || r.now-w.epochSince >= r.policy.ReplaceAfter
	if stuck && r.Nodes[s.Leaving].Up && (len(w.out) < len(s.Members) || r.Nodes[s.Leaving].Unfit) {
		w.retryAt = r.now + r.policy.ReplaceAfter
		return s.Restore()
	}
	return s, false
}

// awaitsEntrant reports whether a swap should not commit yet. Once it has, the
// entrant's proof needs both of its fellows, and no longer any two of three.
func (r *round) awaitsEntrant(s shardmap.Shard) bool {
	entrant := s.Entering()
	if entrant == 0 || s.Proven(entrant, r.Reports[s.ID]) {
		return false
	}
	patience := r.policy.ShrinkAfter
	if r.View.usable(entrant) {
		patience = r.policy.ReplaceAfter
	}
	return r.now-r.shards[s.ID].epochSince < patience
}

// grow brings a short shard back to full strength. A pair that has lost another
// member is not for the planner to mend: see Shard.Abandon.
func (r *round) grow(s shardmap.Shard) (shardmap.Shard, bool) {
	w, reports := &r.shards[s.ID], r.Reports[s.ID]
	// A learner may share a machine with the member that it was to replace, and another has left instead.
	if s.Learner != 0 && r.sharesMachine(s.Learner, s.Members) {
		return s.Learn(0)
	}
	if next, ok := s.Add(reports); ok {
		return next, true
	}
	if s.Learner != 0 && r.passedOver(s.Learner, s) {
		return s.Learn(0)
	}
	// A node that still has its files catches up sooner than a new one can copy.
	// Just after a full member has made way, though, the learner is only late to report.
	if s.Learner != 0 && (slices.Contains(s.Retired, s.Learner) || s.LearnerReady(reports) || r.now-w.epochSince < r.policy.BalanceAfter) {
		return s, false
	}
	for _, n := range slices.Backward(s.Retired) {
		if !r.View.usable(n) || r.sharesMachine(n, s.Members) || r.passedOver(n, s) || s.Learner != 0 && !r.mayDisplace(s, n) {
			continue
		}
		w.displaced = w.displaced || s.Learner != 0
		return s.Learn(n)
	}
	return s, false
}

func (r *round) sharesMachine(n nodeID, set []nodeID) bool {
	return slices.ContainsFunc(set, func(other nodeID) bool {
		return other != n && r.Map.Node(other).Machine == r.Map.Node(n).Machine
	})
}
