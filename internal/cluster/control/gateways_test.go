package control

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// listingWorld has that many nodes, and a gateway with the ID 7 that is listed.
func listingWorld(t *testing.T, nodes int) *settingsWorld {
	w := newSettingsWorld(t, formedMap(t, nodes))
	m := w.c.current.Clone()
	m.Version, m.ClusterVersion = m.Version+1, shardmap.VersionListedGateways
	for _, n := range w.nodes {
		n.supports = m.ClusterVersion
	}
	w.c.install(m)
	w.runWithGateway(5*time.Second, func(*msg.Heartbeat) {})
	if !w.c.current.ListsGateway(7) {
		t.Fatalf("the map lists %+v", w.c.current.Gateways)
	}
	return w
}

func (w *settingsWorld) runWithGateway(d time.Duration, edit func(*msg.Heartbeat)) {
	for ; d > 0; d -= modelTick {
		beat, conn := w.gatewayBeat(), wire.AcceptFake(controllerHandler{w.c}, func(uint64, msg.Message) {})
		beat.GatewayID = 7
		edit(beat)
		conn.Deliver(1, beat)
		w.run(modelTick)
		conn.Break()
	}
}

// untoldFor accepts a loss, and returns how long its shard is then held back, up to an hour.
func (w *settingsWorld) untoldFor(step func()) (took time.Duration) {
	m := w.c.current.Clone()
	m.Version++
	m.Shards[0], _ = m.Shards[0].Accept(m.Shards[0].Members, shardmap.Doubt{Until: w.clock, Reason: "accepted"})
	for w.c.install(m); took < time.Hour && w.c.lossIsUntold(); took += modelTick {
		step()
	}
	return took
}

func TestALossWaitsForEachGatewayThatMayKeepItsStanding(t *testing.T) {
	t.Parallel()
	remove := func(w *settingsWorld) {
		w.run(modelTick, &adminCall{run: removeGateways, request: api.AdminRequest{Names: []string{"g"}}})
	}
	for name, c := range map[string]struct {
		nodesDown int
		before    func(*settingsWorld)
		heard     bool
		least     time.Duration
	}{
		"heard":                           {nodesDown: 4, heard: true, least: msg.LeaseTime},
		"silent, with most nodes":         {nodesDown: 4, least: time.Hour},
		"silent since before an election": {nodesDown: 4, before: func(w *settingsWorld) { w.elect(w.c.current) }, least: time.Hour},
		"silent, with half of the nodes":  {nodesDown: 3, least: time.Hour},
		"silent, with a minority":         {nodesDown: 2, least: shardmap.MinorityTime + msg.LeaseTime},
		"silent since a node was replaced": {
			nodesDown: 2, before: func(w *settingsWorld) { w.nodes[5].Address = "elsewhere:1"; w.run(modelTick) }, least: time.Hour,
		},
		"removed": {nodesDown: 4, before: remove, least: shardmap.StandingTime + msg.LeaseTime},
		"stopped, and perhaps started among most nodes": {
			nodesDown: 4, least: time.Hour,
			before: func(w *settingsWorld) { w.runWithGateway(modelTick, func(b *msg.Heartbeat) { b.Stopping = true }) },
		},
	} {
		w := listingWorld(t, 6)
		for _, n := range w.nodes[:c.nodesDown] {
			w.stop(n)
		}
		if c.before != nil {
			c.before(w)
		}
		step := func() { w.run(modelTick) }
		if c.heard {
			step = func() { w.runWithGateway(modelTick, func(*msg.Heartbeat) {}) }
		}
		if took := w.untoldFor(step); took < c.least || took > c.least+10*time.Second {
			t.Errorf("%s: the shard waited %v, want %v or a little more", name, took, c.least)
		}
	}
}

func TestAGatewayThatMovesOrIsEmptiedIsListedOnce(t *testing.T) {
	w := listingWorld(t, 3)
	w.runWithGateway(modelTick, func(b *msg.Heartbeat) { b.Address = "elsewhere" })
	w.runWithGateway(modelTick, func(b *msg.Heartbeat) { b.Address, b.GatewayID = "elsewhere", 8 })
	if list := w.c.current.Gateways; len(list) != 1 || list[0].ID != 8 {
		t.Errorf("the map lists %+v", list)
	}
	if w.beat(w.nodes[0]); !w.nodes[0].received.ListsGateway(8) {
		t.Error("a node does not hear of it at once")
	}
}

func TestAGatewayThatStopsLeavesItsMarksInTheMap(t *testing.T) {
	w := listingWorld(t, 3)
	mark := shardmap.Mark{Node: 1, Incarnation: 1, Epoch: w.c.current.Shards[0].Epoch, Pos: 9, Tag: 5}
	w.runWithGateway(modelTick, func(b *msg.Heartbeat) { b.Stopping, b.Marks = true, []msg.ShowMarks{{Marks: shardmap.Marks{mark}}} })
	if m := w.c.current; m.Shards[0].Seen.Of(1) != mark || !m.Gateways[0].Excused || !m.ListsGateway(7) {
		t.Errorf("the map has %+v and %+v", m.Shards[0].Seen, m.Gateways)
	}
	if w.run(2*shardmap.StandingTime + 10*modelTick); len(w.c.current.Gateways) > 0 {
		t.Error("it stays listed")
	}
}

func TestPositionsStandForAGatewayThatIsRemovedOrEmptiedAtOnce(t *testing.T) {
	for name, end := range map[string]func(*settingsWorld){
		"removed": func(w *settingsWorld) {
			w.run(modelTick, &adminCall{run: removeGateways, request: api.AdminRequest{Names: []string{"g"}}})
			w.run(excuseAfter)
		},
		"emptied": func(w *settingsWorld) { w.runWithGateway(excuseAfter, func(b *msg.Heartbeat) { b.GatewayID = 8 }) },
	} {
		w := listingWorld(t, 3)
		w.position = 9
		if end(w); w.c.current.Shards[0].Seen.Of(1).Pos != w.position {
			t.Errorf("%s: the map has %+v", name, w.c.current.Shards[0].Seen)
		}
	}
}

// marksOf returns what a node reports of its replicas, if they have a position.
func (w *settingsWorld) marksOf(n *keeper) (marks []msg.ShowMarks) {
	for _, s := range n.received.Shards {
		if w.position != 0 {
			marks = append(marks, msg.ShowMarks{Shard: s.ID, Marks: shardmap.Marks{{Node: n.ID, Incarnation: 1, Epoch: s.Epoch, Pos: w.position}}})
		}
	}
	return marks
}
