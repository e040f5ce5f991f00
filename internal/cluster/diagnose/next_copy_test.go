package diagnose

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// healthyFacts has as many shards as nodes, in three zones.
func healthyFacts(nodes int) Facts {
	f := Facts{Controller: "c0", Map: &shardmap.Map{Cluster: "ours"}}
	for i := range nodes {
		name, zone := fmt.Sprint("n", i), fmt.Sprint("z", i%3)
		f.Map.Nodes = append(f.Map.Nodes, shardmap.Node{ID: shardmap.NodeID(i + 1), Name: name, Machine: name, Zone: zone})
		f.Heard = append(f.Heard, &msg.Heartbeat{Name: name, Machine: name, Zone: zone})
	}
	f.Map.Shards, _ = placement.Initial(f.Map.Nodes, nodes)
	for i := range f.Map.Shards {
		s := &f.Map.Shards[i]
		s.Forming = false
		for _, n := range s.Members {
			f.Heard[n-1].Reports = append(f.Heard[n-1].Reports, shardmap.Report{Shard: s.ID, Epoch: s.Epoch, Proven: true, Synced: true})
		}
	}
	return f
}

func (f Facts) without(gone func(*msg.Heartbeat) bool) Facts {
	f.Heard = slices.DeleteFunc(slices.Clone(f.Heard), gone)
	return f
}

func TestAShardToleratesAFailureOnlyIfItOutlivesEachMachine(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := healthyFacts(6)
		for i, beat := range f.Heard {
			beat.Machine = fmt.Sprint("m", rapid.IntRange(0, 20).Draw(t, "machine"))
			f.Map.Nodes[i].Machine = beat.Machine
			beat.Reports[0].Failing = rapid.IntRange(0, 9).Draw(t, "disk") == 9
		}
		f = f.without(func(*msg.Heartbeat) bool { return rapid.IntRange(0, 5).Draw(t, "down") == 5 })
		for i, s := range Describe(f).Shards {
			want := 1
			for _, n := range f.Map.Nodes {
				if !Describe(f.without(func(b *msg.Heartbeat) bool { return b.Machine == n.Machine })).Shards[i].Available {
					want = 0
				}
			}
			if *s.FailuresTolerated != want {
				t.Fatalf("%+v is said to tolerate %d failures, and does %d", s, *s.FailuresTolerated, want)
			}
		}
	})
}

func TestStatusSumsUpToleranceAndNextCopies(t *testing.T) {
	t.Parallel()
	f := healthyFacts(600).without(func(b *msg.Heartbeat) bool { return b.Zone == "z0" })
	for i := range f.Map.Shards {
		f.NextCopies = append(f.NextCopies, placement.NextCopy{Obstacle: placement.Grace, In: 10*time.Minute + time.Duration(i)*time.Millisecond})
	}
	f.NextCopies[1], f.NextCopies[2] = placement.NextCopy{Obstacle: placement.Turn}, placement.NextCopy{Obstacle: placement.NoTarget}
	expect := func(f Facts, lines ...string) {
		var out strings.Builder
		if err := Print(&out, new(Describe(f)), false); err != nil || strings.Count(out.String(), "\n") > 70 {
			t.Errorf("got %v, and\n%s", err, &out)
		}
		for _, line := range lines {
			if !strings.Contains(out.String(), "\n"+line+"\n") {
				t.Errorf("no line %q in\n%s", line, &out)
			}
		}
	}
	expect(f, "Tolerance: 600 shards can take no more failures",
		"Next copy: 598 shards in 10m0s to 10m1s; 1 shard as soon as the nodes are free; 1 shard once another machine has a node with room")
	f.Controller, f.NextCopies = "", nil
	expect(f, "Next copy: 600 shards once control is back")
	expect(healthyFacts(600), "Tolerance: 600 shards can take 1 more failure")
}
