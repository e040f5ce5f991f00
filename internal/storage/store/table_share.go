package store

import "runtime/debug"

// FullTables returns a SharedConfig.FullTables that suits the process's memory limit. A full
// table takes about 30 MB, so these have a quarter of what a node aims at.
func FullTables() int {
	const least, most, limitBytesEach = 8, 1 << 20, 384 << 20
	return int(min(max(debug.SetMemoryLimit(-1)/limitBytesEach, least), most))
}

// tableShare returns how full an active table may get, so that those of all stores together stay within fullTables.
func (h *Shared) tableShare() float64 {
	stores := int(h.storeCount.Load())
	if h.fullTables == 0 || stores <= h.fullTables {
		return 1
	}
	return float64(h.fullTables) / float64(stores)
}
