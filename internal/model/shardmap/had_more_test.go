package shardmap_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestWhichClustersMayHaveHadMoreLines(t *testing.T) {
	restore, loss := []shardmap.Doubt{{Reason: shardmap.RestoreReason}}, []shardmap.Doubt{{Reason: "a loss"}}
	for name, test := range map[string]struct {
		horizon int64
		shard   shardmap.Shard
		want    bool
	}{
		"a new one":                       {},
		"nothing has expired yet":         {horizon: 9},
		"a restore was interrupted":       {shard: shardmap.Shard{Doubts: restore}},
		"lines have expired":              {horizon: 11, want: true},
		"restored lines may have expired": {horizon: 9, shard: shardmap.Shard{Doubts: restore}, want: true},
		"a loss":                          {shard: shardmap.Shard{Doubts: loss}, want: true},
		"a restore may hide a loss":       {shard: shardmap.Shard{Doubts: restore, Acknowledged: 3}, want: true},
	} {
		m := shardmap.Map{Created: 10, Horizon: test.horizon, Shards: []shardmap.Shard{test.shard}}
		if got := m.MayHaveHadMore(); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
