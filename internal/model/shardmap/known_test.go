package shardmap_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// clashes counts how often two recoveries from one map give their newcomers one ID, so that a merge has only one of them.
func clashes(trials int) (count int) {
	recoverAndJoin := func(name string) *shardmap.Map {
		m := sampleMap()
		m.ReserveIDs()
		m.Nodes = append(m.Nodes, shardmap.Node{ID: shardmap.NodeID(len(m.Nodes) + 1), Name: name})
		return m
	}
	for range trials {
		if m := shardmap.Merge(recoverAndJoin("first"), recoverAndJoin("second")); m.NodeNamed("first") == nil || m.NodeNamed("second") == nil {
			count++
		}
	}
	return count
}

// Chance alone gives over 10 less than once in 10^18 runs.
func TestTwoRecoveriesFromOneMapSeldomGiveOutAnIDTwice(t *testing.T) {
	if n := clashes(100); n > 10 {
		t.Errorf("%d of 100 clash", n)
	}
}

func TestTwoRecoveriesFromOneMapGiveOutNoIDTwice(t *testing.T) {
	known.IntermittentBug(t, "bug-second-recovery-reuses-an-id.md", func(t *testing.T) {
		if n := clashes(8000); n > 0 {
			t.Errorf("in %d of 8,000, both newcomers got one ID, and the map has only one of them", n)
		}
	})
}
