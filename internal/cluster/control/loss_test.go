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
