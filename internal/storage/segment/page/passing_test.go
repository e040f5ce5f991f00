package page

import "testing"

// The chunks in use fit the cache. Long searches come far more often, and go over more than it holds.
func TestLongSearchesDisplaceOnlyWhatHasLongBeenUnused(t *testing.T) {
	const chunks, inUse = 300, 40
	f := newTestFile(t, chunks*chunkPages, 2<<20)
	read := func(from, to, times int, passing bool) (lastReads int) {
		for range times {
			f.reads = 0
			for chunk := from; chunk < to; chunk++ {
				file := File{Reader: f, Pages: chunks * chunkPages, Passing: passing}
				file.UseCache(f.cache, 1)
				window := file.Window()
				window.At(int64(chunk*chunkPages*Payload), 4*Payload)
				window.Close()
			}
		}
		return f.reads
	}
	neverCached := read(0, inUse, 10, false) // A few share the place where their misses are counted.
	read(inUse, chunks, 10, true)
	if reads := read(0, inUse, 1, false); reads > neverCached || neverCached > inUse/10 {
		t.Errorf("%d of %d chunks in use are not cached, and %d were not before", reads, inUse, neverCached)
	}
	f.cache.clock.Add(2 * passingLag)
	if reads := read(chunks-inUse, chunks, 20, true); reads > inUse/4 {
		t.Errorf("%d of %d chunks found no place among those that nobody uses", reads, inUse)
	}
}

func TestOnlyAShortSearchHasThingsKeptAtOnce(t *testing.T) {
	for _, passing := range []bool{false, true} {
		f := File{Passing: passing}
		f.UseCache(NewCache(1<<20), 1)
		if _, kept := DerivedWhen(&f, PieceWords, 0, 8, AtOnce, func() (int, int) { return 1, 8 }); kept == passing {
			t.Errorf("passing is %t, and kept is %t", passing, kept)
		}
	}
}
