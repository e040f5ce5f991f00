package msg

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// Tier sorts searches by their expected cost. Those of tier 0 are cheap, and the others costly.
type Tier int

// Tiers is the number of tiers.
const Tiers Tier = 3

// TierCosts is the work, on one shard, that admission allows for in each tier.
var TierCosts = [Tiers]time.Duration{64 * time.Millisecond, 256 * time.Millisecond, 1024 * time.Millisecond}

// TierOf leaves room for a search to cost several times what is expected.
func TierOf(expected time.Duration) Tier {
	const margin = 4
	t := Tier(0)
	for t < Tiers-1 && expected > TierCosts[t]/margin {
		t++
	}
	return t
}

// Backlog is how long a node needs for the waiting work, of all gateways, that would
// go before a new search. Cheap searches go first, so that depends on the new one's tier.
type Backlog [Tiers]time.Duration

// Load is what every reply tells admission.
type Load struct {
	// Worked is how long the search has held the node's workers for this shard, so far.
	Worked time.Duration
	// Warming asks for searches to go to other replicas, if those can answer. The node has just started, and its caches are empty.
	Warming bool
	// Slow says that searches take the node many times as long as they take the mean node.
	Slow    bool
	Backlog Backlog
	// Crowd is how long the node needs for all its waiting searches but the two costliest. It is 0 if that is short, and from earlier releases.
	Crowd time.Duration
	// Spare says that the node has the time to race other replicas.
	Spare bool
	// Light is the part of the Backlog that the search of a light caller would wait for. Heavy says
	// that this search's caller is not light. Both are set only if the Ask named a Caller.
	Light Backlog
	Heavy bool
}

func (l *Load) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &l.Worked)
	pb.Bool(c, 2, &l.Warming)
	pb.Bool(c, 3, &l.Slow)
	for i := range l.Backlog {
		pb.Uint(c, pb.Number(4+i), &l.Backlog[i])
	}
	pb.Uint(c, 7, &l.Crowd)
	pb.Bool(c, 8, &l.Spare)
	for i := range l.Light {
		pb.Uint(c, pb.Number(20+i), &l.Light[i])
	}
	pb.Bool(c, 23, &l.Heavy)
}
