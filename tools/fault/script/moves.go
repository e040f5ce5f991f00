package script

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

func (d *Director) admin(operation string, request api.AdminRequest) error {
	ctx, cancel := context.WithTimeout(d.ctx, 10*time.Second)
	defer cancel()
	return d.t.Cluster.Call(ctx, http.MethodPost, "/api/v1/admin/"+operation, request, nil)
}

// order repeats an operator's command until it is taken.
func (d *Director) order(operation string, m *rig.Member) {
	d.insist(operation, api.AdminRequest{Names: []string{m.Name}})
}

func (d *Director) insist(operation string, request api.AdminRequest) {
	d.await(func() bool {
		err := d.admin(operation, request)
		if err != nil {
			d.note("  %s %v: %v", operation, request.Names, err)
			d.sleep(time.Second)
		}
		return err == nil
	})
}

// awaitEmpty waits until the cluster is healthy with no replica on m.
func (d *Director) awaitEmpty(m *rig.Member) {
	d.await(func() bool {
		return d.readStatus() && d.status.Healthy &&
			slices.ContainsFunc(d.status.Nodes, func(n api.NodeStatus) bool { return n.Name == m.Name && n.Replicas == 0 })
	})
}

// whileDraining moves every replica off a node, and then lets it take some again.
func (d *Director) whileDraining(m *rig.Member, meanwhile func()) {
	end := d.fault("drain %s", m)
	d.order("nodes/drain", m)
	meanwhile()
	d.awaitEmpty(m)
	end()
	d.order("nodes/undrain", m)
}

func (d *Director) drain() { d.whileDraining(d.replicas()[0], func() {}) }

// stormyMove has a storm hit a shard while one of its replicas moves.
func (d *Director) stormyMove() {
	replicas := d.replicas()
	victims := slices.Concat(d.some(2, replicas), d.some(1, without(d.nodes(), replicas)), oneControl.pick(d))
	d.allowOutage()
	// A slow network stretches the move, so that the storm meets each of its stages.
	d.inflict(harm{name: "delay", isolated: true, apply: func(h *harming) func() {
		return h.disturb(h.nodes(), true, false, rig.Trouble{Delay: 60 * time.Millisecond})
	}}, d.nodes(), d.r, func() {
		d.order("nodes/drain", replicas[0])
		d.storm(victims)
	})
	d.whileDraining(replicas[0], func() {})
}

// staleGateway moves replicas behind a gateway's back, and then lets it reach the
// nodes, but not control.
func (d *Director) staleGateway() {
	g := d.gateways()[1:] // the director itself uses the first
	h := &harming{Director: d, victims: g}
	defer h.disturb(d.controls(), true, true, rig.Trouble{Loss: 1})()
	d.inflict(cut, g, d.r, func() { d.whileDraining(d.replicas()[0], func() {}) })
	defer d.fault("cut %v from control, with a stale map", g)()
	d.sleep(5 * time.Second)
}

func (d *Director) addNode(zone string) {
	added, err := d.AddNode(zone)
	d.check(err)
	if err == nil {
		d.note("  added %s", added)
		d.await(func() bool {
			return d.readStatus() && slices.ContainsFunc(d.status.Nodes, func(n api.NodeStatus) bool { return n.Name == added.Name && n.Up })
		})
	}
}

func (d *Director) retire(m *rig.Member) {
	m.ExpectExit()
	d.order("nodes/remove", m)
	d.Remove(m)
}

// swap adds a node, and retires another.
func (d *Director) swap() {
	old := d.replicas()[0]
	defer d.fault("add a node, drain %s and remove it", old)()
	d.addNode(old.Zone)
	d.order("nodes/drain", old)
	d.awaitEmpty(old)
	d.retire(old)
}

// replaceDead kills a node for good, and leaves the repair to the cluster.
func (d *Director) replaceDead() {
	dead := d.replicas()[0]
	defer d.fault("kill %s for good", dead)()
	dead.Kill()
	end := d.t.Begin(history.Span{Kind: history.Recovery, What: "healthy after a node died for good", Limit: healthyWithin})
	d.awaitEmpty(dead)
	end()
	d.retire(dead)
	d.addNode(dead.Zone)
}
