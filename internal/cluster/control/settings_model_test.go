package control

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// settingsWorld is the real controller, with a list of maps for etcd, and nodes that only keep maps.
type settingsWorld struct {
	t      rapid.TB
	c      *controller
	stored []*shardmap.Map // every map that etcd has held, and nil for an empty disk
	nodes  []*keeper
	clock  int64
	// position is where every replica's log ends.
	position line.Pos
	// changes are by the token's name, oldest first.
	changes map[string][]rateChange
}

type rateChange struct {
	rate      settings.Rate // 0 removes it
	confirmed bool
}

// keeper does with maps what an agent does.
type keeper struct {
	shardmap.Node
	received, saved *shardmap.Map
	diskFull        bool
	supports        shardmap.ClusterVersion
	conn            *wire.FakeConn // nil while it is down
	inbox           []msg.Message
	refusal         string
}

type controllerHandler struct{ *controller }

func (h controllerHandler) Handle(c *wire.Conn, id uint64, m msg.Message) { h.handle(c, id, m) }
func (h controllerHandler) Closed(c *wire.Conn)                           { h.closed(c) }

func newSettingsWorld(t rapid.TB, first *shardmap.Map) *settingsWorld {
	return newSettingsWorldAt(t, first, shardmap.FloorClusterVersion)
}

func newSettingsWorldAt(t rapid.TB, first *shardmap.Map, version shardmap.ClusterVersion) *settingsWorld {
	first.ClusterVersion = version
	// The nodes' clocks are ahead of the controller's, and so date the changes.
	w := &settingsWorld{t: t, stored: []*shardmap.Map{nil, first}, clock: time.Now().AddDate(50, 0, 0).UnixNano(), changes: map[string][]rateChange{}}
	for _, n := range first.Nodes {
		w.nodes = append(w.nodes, &keeper{Node: n, received: first, saved: first, supports: first.ClusterVersion})
	}
	w.elect(first)
	for _, n := range w.nodes {
		w.start(n)
	}
	w.run(time.Second)
	return w
}

// elect starts a controller on what etcd holds.
func (w *settingsWorld) elect(stored *shardmap.Map) {
	env := &member.Env{Log: slog.New(slog.DiscardHandler)}
	w.c = newController(&Member{env: env, metrics: newMetrics(prometheus.NewRegistry())}, nil, 0)
	if stored != nil {
		w.c.install(stored)
	}
	for _, n := range w.nodes {
		if n.conn != nil {
			w.connect(n)
		}
	}
}

func (w *settingsWorld) connect(n *keeper) {
	conn := wire.AcceptFake(controllerHandler{w.c}, func(_ uint64, m msg.Message) { n.inbox = append(n.inbox, m) })
	n.conn, n.inbox = &conn, nil
}

func (w *settingsWorld) start(n *keeper) {
	w.stop(n)
	n.received, n.refusal = n.saved, ""
	w.connect(n)
}

func (w *settingsWorld) stop(n *keeper) {
	if n.conn != nil {
		n.conn.Break()
		n.conn = nil
	}
}

func (w *settingsWorld) beat(n *keeper) {
	m := n.received
	n.conn.Deliver(1, &msg.Heartbeat{
		Name: n.Name, Address: n.Address, Zone: n.Zone, Machine: n.Machine, Node: n.ID, Cluster: m.Cluster, Clock: w.clock, Supports: n.supports,
		Version: m.Version, Sum: m.Sum(), ClusterVersion: m.ClusterVersion, CommonSum: m.CommonSum(), SavedSum: n.saved.CommonSum(), Nodes: len(m.Nodes),
		Marks: w.marksOf(n), Followed: n.saved.Version,
	})
	for _, received := range n.inbox {
		switch received := received.(type) {
		case *msg.MapUpdate:
			w.receive(n, received.Delta)
		case *msg.HeartbeatReply:
			n.refusal = received.Refusal
			if received.WantMap {
				n.conn.Deliver(0, &msg.MapUpdate{Delta: pb.Append(nil, &shardmap.Delta{Changed: *n.received})})
			}
		}
	}
	n.inbox = nil
	if !n.diskFull {
		n.saved = n.received
	}
}

func (w *settingsWorld) receive(n *keeper, data []byte) {
	var delta shardmap.Delta
	if err := pb.Decode(data, &delta); err != nil {
		w.t.Fatal(err)
	}
	if delta.Changed.Version <= n.received.Version {
		return
	}
	m, err := delta.Apply(n.received)
	if err != nil {
		w.t.Fatal(err)
	}
	if delta.Base == 0 {
		m = shardmap.Merge(m, n.received)
	}
	if !settings.Merge(m.Settings, n.received.Settings).Equal(m.Settings) {
		w.t.Fatalf("the settings of %s went back", n.Name)
	}
	n.received = m
}

const modelTick = time.Second

// run has the nodes that are up send heartbeats, and the controller commit what it plans.
func (w *settingsWorld) run(d time.Duration, calls ...*adminCall) {
	for ; d > 0; d, calls = d-modelTick, nil {
		w.clock += int64(modelTick)
		for _, n := range w.nodes {
			if n.conn != nil {
				w.beat(n)
			}
		}
		w.c.roster.advance(modelTick)
		if next := w.c.plan(calls); next != nil {
			w.stored = append(w.stored, next)
			w.c.install(next)
		}
	}
}

// setRate gives the nodes so long to confirm a change, and reports whether they did.
func (w *settingsWorld) setRate(name string, rate settings.Rate, patience time.Duration) (confirmed bool) {
	call := &adminCall{name: "rate", run: setRate, request: api.AdminRequest{Names: []string{name}, Rate: "off"}}
	if rate != 0 {
		call.request.Rate = rate.String()
	}
	if w.run(modelTick, call); call.err != nil {
		return false
	}
	err := w.c.confirm(call.settingsVersion)
	for ; err != nil && patience > 0; patience -= modelTick {
		w.run(modelTick)
		err = w.c.confirm(call.settingsVersion)
	}
	w.changes[name] = append(w.changes[name], rateChange{rate, err == nil})
	return err == nil
}

// heal brings every node back, after which all must agree.
func (w *settingsWorld) heal() settings.Set {
	for _, n := range w.nodes {
		n.diskFull = false
		if n.conn == nil {
			w.start(n)
		}
	}
	w.run(20 * time.Second)
	for _, n := range w.nodes {
		if !n.saved.Settings.Equal(w.c.current.Settings) {
			w.t.Fatalf("%s has %+v, and control %+v", n.Name, n.saved.Settings, w.c.current.Settings)
		}
	}
	return w.c.current.Settings
}

// Even with wrong clocks, a confirmed value gives way only to a later change.
func TestAConfirmedSettingNeverGoesBack(t *testing.T) {
	names := []string{"a", "b"}
	rapid.Check(t, func(rt *rapid.T) {
		w := newSettingsWorld(rt, formedMap(t, rapid.IntRange(3, 5).Draw(rt, "nodes")))
		wrongClocks := rapid.Bool().Draw(rt, "wrong clocks")
		for step := range rapid.IntRange(4, 20).Draw(rt, "steps") {
			for _, n := range w.nodes {
				switch rapid.SampledFrom([]string{"stay", "start", "start", "stop", "stop", "fill"}).Draw(rt, n.Name) {
				case "start":
					n.diskFull = false
					w.start(n)
				case "stop":
					w.stop(n)
				case "fill":
					n.diskFull = true
				}
			}
			if rapid.Bool().Draw(rt, "election") { // on an empty disk, an old one or its own
				w.elect(rapid.SampledFrom([]*shardmap.Map{nil, w.c.current, rapid.SampledFrom(w.stored).Draw(rt, "old disk")}).Draw(rt, "disk"))
			}
			if wrongClocks {
				w.clock += rapid.Int64Range(-1, 1).Draw(rt, "days") * int64(24*time.Hour)
			}
			w.run(rapid.SampledFrom([]time.Duration{5, 0, 1}).Draw(rt, "seconds") * time.Second)
			if _, dated := w.c.roster.medianClock(); dated || wrongClocks { // or else the controller's own clock does, which is wrong
				rate := settings.Rate(rapid.SampledFrom([]int{1000 + step, 1000 + step, 0}).Draw(rt, "rate"))
				w.setRate(rapid.SampledFrom(names).Draw(rt, "name"), rate, rapid.SampledFrom([]time.Duration{6, 0, 1}).Draw(rt, "patience")*time.Second)
			}
		}

		final := w.heal()
		for name, changes := range w.changes {
			allowed := []settings.Rate{0}
			for _, c := range changes {
				if c.confirmed {
					allowed = nil
				}
				allowed = append(allowed, c.rate)
			}
			if rate, _ := settings.Rates.Get(final, name); !slices.Contains(allowed, rate) {
				rt.Fatalf("%s ends at %d, after %+v", name, rate, changes)
			}
		}
		if !w.setRate("a", 4000, 4*time.Second) {
			rt.Fatal("a healed cluster opens no era in two rounds")
		}
		if !w.setRate("a", 5000, 3*time.Second) {
			rt.Fatal("a healed cluster confirms no change")
		}
	})
}

func TestAConfirmedChangeOutranksAnUnconfirmedOneWithALaterDate(t *testing.T) {
	w := newSettingsWorld(t, formedMap(t, 3))
	first := w.c.current
	w.clock += int64(time.Hour)
	w.nodes[1].diskFull, w.nodes[2].diskFull = true, true
	if w.setRate("a", 1000, 6*time.Second) {
		t.Fatal("one disk confirmed a change")
	}
	w.clock -= int64(time.Hour)
	w.stop(w.nodes[0])
	for _, n := range w.nodes[1:] {
		n.diskFull = false
		w.start(n)
	}
	w.elect(first)
	if !w.setRate("a", 2000, 6*time.Second) {
		t.Fatal("two disks did not confirm a change")
	}
	if rate, _ := settings.Rates.Get(w.heal(), "a"); rate != 2000 {
		t.Errorf("the rate is %d", rate)
	}
}

// No disk that is left has seen the first change or its claim, so only the clocks can order the two.
func TestRightClocksOrderTwoChangesWhoseMajoritiesShareNoDisk(t *testing.T) {
	w := newSettingsWorld(t, formedMap(t, 3))
	first := w.c.current
	for range 3 {
		w.elect(w.c.current)
		w.run(5 * time.Second)
		w.setRate("a", 1000, 6*time.Second)
		w.clock -= int64(time.Hour) // A clock that was once set back has opened eras too.
		w.setRate("a", 1000, 6*time.Second)
		w.clock += int64(time.Hour)
	}
	w.stop(w.nodes[0])
	for _, n := range w.nodes[1:] {
		n.saved = first
		w.start(n)
	}
	w.elect(first)
	w.run(5 * time.Second)
	if !w.setRate("a", 2000, 6*time.Second) {
		t.Fatal("two disks did not confirm a change")
	}
	if rate, _ := settings.Rates.Get(w.heal(), "a"); rate != 2000 {
		t.Errorf("the rate is %d", rate)
	}
}

func TestAChangeByAClockThatIsBehindIsNotConfirmedOverOneThatControlMissed(t *testing.T) {
	w := newSettingsWorld(t, formedMap(t, 3))
	first := w.c.current
	w.stop(w.nodes[0])
	w.setRate("a", 1000, 6*time.Second)
	w.stop(w.nodes[1])
	w.stop(w.nodes[2])
	w.start(w.nodes[0])
	w.elect(first)
	w.run(time.Second) // With one node, the controller's own clock dates the change.
	call := &adminCall{run: setRate, request: api.AdminRequest{Names: []string{"a"}, Rate: "2kB/s"}}
	w.run(time.Second, call)
	if rate, _ := settings.Rates.Get(w.heal(), "a"); rate != 1000 || !errors.Is(w.c.confirm(call.settingsVersion), errCaughtUp) {
		t.Errorf("the rate is %d, and the operator is told %v", rate, w.c.confirm(call.settingsVersion))
	}
}

// Merged with another member's offer, the rival's map can look just like control's own.
func TestAMemberWithAnotherMapOfControlsVersionIsBroughtUpToDate(t *testing.T) {
	w := newSettingsWorld(t, formedMap(t, 3))
	rival := w.nodes[2]
	w.stop(rival)
	w.setRate("a", 1000, 6*time.Second)
	rival.saved = rival.saved.Clone()
	rival.saved.Version, rival.saved.Nodes[0].Zone = w.c.current.Version, "elsewhere"
	w.c.offered, w.c.offeredAt = w.c.current, w.c.roster.now
	if w.heal(); rival.saved.Sum() != w.c.current.Sum() {
		t.Errorf("it has %+v, and control %+v", rival.saved, w.c.current)
	}
}

func TestANodeThatOnlyMissedAChangeStartsNoRecovery(t *testing.T) {
	w := newSettingsWorld(t, formedMap(t, 3))
	w.stop(w.nodes[0])
	w.setRate("a", 1000, 6*time.Second)
	w.elect(w.c.current)
	w.start(w.nodes[0])
	if !w.setRate("b", 1000, 6*time.Second) || w.c.recoveredVersion != 0 {
		t.Errorf("control held up a change, or recovered at version %d", w.c.recoveredVersion)
	}
}

func TestTheClusterVersionRisesWithTheLastMemberAndNeverFalls(t *testing.T) {
	const first, later = shardmap.FloorClusterVersion, shardmap.FloorClusterVersion + 1
	for _, straggler := range []string{"an old node", "a node that is down", "an old control member", "a silent control member", "an old gateway", "none"} {
		t.Run(straggler, func(t *testing.T) {
			w := newSettingsWorld(t, formedMap(t, 3))
			before := w.c.current
			w.c.supports, w.c.controls, w.c.controlsExpected = later, map[uint64]shardmap.ClusterVersion{1: later, 2: later, 3: later}, 3
			for _, n := range w.nodes {
				n.supports = later
			}
			switch straggler {
			case "an old node":
				w.nodes[0].supports = first
			case "a node that is down":
				w.stop(w.nodes[0])
			case "an old control member":
				w.c.controls[2] = first
			case "a silent control member":
				delete(w.c.controls, 2)
			case "an old gateway":
				w.c.roster.record(new(wire.Conn), &msg.Heartbeat{Gateway: true, Name: "g", Supports: first, Version: 1 << 20})
			}
			w.run(30 * time.Second)
			if got := w.c.current.ClusterVersion; (got == later) != (straggler == "none") {
				t.Fatalf("the cluster version is %d", got)
			}
			if straggler != "none" {
				return
			}

			w.elect(before)
			w.c.supports = later
			w.run(10 * time.Second)
			w.nodes[0].supports = first
			w.start(w.nodes[0])
			w.run(time.Second)
			if want := fmt.Sprint(later.SupportedBy(first)); w.c.current.ClusterVersion != later || w.nodes[0].refusal != want {
				t.Errorf("on an old disk control has version %d, and tells an old node %q", w.c.current.ClusterVersion, cmp.Or(w.nodes[0].refusal, "nothing"))
			}
			w.elect(nil)
			w.c.supports = first
			w.run(time.Second)
			if w.c.wrongRelease == nil || w.c.current != nil {
				t.Error("an old controller goes on")
			}
		})
	}
}
