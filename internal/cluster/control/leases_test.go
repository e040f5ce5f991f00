package control

import (
	"errors"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

func (w *settingsWorld) gatewayBeat() *msg.Heartbeat {
	m := w.c.current
	return &msg.Heartbeat{Gateway: true, Name: "g", Version: m.Version, Sum: m.Sum(), CommonSum: m.CommonSum(), Supports: m.ClusterVersion}
}

func TestAChangeIsNotConfirmedWhileALeaseOnTheOldMapMayRun(t *testing.T) {
	for _, giver := range []string{"nobody", "the controller", "the last controller", "the nodes"} {
		w := newSettingsWorld(t, formedMap(t, 3))
		w.run(10 * time.Second)
		switch giver {
		case "the controller":
			conn := new(wire.Conn)
			w.c.roster.record(conn, w.gatewayBeat())
			w.c.roster.disconnect(conn)
		case "the last controller":
			w.elect(w.c.current)
			w.run(modelTick)
		}
		w.c.era = era{claimedIn: 1, openedIn: 1} // so that the change waits for nothing but leases
		call := &adminCall{run: setRate, request: api.AdminRequest{Names: []string{"a"}, Rate: "2kB/s"}}
		w.c.install(w.c.plan([]*adminCall{call}))
		for _, n := range w.nodes {
			w.beat(n)
			w.beat(n)
			if giver == "the nodes" {
				w.c.roster.nodes[n.Name].beat.Leased = msg.LeaseTime
			}
		}
		var took time.Duration
		for awaited := (confirmation{version: call.settingsVersion}); awaited.check(w.c) != nil && took < time.Minute; took += tickInterval {
			w.c.roster.advance(tickInterval)
		}
		if took >= confirmPatience || (took < msg.LeaseTime) != (giver == "nobody") {
			t.Errorf("with a lease from %s, the change took %v", giver, took)
		}
	}
}

func TestAControllerThatWasPausedGivesNoLease(t *testing.T) {
	w := newSettingsWorld(t, formedMap(t, 3))
	w.run(10 * time.Second)
	w.c.ledAt = time.Now().Add(time.Hour)
	if !w.c.mayLease() {
		t.Error("one that leads gives none")
	}
	w.c.ledAt = time.Now().Add(-leadTime)
	var reply *msg.HeartbeatReply
	wire.AcceptFake(controllerHandler{w.c}, func(_ uint64, m msg.Message) { reply, _ = m.(*msg.HeartbeatReply) }).Deliver(1, w.gatewayBeat())
	if reply == nil || !reply.Unsure || reply.Lease {
		t.Errorf("the reply is %+v", reply)
	}
}

func TestAControlThatRestartsBesideManyDeadNodesGivesLeases(t *testing.T) {
	w := newSettingsWorld(t, formedMap(t, 5))
	for _, n := range w.nodes[:3] {
		w.stop(n)
	}
	w.elect(w.c.current)
	w.run(5 * time.Second)
	w.c.ledAt = time.Now().Add(time.Hour)
	if !w.c.mayLease() {
		t.Error("it gives none")
	}
}

func TestASavedSearchChangesOnlyOnceControlHasHeardAQuorum(t *testing.T) {
	w := newSettingsWorld(t, formedMap(t, 3))
	w.stop(w.nodes[1])
	w.stop(w.nodes[2])
	w.elect(w.c.current)
	save := func() error {
		call := &adminCall{run: saveSearch, request: api.AdminRequest{Search: &api.SavedSearch{Name: "errors", Role: "admin", Query: "error"}}}
		w.run(5 * time.Second)
		w.run(modelTick, call)
		return call.err
	}
	if err := save(); !errors.Is(err, errNoQuorum) {
		t.Errorf("with one node: %v", err)
	}
	w.start(w.nodes[1])
	if err := save(); err != nil {
		t.Errorf("with two: %v", err)
	}
}

func TestNoDeleteIsListedThatTheNodesCannotHearOf(t *testing.T) {
	w := newSettingsWorld(t, formedMap(t, 3))
	w.stop(w.nodes[0])
	w.stop(w.nodes[1])
	if _, err := addDeletion(w.c, &draft{base: w.c.current}, deletion.OfTombstones(1), (*shardmap.Map).AddDeletion); !errors.Is(err, errNoNodes) {
		t.Errorf("got %v", err)
	}
}

func TestAControlOnOldDisksReplacesNoLongerRetentionUnasked(t *testing.T) {
	const day = 24 * time.Hour
	w := newSettingsWorld(t, formedMap(t, 3))
	keep := func(retention string, confirm bool) error {
		call := &adminCall{run: setRetention, request: api.AdminRequest{Retention: retention, Confirm: confirm}}
		w.run(5*time.Second, call)
		return call.err
	}
	w.clock = time.Now().Add(-time.Hour).UnixNano()
	first := keep("7d", true)
	old := w.c.current
	w.stop(w.nodes[0])
	if err := errors.Join(first, keep("90d", false)); err != nil {
		t.Fatal(err)
	}
	w.stop(w.nodes[1])
	w.stop(w.nodes[2])
	w.start(w.nodes[0])
	w.elect(old)
	w.run(time.Second)
	if err, got := keep("30d", false), (&shardmap.Map{Settings: w.heal()}).RetentionOf(0); !errors.Is(err, errNoQuorum) || got != 90*day {
		t.Errorf("the retention is %v, and the operator is told %v", got, err)
	}
}
