package diagnose

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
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

// loseFirstNode makes n1 silent, to its peers too.
func loseFirstNode(f *Facts) {
	f.Heard = f.Heard[1:]
	for _, beat := range f.Heard {
		beat.Reports[0].Unanswered = 1
	}
}

// beginGrowth adds a second shard, which is searched but not yet written.
func beginGrowth(f *Facts) {
	added := f.Map.Shards[0]
	added.ID = 1
	f.Map.BeginGrowth([]shardmap.Shard{added})
	f.Map.SearchNewShards()
	for _, beat := range f.Heard {
		beat.Reports = append(beat.Reports, shardmap.Report{Shard: 1, Epoch: 2, Proven: true, Synced: true})
	}
}

// unevenZones makes zones of 10, 10 and 1 nodes, with a shard for each node.
func unevenZones(f *Facts) {
	f.Map.Nodes, f.Map.Shards = nil, nil
	for i := range 21 {
		f.Map.Nodes = append(f.Map.Nodes, shardmap.Node{ID: shardmap.NodeID(i + 1), Name: fmt.Sprint("n", i+1), Zone: fmt.Sprint("z", i/10)})
		f.Map.Shards = append(f.Map.Shards, shardmap.Shard{ID: line.ShardID(i)})
	}
}

func TestStatusSaysWhatIsWrong(t *testing.T) {
	for _, c := range []struct {
		change  func(*Facts)
		working bool
		says    string
	}{
		{func(*Facts) {}, true, "is healthy"},
		{func(f *Facts) { f.Heard[0].DiskUsed = 81e9 }, true, "warning: Node n1 has a disk over 80% full.\n  Add nodes, or"},
		{func(f *Facts) { f.Heard[0].DiskUsed, f.Heard[0].Reports = 99e9, nil }, true, "warning: Node n1 cannot write to its disk."},
		{func(f *Facts) { f.Heard[0].DiskUsed = 99e9 }, true, "the disk of n1 refuses writes"},
		{func(f *Facts) { f.Heard[0].DiskUsed, f.Heard[1].DiskUsed = 99e9, 99e9 }, false, "critical: Shard 0 can be searched, but not written"},
		{func(f *Facts) { f.Heard[0].Reports[0].Failing = true }, true, "warning: Node n1 cannot write to its disk."},
		{func(f *Facts) { f.Heard[0].Reports[0].Failing, f.Heard[1].Reports[0].Failing = true, true }, false, "critical: Shard 0 can be searched, but not written"},
		{func(f *Facts) { f.SlowShards = []line.ShardID{0, 0, 7} }, true, "warning: Shard 0 keeps answering searches far later than the others.\n  Check the processors and disks of 3 nodes (n1, n2, n3)."},
		{func(f *Facts) { f.Map.SetRetention(14*24*time.Hour, 1) }, true, "Retention: 14d\n"},
		{func(f *Facts) { f.Map.SetRetention(36*time.Hour, 1) }, true, "Retention: 36h\n"},
		{func(f *Facts) { f.Map.SetRetention(90*time.Minute, 1) }, true, "Retention: 1h30m\n"},
		{func(f *Facts) { f.Heard[0].Release, f.Heard[1].Release, f.Heard[2].Release = "v2", "v1", "v1" }, true, "Version:   v1 on 2 members (n2, n3); v2 on member n1\n"},
		{func(f *Facts) { f.NextCopies = []placement.NextCopy{{Obstacle: placement.NoLastingTarget}} }, true, "Shard 0 stays at two replicas, since a third would fill a disk"},
		{func(f *Facts) { f.WantsRoom = true }, true, "no node has room"},
		{func(f *Facts) { f.Heard[0].Clock = 2 * 60e9 }, true, "Node n1 has a clock"},
		{func(f *Facts) { beginGrowth(f); f.Heard[1].Reports[0].Failing = true }, true, "from 1 to 2 shards. Node n2 must first be up, caught up and able to write"},
		{func(f *Facts) { beginGrowth(f); f.Map.Nodes[2].Unheard = true }, true, "Node n3 must first report, since control lost its state.\n  If a node is gone for good, run: shardlight admin end-recovery"},
		{unevenZones, false, `warning: Zone "z2" has too few nodes for a replica of every shard`},
		{loseFirstNode, true, "warning: Node n1 is down."},
		{func(f *Facts) { f.Heard = f.Heard[1:] }, true, "warning: Node n1 answers its peers, but is not heard here."},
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

func TestStatusNamesAShardThatLeavesOutAZone(t *testing.T) {
	for _, c := range []struct {
		zones      string // of the shard's three nodes, and of a fourth
		up, warned bool
	}{
		{"aabc", true, true},
		{"aaab", true, true},
		{"aabc", false, false},
		{"aabb", true, false},
		{"abcd", true, false},
		{"aaaa", true, false},
	} {
		f := healthy()
		f.Map.Nodes = append(f.Map.Nodes, shardmap.Node{ID: 4, Name: "n4", Machine: "n4"})
		if c.up {
			f.Heard = append(f.Heard, &msg.Heartbeat{Name: "n4"})
		}
		for i := range f.Map.Nodes {
			f.Map.Nodes[i].Zone = c.zones[i : i+1]
		}
		if problems := fmt.Sprint(Describe(f).Problems); strings.Contains(problems, "Shard 0 has its replicas in fewer zones") != c.warned {
			t.Errorf("%+v: %s", c, problems)
		}
	}
}
