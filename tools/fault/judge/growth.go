package judge

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// An answer may name an earlier number of shards than the cluster has. If it is
// complete, it must still have every saved line, whichever shard took it.

// grewTo reports whether the operator had asked for that many shards by then.
func (j *judge) grewTo(shards int, by time.Duration) bool {
	return slices.ContainsFunc(j.spans[history.Growth], func(s history.Span) bool { return s.Shards == shards && s.From <= by })
}

// mostShards returns the number that the run ended with.
func (j *judge) mostShards() int {
	most := j.Shards
	for _, s := range j.spans[history.Growth] {
		most = max(most, s.Shards)
	}
	return most
}
