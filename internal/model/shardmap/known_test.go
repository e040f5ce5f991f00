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
