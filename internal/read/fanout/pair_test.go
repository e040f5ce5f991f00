package fanout

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestARequestNamesATermOnlyWithTheStandingThatItsMapHas(t *testing.T) {
	var c Cluster
	follow := func(a shardmap.Arbitration) {
		c.topology.Store(&topology{Map: &shardmap.Map{Shards: []shardmap.Shard{{Arbitration: a}}}})
	}
	for name, test := range map[string]struct {
		stood       bool
		hasStanding func() bool
		want        shardmap.Epoch
	}{
		"it had its standing": {true, nil, 5},
		"it has regained it":  {false, func() bool { return true }, 5},
		"it has none":         {false, func() bool { return false }, 0},
		"it regains it with the dismissal": {false, func() bool {
			follow(shardmap.Arbitration{Term: 5, Dismissed: true})
			return true
		}, 0},
	} {
		follow(shardmap.Arbitration{Term: 5})
		c.SetStanding(test.hasStanding)
		if got := (&Fanout{cluster: &c, stood: test.stood}).term(0); got != test.want {
			t.Errorf("%s: the request names term %d, want %d", name, got, test.want)
		}
	}
}
