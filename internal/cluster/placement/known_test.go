package placement

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestEveryShardSurvivesTheLossOfOneOfThreeUnevenZones(t *testing.T) {
	known.Bug(t, "bug-small-zone-is-left-out.md", func(t *testing.T) {
		nodes := fleet(21, 1, 2)
		nodes[0].Zone = "small"
		shards, _ := Initial(nodes, len(nodes))
		if got := surveyOf(nodes, shards); got.minZones < 3 {
			t.Errorf("a shard spans only %d zones", got.minZones)
		}
	})
}

func TestShardsAreHealthyAMinuteAfterAZoneDies(t *testing.T) {
	known.Bug(t, "bug-dead-zone-waits.md", func(t *testing.T) {
		w := worldOf(12, 3)
		w.setUp(false, func(n shardmap.Node) bool { return n.Zone == "z0" })
		w.run(time.Minute + 12*copyTime)
		if n := w.unhealthy(); n > 0 {
			t.Errorf("%d shards are not healthy, and %d copies have been started", n, w.copies)
		}
	})
}
