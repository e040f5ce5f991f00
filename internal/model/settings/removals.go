package settings

// Removals has, for each dataset that has ever been removed, the arrival before which its lines went with it.
// A horizon cannot say that: a restore brings back expired lines on purpose, and must not bring back these.
// The datasets' own tombstones bound how many there can be.
var Removals = register(Kind[int64]{Name: "removals", Shape: Unlisted, Max: maxKindBytes})

// PastRemovals has the Removals of the clusters whose backups this one has restored, each under CLUSTER/DATASET.
// They take no line here, and are only handed on in backups.
var PastRemovals = register(Kind[int64]{Name: "past_removals", Shape: Unlisted, Max: maxKindBytes})

// WithPastRemovals returns the set with each of some PastRemovals that is later than its own. now is as for With.
func (s Set) WithPastRemovals(removed map[string]int64, now int64) Set {
	var change []Entry
	for name, before := range removed {
		if own, _ := PastRemovals.Get(s, name); own < before {
			change = append(change, PastRemovals.Put(name, before))
		}
	}
	return s.With(now, change...)
}

// PastRemovals returns them all, by name.
func (s Set) PastRemovals() map[string]int64 {
	removed := map[string]int64{}
	for _, name := range PastRemovals.Names(s) {
		removed[name], _ = PastRemovals.Get(s, name)
	}
	return removed
}
