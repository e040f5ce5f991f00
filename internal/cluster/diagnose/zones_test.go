package diagnose

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// What status foretells of each zone is checked against what it reports once that zone is down.
func TestStatusSaysWhatLosingAZoneWouldCost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOfN(rapid.IntRange(1, 12), 2, 4).Draw(t, "sizes")
		f := Facts{Controller: "c0", Map: &shardmap.Map{Cluster: "ours"}}
		for zone, size := range sizes {
			for range size + max(0, 1-zone) { // so that there are three nodes
				id := len(f.Map.Nodes) + 1
				name := fmt.Sprint("n", id)
				f.Map.Nodes = append(f.Map.Nodes, shardmap.Node{ID: shardmap.NodeID(id), Name: name, Machine: name, Zone: fmt.Sprint("z", zone)})
				f.Heard = append(f.Heard, &msg.Heartbeat{Name: name, Machine: name, Zone: fmt.Sprint("z", zone)})
			}
		}
		f.Map.Shards, _ = placement.Initial(f.Map.Nodes, len(f.Map.Nodes))
		for i := range f.Map.Shards {
			s := &f.Map.Shards[i]
			s.Forming = false
			for _, n := range s.Members {
				f.Heard[n-1].Reports = append(f.Heard[n-1].Reports, shardmap.Report{Shard: s.ID, Epoch: s.Epoch, Proven: true, Synced: true})
			}
		}
		problems := fmt.Sprint(Describe(f).Problems)
		for i := range sizes {
			zone, after, missing := fmt.Sprint("z", i), f, 0
			after.Heard = slices.DeleteFunc(slices.Clone(f.Heard), func(b *msg.Heartbeat) bool { return b.Zone == zone })
			for _, s := range Describe(after).Shards {
				if !s.Available {
					missing++
				}
			}
			named := fmt.Sprintf("in zone %q. Losing that zone would leave ", zone)
			if strings.Contains(problems, named) != (missing > 0) || missing > 0 && !strings.Contains(problems, fmt.Sprintf("%s%d of the %d shards", named, missing, len(f.Map.Shards))) {
				t.Fatalf("losing %s takes %d shards, and status says %s", zone, missing, problems)
			}
		}
	})
}
