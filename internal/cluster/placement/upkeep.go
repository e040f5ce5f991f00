package placement

import (
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Upkeep adds to a round's changes what control records about shards without
// moving them: the states that their members report, and the nodes whose
// logs have been recovered, or need to be.
func Upkeep(v View, planned []shardmap.Shard) []shardmap.Shard {
	moves := make(map[int]shardmap.Shard, len(planned))
	for _, s := range planned {
		moves[int(s.ID)] = s
	}
	var changes []shardmap.Shard
	for i, s := range v.Map.Shards {
		s, seen := s.RecordMarks(v.Reports[i])
		if next, moved := moves[i]; moved {
			next.Seen = next.Current(s.Seen) // the reports that allowed the move are evidence too
			changes = append(changes, next)
			continue
		}
		s, recovered := s.Recover(v.Reports[i])
		s, reclaimed := s.Reclaim(v.Reports[i])
		if seen || recovered || reclaimed {
			changes = append(changes, s)
		}
	}
	return changes
}
