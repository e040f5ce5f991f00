package intern

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestListsThatReuseMemoryStartAsZerosAndStayApart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var arena Arena
	var lists [8][]uint32
	all := func(list []uint32, want int) bool {
		return !slices.ContainsFunc(list, func(x uint32) bool { return x != uint32(want) })
	}
	for range 300 {
		i := random.IntN(len(lists))
		if !all(lists[i], i+1) {
			t.Fatal("a list was changed through another")
		}
		Free(&arena, lists[i])
		lists[i] = Make[uint32](&arena, random.IntN(4<<20>>random.IntN(10)))
		if !all(lists[i], 0) {
			t.Fatal("a new list is not all zeros")
		}
		for k := range lists[i] {
			lists[i][k] = uint32(i + 1)
		}
		if spares.bytes > maxSpareBytes {
			t.Fatalf("%d bytes are kept", spares.bytes)
		}
	}
	arena.Close()
	if ArenaBytes() != 0 {
		t.Errorf("%d bytes are still counted", ArenaBytes())
	}
}
