package shardmap_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestTwoRecoveriesFromOneMapGiveOutNoIDTwice(t *testing.T) {
	known.Bug(t, "bug-second-recovery-reuses-an-id.md", func(t *testing.T) {
		recoverAndJoin := func(name string) *shardmap.Map {
			m := sampleMap()
			m.ReserveIDs()
			m.Nodes = append(m.Nodes, shardmap.Node{ID: shardmap.NodeID(len(m.Nodes) + 1), Name: name})
			return m
		}
		if m := shardmap.Merge(recoverAndJoin("first"), recoverAndJoin("second")); m.NodeNamed("first") == nil || m.NodeNamed("second") == nil {
			t.Error("both newcomers got one ID, and the map has only one of them")
		}
	})
}

func TestAGrowthThatARecoveredMapMissedMovesNoHome(t *testing.T) {
	known.Bug(t, "bug-missed-growth-counts-retries-twice.md", func(t *testing.T) {
		const grownAt, lossAt, sentAt = 1_799_300_000e9, 1_799_400_000e9, 1_799_400_001e9
		recovered, grown := sampleMap(), sampleMap()
		grown.BeginGrowth([]shardmap.Shard{{ID: 2, Epoch: 1, Members: []shardmap.NodeID{1, 2, 3}}})
		grown.SearchNewShards()
		grown.FenceOldShards(grownAt)
		grown.OpenNewShards(nil)
		recovered.Shards[0].Epoch += 100
		recovered.Shards[0], _ = recovered.Shards[0].Accept([]shardmap.NodeID{1}, shardmap.Doubt{Until: lossAt})
		before, _ := recovered.HomesFor(sentAt)
		if after, decided := shardmap.Merge(recovered, grown).HomesFor(sentAt); decided && after != before {
			t.Errorf("a batch had its home among %d shards, and its retry has it among %d", before, after)
		}
	})
}
