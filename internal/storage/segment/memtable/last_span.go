package memtable

import "slices"

// LastSpan estimates over how many nanoseconds the lines of the last batch were written, if they came evenly.
// It goes by the median of a sample, so a few lines that are far older do not stretch it. It may be called only between Adds.
func (t *Table) LastSpan() float64 {
	b := &t.rows.batches[len(t.rows.batches)-1]
	times := t.rows.times[b.firstRow:]
	if len(times) == 0 {
		return 0
	}
	var sample [9]int64
	for i := range sample {
		sample[i] = times[(2*i+1)*len(times)/(2*len(sample))]
	}
	slices.Sort(sample[:])
	end := float64(b.MaxTime)
	return min(2*(end-float64(sample[len(sample)/2])), end-float64(b.MinTime))
}
