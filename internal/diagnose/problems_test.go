package diagnose

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/shardmap"
)

// healthy is one shard on three nodes.
func healthy() Facts {
	shard := shardmap.Shard{Epoch: 2, Members: []shardmap.NodeID{1, 2, 3}}
	f := Facts{Controller: "c0", Map: &shardmap.Map{Cluster: "c", Shards: []shardmap.Shard{shard}}}
	for _, id := range shard.Members {
		name := fmt.Sprint("n", id)
		f.Map.Nodes = append(f.Map.Nodes, shardmap.Node{ID: id, Name: name, Machine: name, Address: name + ":7481"})
		f.Heard = append(f.Heard, &msg.Heartbeat{
			Name: name, DiskUsed: 50e9, DiskTotal: 100e9, Reports: []shardmap.Report{{Epoch: 2, Proven: true, Synced: true}},
		})
	}
	return f
}

func TestStatusSaysWhatIsWrong(t *testing.T) {
	for _, c := range []struct {
		change  func(*Facts)
		working bool
		says    string
	}{
		{func(*Facts) {}, true, "is healthy"},
		{func(f *Facts) { f.Heard[0].DiskUsed = 81e9 }, true, "warning: Node n1 has a disk over 80% full.\n  Add nodes, or"},
		{func(f *Facts) { f.Heard[0].Reports[0].Failing = true }, true, "warning: Node n1 cannot write to its disk."},
		{func(f *Facts) { f.Heard[0].Reports[0].Failing, f.Heard[1].Reports[0].Failing = true, true }, false, "critical: Shard 0 can be searched, but not written"},
		{func(f *Facts) { f.WantsRoom = true }, true, "no node has room"},
		{func(f *Facts) { f.Heard[0].Clock = 2 * 60e9 }, true, "Node n1 has a clock"},
		{func(f *Facts) { f.Heard = f.Heard[1:] }, true, "warning: Node n1 is down."},
		{func(f *Facts) { f.Heard = f.Heard[2:] }, false, "critical: Shard 0 lacks two working replicas"},
		{func(f *Facts) { f.Heard, f.Map.Shards[0].Members = f.Heard[2:], []shardmap.NodeID{3} }, false, "or add nodes on other machines"},
		{func(f *Facts) { f.Heard, f.Stranded = f.Heard[2:], []int{0} }, false, "Bring back 2 nodes (n1, n2)."},
		{func(f *Facts) { f.Heard[0].Unreachable = []shardmap.NodeID{3} }, true, "Node n3 is running, but peers cannot connect to it.\n  For example, n1 cannot reach n3:7481."},
	} {
		facts := healthy()
		c.change(&facts)
		cluster := Describe(facts)
		var text strings.Builder
		if err := Print(&text, &cluster, false); err != nil || Working(&cluster) != c.working || !strings.Contains(text.String(), c.says) {
			t.Errorf("want %q and working %v, got %v and:\n%s", c.says, c.working, err, &text)
		}
	}
}
