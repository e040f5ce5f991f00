package ingest

import "github.com/shardlight/shardlight/internal/model/shardmap"

// findHome points a flight at its home by the present map. It reports false while a cluster
// that is growing decides on that. The home changes only if no replica took the batch at the one before.
func (r *Router) findHome(f *flight) bool {
	step := r.layout.GrowthStep()
	if f.write.GrowthStep == step {
		return true
	}
	shards, decided := r.layout.HomesFor(f.write.Batch.MinTime)
	if !decided {
		return false
	}
	f.write.GrowthStep = step
	if home := shardmap.Home(f.write.Batch.ID, shards); home != f.write.Batch.Home {
		f.write.Shard, f.write.Batch.Home, f.write.Batch.Diverted = home, home, false
		r.launch(f)
	}
	return true
}
