package replica

import (
	"testing"
	"time"
)

// BenchmarkBarrier times both ends of a barrier that finds nothing missing, with its encoding.
func BenchmarkBarrier(bench *testing.B) {
	w := newWorld(bench, 1)
	w.save(a, b, c)
	w.run(5 * time.Second)
	w.saved = nil // so that the world checks nothing
	bench.ReportAllocs()
	for bench.Loop() {
		w.expectRead(a, 0)
	}
}

// BenchmarkAppeal times both ends of an appeal, while the other member is cut off.
func BenchmarkAppeal(bench *testing.B) {
	w := newPair(bench)
	w.nodes[a].cut, w.saved = true, nil
	w.run(5 * time.Second)
	bench.ReportAllocs()
	for bench.Loop() {
		w.expectAlone(b, true)
	}
}
