package fanout

import "github.com/shardlight/shardlight/api"

// ReasonUnknown is why a shard that a search did not know of is missing.
const ReasonUnknown = "the shard is new, and this gateway's map did not have it yet"

// Learn notes that the cluster has at least that many shards.
func (f *Fanout) Learn(shards int) { f.told = max(f.told, shards) }

// Unknown lists the shards that replicas have told of, and that the search does not ask.
func (f *Fanout) Unknown() (missing []api.Missing) {
	for shard := len(f.shards); shard < f.told; shard++ {
		missing = append(missing, api.Missing{Shard: shard, Reason: ReasonUnknown})
	}
	return missing
}
