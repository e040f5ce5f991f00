// Package named holds the check on an answer's summary that the simulation, the fault
// tool and the load tool have in common. Like them, it shares no logic with the product.
package named

import "slices"

// Shards returns how many shards a summary names as answered or missing. eachOnce
// says that they are the shards from 0 up, at least one, with none left out or repeated.
// The caller knows how many the cluster may have had.
func Shards[M any](answered []int, missing []M, shardOf func(M) int) (n int, eachOnce bool) {
	named := slices.Clone(answered)
	for _, m := range missing {
		named = append(named, shardOf(m))
	}
	slices.Sort(named)
	for i, shard := range named {
		if shard != i {
			return len(named), false
		}
	}
	return len(named), len(named) > 0
}
