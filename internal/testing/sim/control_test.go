package sim

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// These follow packages control and agent.
const (
	planEvery      = 100 * time.Millisecond
	heartbeatEvery = time.Second
	heartbeatGap   = 20 * time.Millisecond
	quietAfter     = 2500 * time.Millisecond
)

// control is the elected controller, with a map that is never lost. A restart
// stands for an election: all that was heard starts afresh, but for the deferred commits.
type control struct {
	site
	layout   *shardmap.Map
	feed     feed
	planner  *placement.Planner
	grower   placement.Grower
	listened time.Duration
	members  []*end     // those that are sent the map
	sessions []*session // by node ID
	// crowded is the node whose disk is nearly full, or 0.
	crowded    shardmap.NodeID
	dismissals map[termID]dismissal
}

// session is what the controller last heard from a node.
type session struct {
	end     *end
	heard   time.Duration // as control has listened
	sent    time.Duration // in truth
	reports []shardmap.Report
	marks   []msg.ShowMarks
}

func (w *world) startControl() {
	c := w.control
	if c.running() {
		return
	}
	c.launch(w)
	c.feed = newFeed(c.layout)
	last := c.planner
	c.planner, c.listened = placement.NewPlanner(w.plan.policy), 0
	if last != nil && !w.plan.controlShort { // Most members have then run throughout.
		c.planner.Inherit(last.Deferred())
	}
	c.grower, c.dismissals = placement.Grower{}, map[termID]dismissal{}
	c.members, c.sessions = nil, make([]*session, len(w.nodes)+1)
	c.accept = func(_ wire.Lane, e *end) { c.members = append(c.members, e) }
	c.every(planEvery, func() {
		c.listened += planEvery
		view := c.view()
		c.outwait(&view)
		c.change(placement.Upkeep(view, c.planner.Plan(view, c.listened)))
		c.grow()
		c.recordPositions()
		c.advanceDeletions()
		w.expire()
	})
}

func (c *control) view() placement.View {
	v := placement.View{Map: c.layout, Nodes: make([]placement.Condition, len(c.sessions)), ControlWhole: !c.w.plan.controlShort}
	v.ShardGrowth = make([]uint64, len(c.layout.Shards))
	for range c.layout.Shards {
		v.Reports = append(v.Reports, shardmap.Reports{})
	}
	for id, s := range c.sessions {
		if s == nil || s.end.closed || c.listened-s.heard > quietAfter {
			continue
		}
		v.Nodes[id].Up = true
		c.w.nodes[id-1].describeDisk(&v.Nodes[id])
		for _, report := range s.reports {
			v.Reports[report.Shard][shardmap.NodeID(id)] = report
			v.Nodes[id].Unfit = v.Nodes[id].Unfit || report.Failing
		}
	}
	c.w.describeCrowding(&v)
	return v
}

func (c *control) change(shards []shardmap.Shard) {
	if len(shards) == 0 {
		return
	}
	before := c.layout
	c.edit(func(m *shardmap.Map) {
		for _, s := range shards {
			m.Shards[s.ID] = s
		}
	})
	for _, s := range shards {
		c.w.tracef("control: %+v", s)
		c.w.checkCopyKept(before.Shards[s.ID], s)
		c.w.changed(before.Shards[s.ID], s)
	}
}

// edit publishes the next version of the map.
func (c *control) edit(f func(*shardmap.Map)) {
	m := c.layout.Clone()
	f(m)
	m.Version++
	c.layout = m
	c.feed.advance(m)
	c.w.reviewLeases()
	c.members = slices.DeleteFunc(c.members, func(e *end) bool { return e.closed })
	for _, e := range c.members {
		c.push(e)
	}
}

func (c *control) push(e *end) {
	a := c.w.agents[e.peer.owner]
	arrive := c.feed.send(c.w, e, a)
	e.carry(func() { a.onMap(arrive()) })
}

// acceptLoss is the operator's command for shards that cannot be proven.
func (c *control) acceptLoss() {
	doubt := shardmap.Doubt{Until: c.w.wall(&c.site), Reason: "an operator accepted the loss"}
	c.change(c.planner.AcceptLoss(c.view(), doubt))
}

// agent sends a member's heartbeats, and receives its maps.
type agent struct {
	*process
	link    *link
	node    shardmap.NodeID // 0 for a gateway
	reports func() []shardmap.Report
	onMap   func(*shardmap.Map)
	has     *shardmap.Map // the last that control sent
	due     bool
}

func (a *agent) start(p *process, node shardmap.NodeID, reports func() []shardmap.Report, onMap func(*shardmap.Map)) {
	*a = agent{process: p, node: node, reports: reports, onMap: onMap}
	c := p.w.control
	p.w.agents[p] = a
	a.link = p.dial(&c.site, wire.Control, func(e *end) {
		c.push(e.peer)
		a.reportNow()
	})
	if node != 0 {
		p.every(heartbeatEvery, a.beat)
	}
}

func (a *agent) reportNow() {
	if !a.due && a.node != 0 {
		a.due = true
		a.after(heartbeatGap, a.beat)
	}
}

func (a *agent) beat() {
	a.due = false
	if c, e := a.w.control, a.link.end; e != nil {
		sent, reports, marks := a.w.now, a.reports(), a.w.nodes[a.node-1].run.replicas.OwnMarks()
		e.carry(func() {
			if old := c.sessions[a.node]; old == nil || old.end.id <= e.peer.id {
				c.sessions[a.node] = &session{e.peer, c.listened, sent, reports, marks}
			}
		})
	}
}
