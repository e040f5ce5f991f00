package scratch

import (
	"sync"
	"testing"
)

func TestEachSizeHasOnePoolAndWastesLittle(t *testing.T) {
	sizes := map[*sync.Pool]int{}
	for n := minBytes + 1; n <= maxBytes; n++ {
		pool, size := classOf(n)
		if size < n || size > n+n/4 {
			t.Fatalf("%d bytes take %d", n, size)
		}
		if known, ok := sizes[pool]; !ok {
			sizes[pool] = size
		} else if known != size {
			t.Fatalf("one pool holds both %d and %d bytes", known, size)
		}
	}
	if len(sizes) != len(sized) {
		t.Errorf("%d of %d pools are used", len(sizes), len(sized))
	}
}

func TestBuffersAreReusedAtAnyLength(t *testing.T) {
	reused := 0
	for range 100 { // a pool may drop some
		b := Bytes(5000)
		Free(b[:1])
		Free(make([]byte, 4999)) // not one of ours
		Free(nil)
		again := Bytes(5120)
		if len(again) != 5120 {
			t.Fatalf("got %d bytes", len(again))
		}
		if &again[0] == &b[0] {
			reused++
		}
	}
	if reused == 0 {
		t.Error("no buffer was reused")
	}
}
