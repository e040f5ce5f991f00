package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// formedMap places as many shards as nodes, over three zones.
func formedMap(t testing.TB, nodes int) *shardmap.Map {
	m := &shardmap.Map{Cluster: "c", Version: 1, ClusterVersion: shardmap.FloorClusterVersion}
	for i := range nodes {
		name := fmt.Sprint("n", i)
		m.Nodes = append(m.Nodes, shardmap.Node{ID: shardmap.NodeID(i + 1), Name: name, Address: name + ":7481", Machine: name, Zone: fmt.Sprint("z", i%3)})
	}
	var err error
	m.Shards, err = placement.Initial(m.Nodes, nodes)
	if err != nil {
		t.Fatal(err)
	}
	for i := range m.Shards {
		m.Shards[i].Forming = false
	}
	return m
}

// heartbeats returns one for each node, whose replicas get no answers from one zone.
func heartbeats(m *shardmap.Map, missedZone string) []*msg.Heartbeat {
	beats := make([]*msg.Heartbeat, len(m.Nodes))
	for i, n := range m.Nodes {
		beats[i] = &msg.Heartbeat{Name: n.Name, Address: n.Address, Zone: n.Zone, Machine: n.Machine, Node: n.ID, Supports: m.ClusterVersion}
	}
	for _, s := range m.Shards {
		report := shardmap.Report{Shard: s.ID, Epoch: s.Epoch, Proven: true, Synced: true}
		for slot, n := range s.Members {
			if m.Node(n).Zone == missedZone {
				report.Unanswered |= 1 << slot
			}
		}
		for _, n := range s.Members {
			beats[n-1].Reports = append(beats[n-1].Reports, report)
		}
	}
	return beats
}

func TestASuccessorWaitsOnlyForNodesThatPeersStillHear(t *testing.T) {
	for missedZone, wantWait := range map[string]time.Duration{"z0": 0, "": regroupTime} {
		m, r := formedMap(t, 30), newRoster()
		r.adopt(m)
		conns := make([]wire.Conn, len(m.Nodes))
		for r.calm == 0 {
			for i, beat := range heartbeats(m, missedZone) {
				if beat.Zone != "z0" {
					r.record(&conns[i], beat)
				}
			}
			r.advance(tickInterval)
		}
		if waited := r.now - tickInterval; waited != wantWait {
			t.Errorf("with the zone %q missed by its peers, it waited %v, and should wait %v", missedZone, waited, wantWait)
		}
	}
}

// BenchmarkSecond times a controller's work in one second with 1,000 healthy nodes, sockets aside.
func BenchmarkSecond(b *testing.B) {
	m, r, planner := formedMap(b, 1000), newRoster(), placement.NewPlanner(placement.DefaultPolicy)
	r.adopt(m)
	beats, conns := heartbeats(m, ""), make([]wire.Conn, len(m.Nodes))
	for b.Loop() {
		for i, beat := range beats {
			r.record(&conns[i], beat)
		}
		for range time.Second / tickInterval {
			r.advance(tickInterval)
			view := r.view()
			placement.Upkeep(view, planner.Plan(view, r.calm))
		}
	}
	b.ReportMetric(float64(len(pb.Append(nil, m))), "map-bytes")
	b.ReportMetric(float64(len(pb.Append(nil, beats[0]))), "heartbeat-bytes")
}

// A heartbeat shows that control is behind a round trip before the member's map arrives.
func TestNoNodeIsAddedWhileAMemberKnowsMore(t *testing.T) {
	m := formedMap(t, 3)
	c := &controller{current: m, roster: newRoster(), heardMost: true}
	c.roster.adopt(m)
	beats := heartbeats(m, "")
	c.roster.record(new(wire.Conn), beats[0])
	if !c.mayAddNodes(m) {
		t.Fatal("a control that is up to date adds no node")
	}
	beats[1].Version = m.Version + 1
	c.roster.record(new(wire.Conn), beats[1])
	if c.mayAddNodes(m) {
		t.Error("control would give out IDs that a member's later map may have used")
	}
}

func TestACloneWithTheSameAddressIsRefused(t *testing.T) {
	m := formedMap(t, 3)
	c := &controller{current: m, roster: newRoster()}
	c.roster.adopt(m)
	original, first := heartbeats(m, "")[0], new(wire.Conn)
	original.Run = 1
	empty, copied := *original, *original
	empty.Run, empty.Node, copied.Run = 2, 0, 3
	expect := func(what string, beat *msg.Heartbeat, refused bool) {
		t.Helper()
		if why, _ := c.refusal(new(wire.Conn), beat); (why != "") != refused {
			t.Errorf("%s: the refusal is %q", what, why)
		}
	}
	expect("an empty clone, just after an election", &empty, true)
	for range 20 {
		c.roster.record(first, original)
		c.roster.advance(time.Second)
		expect("an empty clone", &empty, true)
		expect("a clone with a copy of the directory", &copied, true)
		expect("the node itself, reconnecting", original, false)
	}
	c.roster.advance(quietAfter)
	expect("the node, after a loss of power", &copied, false)
	c.roster.record(first, original)
	c.roster.disconnect(first)
	expect("the node, restarted empty", &empty, false)
}

func TestACloneGainsNothingByAnElection(t *testing.T) {
	m := formedMap(t, 3)
	c := &controller{current: m, roster: newRoster()}
	c.roster.adopt(m)
	original := heartbeats(m, "")[0]
	clone := *original
	original.Run, original.Accepted, clone.Run = 1, true, 2
	cloneConn := new(wire.Conn)
	c.roster.record(cloneConn, &clone)
	clone.Accepted = true
	c.roster.advance(time.Second)
	if why, _ := c.refusal(new(wire.Conn), original); why != "" {
		t.Fatalf("the node that the last controller knew is refused: %s", why)
	}
	c.roster.disconnect(cloneConn)
	c.roster.record(new(wire.Conn), original)
	if why, _ := c.refusal(new(wire.Conn), &clone); why == "" {
		t.Error("the clone takes the name back")
	}
}

func TestAMemberWhoseNameAMergeGaveAwayIsToldToKeepItsDirectory(t *testing.T) {
	withX := func(reserved int) *shardmap.Map {
		m := formedMap(t, 3)
		for range reserved {
			m.Nodes = append(m.Nodes, shardmap.Node{ID: shardmap.NodeID(len(m.Nodes) + 1), State: shardmap.Removed})
		}
		m.Nodes = append(m.Nodes, shardmap.Node{ID: shardmap.NodeID(len(m.Nodes) + 1), Name: "x"})
		return m
	}
	earlier, later := withX(900), withX(300)
	x := later.NodeNamed("x").ID
	expect := func(advice string) {
		t.Helper()
		c := &controller{current: shardmap.Merge(earlier, later), roster: newRoster()}
		c.roster.adopt(c.current)
		if why, _ := c.refusal(new(wire.Conn), &msg.Heartbeat{Name: "x", Node: x, Supports: later.ClusterVersion}); !strings.Contains(why, advice) {
			t.Errorf("got %q", why)
		}
	}
	expect("start it with an empty directory")
	later.Shards[0], _ = later.Shards[0].Accept([]shardmap.NodeID{1, x}, shardmap.Doubt{Until: 1})
	expect("keep this directory")
}

func TestAShardIsAsLargeAsItsLargestMember(t *testing.T) {
	m, r := formedMap(t, 6), newRoster()
	r.adopt(m)
	for _, beat := range heartbeats(m, "") {
		beat.Sizes = []msg.ReplicaSize{{Shard: 0, Bytes: 1000}, {Shard: 99, Bytes: 1}}
		if at := slices.Index(m.Shards[0].Members, beat.Node); at >= 0 {
			beat.Sizes[0].Bytes = uint64(100 + at)
		}
		r.record(new(wire.Conn), beat)
	}
	if got := r.view().ShardBytes; !slices.Equal(got, []uint64{102, 0, 0, 0, 0, 0}) {
		t.Errorf("got %v", got)
	}
	for _, n := range m.Nodes {
		if left := r.view().LeftBytes[n.ID][0]; (left == 1000) == m.Shards[0].IsMember(n.ID) {
			t.Errorf("%s has %d bytes left over", n.Name, left)
		}
	}
}

func TestADiskIsCrowdedBeforeItRefusesWritesAndLongAfterItTakesNoCopy(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct {
		total, free uint64
		crowded     bool
	}{
		{10 * gib, 3 * gib / 2, false},
		{10 * gib, 3 * gib / 4, true},
		{1000 * gib, 7 * gib / 2, false},
		{1000 * gib, 5 * gib / 2, true},
		{1000 * gib, 0, true},
		{0, 0, false},
	} {
		m, r := formedMap(t, 3), newRoster()
		r.adopt(m)
		beat := heartbeats(m, "")[0]
		beat.DiskTotal, beat.DiskUsed = c.total, c.total-c.free
		r.record(new(wire.Conn), beat)
		if got := r.view().Nodes[beat.Node]; got.Crowded != c.crowded || got.SpareBytes > 0 {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}
