package control

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	// tickInterval bounds the maps issued to 10 a second. Whatever happens
	// within one tick, such as 200 nodes vanishing, makes one new map.
	tickInterval = 100 * time.Millisecond
	// maxTickCredit is the most time that one tick counts for. A controller that
	// was paused or starved has not been listening, and nobody was silent for it.
	maxTickCredit = 3 * tickInterval
	// observeGapPerShard spaces the gauges' updates, which at every tick would be a third of a large cluster's planning.
	observeGapPerShard = 500 * time.Microsecond
	// unheardPatience is how long a controller keeps the job while no member reaches it, or
	// while many that work do not. The fault may be in its own network, and another may do better.
	unheardPatience = 2 * regroupTime
)

// controller runs on the control member that leads etcd.
type controller struct {
	alerts alertBoard
	member *Member
	etcd   *etcd
	done   chan struct{}
	term   uint64 // etcd's, when it began
	// supports is the highest cluster version that this program does.
	supports shardmap.ClusterVersion
	sure     atomic.Bool // as in msg.Standing
	// awakeAt is when the process was last known to run.
	awakeAt atomic.Pointer[time.Time]
	frozen  atomic.Bool

	mu          sync.Mutex
	current     *shardmap.Map // the committed map; nil before creation
	revision    int64
	roster      *roster
	feed        feed
	notices     notices
	planner     *placement.Planner
	quarantiner *placement.Quarantiner
	grower      placement.Grower
	horizon     horizonClock
	receipts    receiptClock
	repairClock repairClock
	quotas      quotas
	heardAt     time.Duration // the last heartbeat while the controller was not cut off
	requests    []*adminCall  // waiting for the next tick
	tickets     map[uint64]ticket
	// namesHeard counts the nodes that have joined before creation, the latest at newNameAt.
	namesHeard int
	newNameAt  time.Duration
	// observeAt is when the gauges are next set.
	observeAt time.Duration
	// storedSettings are the last that this controller wrote. Those that it loaded may have been in a map of an earlier format.
	storedSettings settings.Set
	// offered is what members know beyond current, since control lost state.
	offered   *shardmap.Map
	offeredAt time.Duration
	// offeredLosses are the offers' entries that have had a doubt, whether or not offered outranks them.
	offeredLosses []shardmap.Shard
	// offeredRival is set if an offer has the version of current, and differs. Its member takes only a later version.
	offeredRival bool
	// recoveredAt is when current last took in what was offered.
	recoveredAt time.Duration
	// recoveredVersion is that of the map which did.
	recoveredVersion uint64
	// known has the common sums of the maps that add nothing to current and offered. With
	// each is the last version in which this controller issued that sum, or 0 if it never did.
	known map[uint64]uint64
	// controls has the highest cluster version of each control member that answered last time, of controlsExpected.
	controls         map[uint64]shardmap.ClusterVersion
	controlsExpected int
	controlAddresses []string
	// wrongRelease is set once a member has shown that this program is too old for the cluster, or must wait for a full stop.
	wrongRelease error
	// ledAt is when etcd was last asked whether this is the controller, and said so.
	ledAt time.Time
	// heardMost is set once this controller has heard most of the nodes at one time.
	heardMost bool
	// vouchedFor is set once most control members have been witnesses that its map lacks no delete.
	vouchedFor bool
	// caughtUpWith has the nodes that this controller has heard, at a time when they knew no more than it did.
	caughtUpWith map[shardmap.NodeID]bool
	// inherited is set once it has taken up a legacy, whose CaughtUp are knownEpochs.
	inherited   bool
	knownEpochs []shardmap.NodeID
	// leaving follows the listed gateways that have stopped or are gone, by ID.
	leaving map[uint64]departure
	// positionsDue, unless 0, is when positions can stand for the marks of a gateway that was excused without them.
	positionsDue time.Duration
	lossNews     lossNews
	dismissals   dismissals
	era          era
}

func newController(m *Member, e *etcd, revision int64) *controller {
	return &controller{
		member: m, etcd: e, done: make(chan struct{}), revision: revision, supports: shardmap.SupportedClusterVersion,
		roster: newRoster(), notices: newNotices(), planner: placement.NewPlanner(m.config.Policy), known: map[uint64]uint64{},
		quarantiner: placement.NewQuarantiner(m.config.Policy), tickets: map[uint64]ticket{},
	}
}

// lead is the controller's whole life. Any failure to commit ends it, since the
// outcome is unknown; its successor starts from what etcd holds.
func (m *Member) lead(ctx context.Context, e *etcd) error {
	stored, revision, err := e.load(ctx)
	if err == nil && stored != nil {
		err = e.spreadCommit(ctx) // The last controller may have stopped before it did.
	}
	if err != nil {
		return err
	}
	c := newController(m, e, revision)
	c.term = e.Server.Term() // That is the last applied entry's, so it follows the read.
	if stored != nil {
		if err := m.belongTo(stored.Cluster); err != nil {
			return err
		}
		c.install(stored)
	}
	m.env.Log.Info("elected controller")
	m.metrics.leading.Set(1)
	m.controller.Store(c)
	defer func() {
		m.controller.Store(nil)
		m.metrics.reset()
		close(c.done)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.roster.disconnectAll()
	}()

	leading, stop := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	keeping.Go(func() { c.keepLead(leading) })
	defer keeping.Wait()
	defer stop()

	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for last := time.Now(); e.leading(); {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		now := time.Now()
		if err := c.tick(ctx, min(now.Sub(last), maxTickCredit)); err != nil {
			return err
		}
		last = now
		if c.unheard() {
			e.handOver()
		}
	}
	return errors.New("another member leads")
}

// unheard reports, once in each unheardPatience, that the controller has been cut off for so long.
func (c *controller) unheard() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil || c.roster.now-c.heardAt < unheardPatience {
		return false
	}
	c.heardAt = c.roster.now
	return true
}

// tick plans, commits and hands out one round of changes.
func (c *controller) tick(ctx context.Context, elapsed time.Duration) error {
	c.mu.Lock()
	started := time.Now()
	c.roster.advance(elapsed)
	c.notices.advance(c.roster)
	calls := c.requests
	c.requests = nil
	next := c.plan(calls)
	c.member.metrics.planSeconds.Observe(time.Since(started).Seconds())
	wrongRelease := c.wrongRelease
	c.mu.Unlock()

	if wrongRelease != nil {
		return wrongRelease
	}
	if c.wasFrozen() {
		return errFrozen
	}
	if next != nil {
		revision, err := c.etcd.store(ctx, next, !next.Settings.Equal(c.storedSettings), c.revision)
		if err == nil && hasNewEpochOrDelete(c.committed(), next) {
			err = c.etcd.spreadCommit(ctx)
		}
		if err != nil {
			return err
		}
		c.mu.Lock()
		c.revision, c.storedSettings = revision, next.Settings
		c.logChanges(next)
		c.install(next)
		c.mu.Unlock()
		c.member.metrics.maps.Inc()
		if err := c.member.belongTo(next.Cluster); err != nil {
			return err
		}
	}
	for _, call := range calls {
		close(call.committed)
	}
	return nil
}

// plan returns the next map, or nil if there is nothing to change.
func (c *controller) plan(calls []*adminCall) *shardmap.Map {
	if c.offered != nil {
		for _, call := range calls {
			call.refuse(errRecovering)
		}
		return c.recoverFromMembers()
	}
	if c.current.IsBelowFloor() {
		for _, call := range calls {
			call.refuse(errRaising)
		}
		return c.raisedToFloor()
	}
	draft := &draft{base: c.current}
	if c.current == nil {
		c.createIfDue(draft)
	} else {
		view := c.roster.view()
		view.ControlWhole = len(c.controls) >= len(c.member.env.Control)
		view.LossUntold, view.Outwaited = c.lossIsUntold(), c.outwaitedTerms()
		view.ClockAhead = c.readRepairClock() - c.roster.calm
		for _, s := range placement.Upkeep(view, c.planner.Plan(view, c.roster.calm)) {
			draft.edit().Shards[s.ID] = s
		}
		c.roster.updateNodes(draft, c.member.config.Policy.ShrinkAfter)
		for id, quarantine := range c.quarantiner.Plan(view, c.roster.calm) {
			draft.edit().Nodes[id-1].SetQuarantine(quarantine, view.Nodes[id].Run)
		}
		c.storeFailures(draft)
		c.followRecovery(draft)
		c.checkNodes(draft)
		if c.mayAddNodes(draft.read()) {
			c.roster.addNewcomers(draft, !c.heardMost)
		}
		c.fenceLate(draft)
		c.noteUnsurveyed(draft)
		c.advanceGrowth(draft)
		c.openEra(draft)
		c.raiseClusterVersion(draft)
		c.horizon.advance(draft, c.roster.now, c.timeForDeleting)
		c.receipts.advance(draft, c.roster.now, c.timeForDeleting)
		if c.roster.now >= c.observeAt {
			c.observeAt = c.roster.now + time.Duration(len(view.Map.Shards))*observeGapPerShard
			c.member.metrics.observe(view, c.roster.heard(nil), c.planner)
		}
	}
	for _, call := range calls {
		call.apply(c, draft)
	}
	c.advanceDeletions(draft)
	c.noteRefills(draft)
	c.listGateways(draft)
	if draft.changed != nil {
		draft.changed.Version++
		c.stampRepairClock(draft.changed)
	}
	return draft.changed
}

// draft is the next map, copied from the committed one at the first change.
type draft struct {
	base, changed *shardmap.Map
	// ticket is that of the operator's request that is being applied, or nil.
	ticket *ticket
	// stated says that the request has put settings. Even if it changed none, it may repeat one that was never confirmed.
	stated bool
}

func (d *draft) read() *shardmap.Map {
	if d.changed != nil {
		return d.changed
	}
	return d.base
}

func (d *draft) edit() *shardmap.Map {
	if d.changed == nil {
		d.changed = d.base.Clone()
	}
	return d.changed
}

// committed returns the current map, to a caller that does not hold the lock.
func (c *controller) committed() *shardmap.Map {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.current
}

// install makes a committed map the current one, and sends it to those it concerns.
func (c *controller) install(m *shardmap.Map) {
	concerned := c.feed.advance(m)
	c.current = m
	c.know(m.CommonSum(), m.Version)
	c.roster.adopt(m)
	if len(m.Deletions) > 0 {
		c.member.deletions.Follow(m)
	}
	for _, s := range c.roster.byConn {
		s.concerned = s.concerned || s.beat.Gateway || concerned(s.node)
		c.update(s)
	}
}

// handle takes a message from a node or a gateway.
func (c *controller) handle(conn *wire.Conn, id uint64, m msg.Message) {
	if _, ok := m.(*msg.Locate); ok {
		_ = conn.Send(id, &msg.Redirect{Here: true})
		return
	}
	if request, ok := m.(*msg.Admin); ok {
		c.member.tasks.Go(func() { _ = conn.Send(id, c.administer(request)) })
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch m := m.(type) {
	case *msg.Heartbeat:
		c.member.metrics.heartbeats.Inc()
		if !c.planner.CutOff() {
			c.heardAt = c.roster.now
		}
		reply := c.hear(conn, m)
		if m.Gateway && c.roster.isUp(conn) {
			c.notices.subscribe(conn)
		}
		_ = conn.SendNow(id, reply) // the member beats again
	case *msg.Notice:
		c.notices.post(c.roster, conn, id, m)
	case *msg.NoticeAnswers:
		c.notices.answer(c.roster, conn, id, m)
	case *msg.MapUpdate:
		c.takeOffer(c.roster.byConn[conn], m)
	default:
		_ = conn.Send(id, &msg.Redirect{})
	}
}

func (c *controller) closed(conn *wire.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.roster.disconnect(conn)
	delete(c.notices.readers, conn)
}

func (c *controller) logChanges(next *shardmap.Map) {
	log := c.member.env.Log
	if c.current == nil {
		log.Info("the cluster has a map", "cluster", next.Cluster, "nodes", len(next.Nodes), "shards", len(next.Shards))
		return
	}
	if next.ClusterVersion != c.current.ClusterVersion {
		log.Info("raised the cluster version", "from", c.current.ClusterVersion, "to", next.ClusterVersion)
	}
	for i, n := range next.Nodes {
		if !n.Reserved() && (i >= len(c.current.Nodes) || n != c.current.Nodes[i]) {
			log.Info("node changed", "node", n.Name, "address", n.Address, "zone", n.Zone, "state", n.State.String(), "down", n.Down, "quarantine", n.Quarantine.String())
		}
	}
	for _, g := range next.Gateways {
		if g.Excused && !slices.ContainsFunc(c.current.Gateways, func(o shardmap.Gateway) bool { return o.ID == g.ID && o.Excused }) {
			log.Info("replicas that reboot no longer wait for a gateway", "gateway", g.Name, "address", g.Address)
		}
	}
	names := func(ids ...shardmap.NodeID) []string {
		list := make([]string, 0, len(ids))
		for _, id := range ids {
			list = append(list, next.Name(id))
		}
		return list
	}
	if g := next.LastGrowth(); next.GrowthStep() != c.current.GrowthStep() {
		log.Info("adding shards", "before", g.Before, "after", g.After, "searched", !g.Forming(), "fenced", g.Fenced(), "open", g.Open())
	}
	for i := range c.current.Shards {
		if s, old := &next.Shards[i], &c.current.Shards[i]; !slices.Equal(s.Members, old.Members) || s.Learner != old.Learner || s.Arbitration.Arbiter != old.Arbitration.Arbiter {
			log.Info("shard changed", "shard", i, "epoch", s.Epoch, "members", names(s.Members...), "learner", next.Name(s.Learner), "arbiter", next.Name(s.Arbitration.Arbiter))
		}
	}
}
