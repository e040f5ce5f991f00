package gosched

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestEachWholePageIsTouchedOnceAndOnlyWhenTheHeapNearsIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bytes := rapid.Int64Range(0, 64<<20)
		first, size, heldAtFirst := bytes.Draw(t, "first"), bytes.Draw(t, "size"), bytes.Draw(t, "held at first")
		var r hugeRange
		r.set(uintptr(first), uintptr(first+size), heldAtFirst)
		var got []uintptr
		var furthest int64
		for range 10 {
			held, ahead := bytes.Draw(t, "held"), bytes.Draw(t, "ahead")/4
			for page, ok := r.nextPage(held, ahead); ok; page, ok = r.nextPage(held, ahead) {
				got = append(got, page)
			}
			furthest = max(furthest, first+held-heldAtFirst+ahead)
			var want []uintptr
			for page := int64(0); page < furthest; page += hugePageBytes {
				if first <= page && page+hugePageBytes <= first+size {
					want = append(want, uintptr(page))
				}
			}
			if !slices.Equal(got, want) {
				t.Fatalf("touched %x, want %x", got, want)
			}
		}
	})
}
