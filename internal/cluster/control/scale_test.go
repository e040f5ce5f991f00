package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// BenchmarkZoneOutage prints what control spends on 1,000 real nodes, idle and
// while 200 of them vanish, are replaced, and return. It needs about 30 GB.
func BenchmarkZoneOutage(b *testing.B) {
	started := time.Now()
	c := clustertest.Start(b, clustertest.Options{Nodes: 1000, Zones: 5})
	fmt.Printf("started in %.1f s\n", time.Since(started).Seconds())
	phase := func(name string, do func(), until func(*api.Cluster) bool) {
		controller := c.Member(c.WaitFor("a controller", func(s *api.Cluster) bool { return s.Controller != "" }).Controller)
		before, started := controller.Metrics(), time.Now()
		for do(); until != nil && !until(c.Status()); {
			time.Sleep(500 * time.Millisecond) // a status costs more than all else that is measured
		}
		took, after := time.Since(started), controller.Metrics()
		spent := func(name string) float64 { return after[name] - before[name] }
		fmt.Printf("%-28s %5.1f s  %5.2f CPU-s  %4.0f maps  %6.1f MB sent  %3.0f MB resident\n", name, took.Seconds(),
			spent("process_cpu_seconds_total"), spent("shardlight_control_maps_total"), spent("shardlight_control_map_sent_bytes_total")/1e6, after["process_resident_memory_bytes"]/1e6)
	}
	var zone []*clustertest.Member
	for i := 0; i < len(c.Nodes); i += 5 {
		zone = append(zone, c.Nodes[i])
	}
	vanish := func() { clustertest.KillAll(zone) }
	shrunk := func(s *api.Cluster) bool {
		return !s.Healthy && !slices.ContainsFunc(s.Shards, func(s api.ShardStatus) bool { return !s.Healthy && s.Detail != "2 of 3 replicas" })
	}
	healthy := func(s *api.Cluster) bool { return s.Healthy }
	for b.Loop() {
		phase("idle", func() { time.Sleep(10 * time.Second) }, nil)
		phase("200 vanish, shards shrink", vanish, shrunk)
		phase("they return", func() {
			for _, m := range zone {
				m.Start()
			}
		}, healthy)
		phase("they vanish again", vanish, shrunk)
		phase("they are replaced", func() { c.Run("admin", "drain", "--down") }, healthy)

		old, started := c.Status(), time.Now()
		c.Member(old.Controller).Kill()
		now := c.WaitFor("another controller", func(s *api.Cluster) bool { return s.Healthy && s.Controller != "" && s.Controller != old.Controller })
		fmt.Printf("failover in %.1f s; epochs unchanged: %v\n", time.Since(started).Seconds(), slices.Equal(epochs(old), epochs(now)))
	}
}
