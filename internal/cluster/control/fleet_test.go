package control

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// fleet is the real controller on a fake clock, with members that report what working ones would.
// They share the controller's maps, except that one node and one gateway unpack what they are sent.
type fleet struct {
	tb      testing.TB
	c       *controller
	members []*fleetMember
	spent   fleetCosts
}

type fleetCosts struct {
	maps, updates, mapBytes, beatBytes int
	controller, longestTick, node      time.Duration
}

type fleetMember struct {
	beat        msg.Heartbeat
	conn        *wire.FakeConn // nil while it is down
	incarnation uint64
	sent, has   *shardmap.Map
	unpacks     bool
	inbox       [][]byte
	due         time.Duration
}

const fleetZones, fleetGateways = 3, 32

func newFleet(tb testing.TB, nodes int, version shardmap.ClusterVersion) *fleet {
	env := &member.Env{Log: slog.New(slog.DiscardHandler)}
	config := Config{Nodes: nodes, Policy: placement.DefaultPolicy}
	f := &fleet{tb: tb, c: newController(&Member{env: env, config: config, metrics: newMetrics(prometheus.NewRegistry())}, nil, 0)}
	f.c.supports = version
	for i := range nodes + fleetGateways {
		name := fmt.Sprint("node", i)
		beat := msg.Heartbeat{Name: name, Address: name + ":7481", Machine: fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()), Zone: fmt.Sprint("z", i%fleetZones), Supports: version}
		beat.DiskTotal = 1 << 40
		if i >= nodes {
			beat.Gateway, beat.GatewayID = true, rand.Uint64N(1<<62)
		}
		f.members = append(f.members, &fleetMember{beat: beat, unpacks: i == 1 || i == nodes+1})
	}
	return f
}

func (f *fleet) start(n *fleetMember) {
	conn := wire.AcceptFake(controllerHandler{f.c}, func(_ uint64, m msg.Message) {
		if update, ok := m.(*msg.MapUpdate); ok {
			f.spent.updates, f.spent.mapBytes = f.spent.updates+1, f.spent.mapBytes+len(update.Delta)
			n.sent, n.inbox = f.c.current, append(n.inbox, update.Delta)
			n.due = min(n.due, f.c.roster.now+rand.N(3*tickInterval)) // It saves the map, and its replicas meet.
		}
	})
	n.conn, n.due = &conn, f.c.roster.now+rand.N(time.Second)
	n.incarnation = (n.incarnation>>32+1)<<32 | uint64(rand.Uint32())
	if n.has != nil {
		n.beat.Sum = n.has.Sum()
	}
}

func (f *fleet) stop(n *fleetMember) {
	n.conn.Break()
	n.conn, n.sent, n.inbox = nil, n.has, nil
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (f *fleet) unpack(n *fleetMember) {
	m, began := n.has, processCPU()
	for _, data := range n.inbox {
		var delta shardmap.Delta
		err := pb.Decode(data, &delta)
		if err == nil {
			m, err = delta.Apply(m)
		}
		if err != nil {
			f.tb.Fatal(err)
		}
	}
	if !n.beat.Gateway {
		f.spent.node += processCPU() - began
	}
	if m.Sum() != n.sent.Sum() {
		f.tb.Fatalf("%s has made another map of version %d", n.beat.Name, m.Version)
	}
}

func (f *fleet) heartbeat(n *fleetMember) *msg.Heartbeat {
	if n.unpacks && len(n.inbox) > 0 {
		f.unpack(n)
	}
	changed := n.has != n.sent
	n.has, n.inbox, n.due = n.sent, nil, f.c.roster.now+time.Second
	if m := n.has; changed {
		b := &n.beat
		b.Cluster, b.Version, b.Followed, b.ClusterVersion, b.Nodes = m.Cluster, m.Version, m.Version, m.ClusterVersion, len(m.Nodes)
		b.CommonSum, b.SavedSum, b.Reports = m.CommonSum(), m.CommonSum(), nil
		if self := m.NodeNamed(b.Name); self != nil {
			b.Node = self.ID
		}
		for i := range m.Shards {
			if s := &m.Shards[i]; b.Node != 0 && (s.IsMember(b.Node) || s.Learner == b.Node) {
				b.Reports = append(b.Reports, shardmap.Report{Shard: s.ID, Epoch: s.Epoch, Proven: s.IsMember(b.Node), Synced: true, Cleared: true})
			}
		}
	}
	beat := n.beat
	beat.Clock, beat.Reports = time.Now().UnixNano(), nil
	for _, report := range n.beat.Reports {
		report.Incarnation = n.incarnation ^ uint64(uint32(report.Shard)*2654435761)
		for slot, id := range n.has.Shards[report.Shard].Members {
			if f.c.roster.nodes[n.has.Name(id)].conn == nil {
				report.Unanswered |= 1 << slot
			}
		}
		beat.Reports = append(beat.Reports, report)
		mark := shardmap.Mark{Node: beat.Node, Incarnation: report.Incarnation, Epoch: report.Epoch, Pos: 1 << 20, Tag: rand.Uint32()}
		beat.Marks = append(beat.Marks, msg.ShowMarks{Shard: report.Shard, Marks: shardmap.Marks{mark}})
	}
	f.spent.beatBytes += len(pb.Append(nil, &beat))
	return &beat
}

// run lets time pass, and returns what that cost.
func (f *fleet) run(d time.Duration) fleetCosts {
	f.spent = fleetCosts{}
	for ; d > 0; d -= tickInterval {
		beats := map[*fleetMember]*msg.Heartbeat{}
		for _, n := range f.members {
			if n.conn != nil && n.due <= f.c.roster.now {
				beats[n] = f.heartbeat(n)
			}
		}
		began := processCPU()
		for n, beat := range beats {
			n.conn.Deliver(1, beat)
		}
		f.c.roster.advance(tickInterval)
		if next := f.c.plan(nil); next != nil {
			next.EncodeWithoutSettings()
			f.c.install(next)
			f.spent.maps++
		}
		took := processCPU() - began
		f.spent.controller, f.spent.longestTick = f.spent.controller+took, max(f.spent.longestTick, took)
	}
	return f.spent
}

// inZone calls do for the members of the first zone.
func (f *fleet) inZone(do func(*fleetMember)) {
	for i := 0; i < len(f.members); i += fleetZones {
		do(f.members[i])
	}
}

func (f *fleet) expectMembers(want int) {
	f.tb.Helper()
	for _, s := range f.c.current.Shards {
		if !s.Settled() || len(s.Members) != want || s.Arbitration.Stands() != (want == 2) {
			f.tb.Fatalf("want %d members, got %+v", want, s)
		}
	}
}

func (f *fleet) form() fleetCosts {
	for _, n := range f.members {
		f.start(n)
	}
	defer f.expectMembers(shardmap.Copies)
	return f.run(10 * time.Second)
}

func (f *fleet) loseZone() fleetCosts {
	f.inZone(f.stop)
	defer f.expectMembers(2)
	return f.run(30 * time.Second)
}

func (f *fleet) regainZone() fleetCosts {
	f.inZone(f.start)
	defer f.expectMembers(shardmap.Copies)
	return f.run(15 * time.Second)
}

// BenchmarkFleet prints what the controller spends, without etcd or sockets, and what one node spends on unpacking.
func BenchmarkFleet(b *testing.B) {
	for _, nodes := range []int{252, 501, 1002, 2001} {
		for _, version := range []shardmap.ClusterVersion{shardmap.VersionPackedDeltas - 1, shardmap.SupportedClusterVersion} {
			b.Run(fmt.Sprintf("nodes=%d/version=%d", nodes, version), func(b *testing.B) {
				show := func(phase string, c fleetCosts) {
					fmt.Printf("%4d nodes, version %d, %-7s %3d maps %6d updates %7.2f MB; heartbeats %5.2f MB; controller %5d CPU-ms, %3d in a tick; a node %3d\n", nodes, version, phase,
						c.maps, c.updates, float64(c.mapBytes)/1e6, float64(c.beatBytes)/1e6, c.controller.Milliseconds(), c.longestTick.Milliseconds(), c.node.Milliseconds())
				}
				for b.Loop() {
					f := newFleet(b, nodes, version)
					show("forming", f.form())
					show("idle", f.run(15*time.Second))
					show("loss", f.loseZone())
					show("return", f.regainZone())
				}
			})
		}
	}
}
