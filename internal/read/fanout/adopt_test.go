package fanout

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// tangledMap has addresses without ports, so nothing is dialled.
func tangledMap(nodes int) *shardmap.Map {
	m := &shardmap.Map{Cluster: "test", Version: 1, Shards: tangled(nodes, rand.New(rand.NewPCG(1, 0)))}
	for i := range nodes {
		name := fmt.Sprint("n", i)
		m.Nodes = append(m.Nodes, shardmap.Node{ID: shardmap.NodeID(i + 1), Name: name, Address: name, Zone: fmt.Sprint(i % 3), Machine: fmt.Sprint(i % 33)})
	}
	return m
}

func clusterOn(m *shardmap.Map) *Cluster {
	return NewCluster(shardmap.Fixed{Map: m}, wire.Security{}, Tree{SectorSize: 2}, slog.New(slog.DiscardHandler))
}

func routesOf(c *Cluster) string {
	v := c.topology.Load()
	routes := fmt.Sprintln(v.Version, v.machines)
	for _, replicas := range v.replicas {
		for _, n := range replicas {
			if n.Link != nil {
				routes += fmt.Sprint(link(n).Target(), routeTo(n).sector.Load().number)
			}
			routes += ";"
		}
	}
	return routes
}

func TestAGatewayThatFollowedTheMapsRoutesAsANewOneWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := tangledMap(9)
		addSpare := func() { // It is in no shard, but it shifts the sectors.
			name := fmt.Sprint("spare", len(m.Nodes))
			m.Nodes = append(m.Nodes, shardmap.Node{ID: shardmap.NodeID(len(m.Nodes) + 1), Name: name, Address: name, Zone: "0"})
		}
		addSpare()
		c := clusterOn(m)
		defer c.Close()
		for range 10 {
			m = m.Clone()
			m.Version++
			i, name := rapid.IntRange(0, 8).Draw(t, "entry"), fmt.Sprint("v", m.Version)
			n, s := &m.Nodes[i], &m.Shards[i%2]
			rapid.SampledFrom([]func(){
				func() { n.Down = !n.Down },
				func() { n.Address = name },
				func() { n.Zone = name },
				func() { n.Machine = name },
				func() { s.Members = slices.Clip(s.Members[:2]) },
				func() { s.Retired = []shardmap.NodeID{n.ID} },
				func() { s.Leaving = n.ID },
				func() { s.Members, s.Leaving = tangledMap(9).Shards[i%2].Members, 0 },
				func() { m.Shards = append(m.Shards, *s) },
				addSpare,
				func() { m.Nodes[len(m.Nodes)-1].State = shardmap.Removed },
				func() { n.Address = "" },
				func() { m.Cluster = name },
			}).Draw(t, "change")()
			if rapid.IntRange(0, 3).Draw(t, "skip") == 3 {
				continue
			}
			c.adopt(m)
			fresh := clusterOn(m)
			got, want := routesOf(c), routesOf(fresh)
			if fresh.Close(); got != want {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
	})
}

// BenchmarkAdopt is what a gateway's searches spend on a version that moves nothing.
func BenchmarkAdopt(b *testing.B) {
	m := tangledMap(2013)
	c := clusterOn(m)
	defer c.Close()
	b.ReportAllocs()
	for b.Loop() {
		c.adopt(m)
	}
}
