package agent

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestAGatewayWhoseDiskHangsTakesNewMaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		disk := make(chan struct{})
		m := &shardmap.Map{Cluster: "test", ClusterVersion: shardmap.FloorClusterVersion, Version: 1, Shards: []shardmap.Shard{{Epoch: 1, Members: []shardmap.NodeID{1}}}, Nodes: []shardmap.Node{{ID: 1, Name: "n1"}}}
		a := idleAgent(ctx, m, 0, Config{
			Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler),
			Stored: func() ([]msg.ReplicaSize, uint64) { <-disk; return nil, 0 },
		})
		a.arrived = make(chan struct{}, 1)
		a.wg.Go(a.keep)
		for range 3 {
			next := m.Clone()
			next.Version++
			if err := a.receive(pb.Append(nil, &shardmap.Delta{Base: m.Version, Changed: *next}), true); err != nil {
				t.Error(err)
			}
			if synctest.Wait(); a.Current().Version != next.Version {
				t.Errorf("the gateway has map %d, and was sent %d", a.Current().Version, next.Version)
			}
			m = next
		}
		close(disk)
		stop()
		a.wg.Wait()
	})
}
