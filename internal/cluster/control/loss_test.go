package control

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

func TestANodeIsCheckedOnlyOnceTheMapAccountsForItsDisk(t *testing.T) {
	const lossVersion = 7
	unpooled := []shardmap.Report{{Epoch: 3, Unpooled: true}}
	for name, test := range map[string]struct {
		shard    shardmap.Shard
		followed uint64
		reports  []shardmap.Report
		checked  bool
	}{
		"it has nothing":                   {followed: lossVersion, checked: true},
		"it is still opening its replicas": {},
		"it has yet to hear of the loss":   {followed: lossVersion - 1},
		"it has lost lines":                {followed: lossVersion, reports: unpooled},
		"a learner has lost lines":         {shard: shardmap.Shard{Learner: 1}, followed: lossVersion, reports: unpooled},
		"a new member has lost lines":      {shard: shardmap.Shard{Members: []shardmap.NodeID{1}}, followed: lossVersion, reports: unpooled},
		"it has been given up":             {shard: shardmap.Shard{GivenUp: []shardmap.NodeID{1}}, followed: lossVersion, reports: unpooled, checked: true},
	} {
		m := &shardmap.Map{Nodes: []shardmap.Node{{ID: 1, Name: "n0"}}, Shards: []shardmap.Shard{test.shard}}
		m.UncheckNodes(lossVersion)
		c, d := &controller{roster: newRoster()}, &draft{base: m}
		c.roster.adopt(m)
		c.roster.record(new(wire.Conn), &msg.Heartbeat{Name: "n0", Followed: test.followed, Reports: test.reports})
		c.checkNodes(d)
		if checked := len(d.read().Unchecked()) == 0; checked != test.checked {
			t.Errorf("%s: checked is %v", name, checked)
		}
	}
}

func TestNodesAreUncheckedOnceForALossOfTheFirstRelease(t *testing.T) {
	m := &shardmap.Map{
		Cluster: "ours", Version: 6, Nodes: []shardmap.Node{{ID: 1, Name: "n0"}, {ID: 2, Name: "away"}},
		Shards: []shardmap.Shard{{Doubts: []shardmap.Doubt{{Until: 1}}}},
	}
	c, conn := &controller{roster: newRoster()}, new(wire.Conn)
	for tick, want := range []int{2, 1, 1} {
		d := &draft{base: m}
		c.roster.adopt(m)
		c.roster.record(conn, &msg.Heartbeat{Name: "n0", Followed: m.Version})
		c.checkNodes(d)
		d.edit().Version++
		var err error
		if m, err = shardmap.Decode(d.read().Encode()); err != nil {
			t.Fatal(err)
		}
		if len(m.Unchecked()) != want {
			t.Fatalf("after tick %d, the unchecked nodes are %v", tick, m.Unchecked())
		}
	}
}
