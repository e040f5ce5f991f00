package ingest

// findHome points a flight at its home by the present map. It reports false while a cluster
// that is growing decides on that. The home changes only if no replica took the batch at the one before.
func (r *Router) findHome(f *flight) bool {
	step := r.layout.GrowthStep()
	if f.write.GrowthStep == step {
		return true
	}
	home, decided := r.layout.HomeOf(f.write.Batch.BatchRef)
	if !decided {
		return false
	}
	f.write.GrowthStep = step
	if home != f.write.Batch.Home {
		f.write.Shard, f.write.Batch.Home, f.write.Batch.Diverted = home, home, false
		r.launch(f)
	}
	return true
}
