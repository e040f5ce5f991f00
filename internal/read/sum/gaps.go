package sum

import (
	"cmp"

	"github.com/shardlight/shardlight/internal/model/line"
)

// gaps is what a sum lacks. The zero value lacks nothing.
type gaps struct {
	// reasons says why each shard did not give all that it owed, or has "" if it did. It is nil if all did.
	reasons []string
	// lacksGroups says that the time ran out before some ranges of groups were summed.
	lacksGroups bool
}

func gapsOf(shards int, missing func(line.ShardID) string) (g gaps) {
	for i := range shards {
		if reason := missing(line.ShardID(i)); reason != "" {
			if g.reasons == nil {
				g.reasons = make([]string, shards)
			}
			g.reasons[i] = reason
		}
	}
	return g
}

// missing says why a shard did not answer, or is "" if it did.
func (g gaps) missing(shard line.ShardID) string {
	if g.reasons == nil {
		return ""
	}
	return g.reasons[shard]
}

func (g gaps) isWhole() bool { return g.within(gaps{}) }

// within reports whether a sum has every group, and every shard that another has.
func (g gaps) within(other gaps) bool {
	for i, reason := range g.reasons {
		if reason != "" && other.missing(line.ShardID(i)) == "" {
			return false
		}
	}
	return !g.lacksGroups
}

// and returns what either of two sums lacks.
func (g gaps) and(later gaps) gaps {
	both := gapsOf(max(len(g.reasons), len(later.reasons)), func(shard line.ShardID) string { return cmp.Or(g.missing(shard), later.missing(shard)) })
	both.lacksGroups = g.lacksGroups || later.lacksGroups
	return both
}

const ReasonUnranked = "there are too many groups to rank them all, so higher ones may be left out: narrow the query or its range, or give a longer timeout"

// unranked makes every shard missing, for an answer whose groups may not be the highest. Any shard may have lines of a higher one.
func unranked(missing func(line.ShardID) string) func(line.ShardID) string {
	return AllMissing(missing, ReasonUnranked)
}

// AllMissing gives a reason to the shards that have none.
func AllMissing(missing func(line.ShardID) string, reason string) func(line.ShardID) string {
	return func(shard line.ShardID) string { return cmp.Or(missing(shard), reason) }
}
