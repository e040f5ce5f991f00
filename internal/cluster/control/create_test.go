package control

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestNoClusterIsCreatedBeforeAnOlderOnesMembersCanHaveReported(t *testing.T) {
	w := &settingsWorld{t: t}
	w.elect(nil)
	w.c.member.config.Nodes = 3
	for _, node := range formedMap(t, 3).Nodes {
		n := new(keeper)
		w.connect(n)
		n.conn.Deliver(1, &msg.Heartbeat{Name: node.Name, Address: node.Address, Zone: node.Zone, Machine: node.Machine, Supports: w.c.supports})
	}
	for _, want := range []bool{false, true} {
		w.run(time.Second)
		if created := w.c.current != nil; created != want {
			t.Errorf("after %v, created is %v", w.c.roster.now, created)
		}
	}
}

func TestALargeClusterFormsWithoutItsLastNodes(t *testing.T) {
	const wanted = 201
	f := newFleet(t, wanted, shardmap.SupportedClusterVersion)
	for _, n := range f.members[3:] {
		f.start(n)
	}
	f.run(2 * lastNodesPatience)
	if f.c.current != nil {
		t.Fatal("it was created with more than one node in 100 missing")
	}
	f.start(f.members[2])
	f.run(lastNodesPatience - time.Second)
	if f.c.current != nil {
		t.Fatal("it was created while nodes were still joining")
	}
	f.run(10 * time.Second)
	if f.c.current == nil || len(f.c.current.Shards) != wanted {
		t.Fatal("it was not created, with a shard for each node that was wanted")
	}
	f.expectMembers(shardmap.Copies)

	f.start(f.members[0])
	f.run(time.Minute)
	late := f.c.current.NodeNamed(f.members[0].beat.Name)
	if !slices.ContainsFunc(f.c.current.Shards, func(s shardmap.Shard) bool { return s.IsMember(late.ID) }) {
		t.Error("the late node got no replica")
	}
}
