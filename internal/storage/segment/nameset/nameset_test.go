package nameset

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestASetHasTheFirstNamesOfItsLists(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		limit, prefix := 1+r.IntN(60), []string{"", "", "N1"}[r.IntN(3)]
		set, merged := New(limit, prefix), New(limit, "")
		var all []string
		for range r.IntN(6) {
			list := make([]string, r.IntN(80))
			for i := range list {
				list[i] = fmt.Sprint("n", r.IntN(1+r.IntN(200)))
			}
			sorted := r.IntN(4) > 0
			if sorted {
				slices.Sort(list)
			}
			own := set.Blank()
			for _, s := range []*Set{set, own} {
				for _, name := range list {
					if !s.Add(name) && sorted {
						break
					}
				}
			}
			merged.AddList(own.List())
			all = append(all, list...)
		}
		all = slices.DeleteFunc(all, func(name string) bool { return !strings.HasPrefix(name, strings.ToLower(prefix)) })
		slices.Sort(all)
		all = slices.Compact(all)
		for _, s := range []*Set{set, merged} {
			got, truncated := s.List()
			if !slices.Equal(got, all[:min(len(all), limit)]) || truncated != (len(all) > limit) {
				t.Fatalf("the first %d of %q are not %q, truncated %v", limit, all, got, truncated)
			}
		}
	}
}

func TestACutListOfNamesHasNoHole(t *testing.T) {
	var all []string
	for i := range 4000 {
		all = append(all, fmt.Sprintf("a%04d%s", i, strings.Repeat("x", 195)))
	}
	node := New(10_000, "")
	for _, name := range append(all, "zone") {
		node.Add(name)
	}
	list, truncated := node.List()
	want := all[:MaxBytes/len(all[0])]
	if !truncated || !slices.Equal(list, want) {
		t.Errorf("a node listed %d names, up to %.10s", len(list), list[len(list)-1])
	}

	gateway := New(10_000, "")
	gateway.AddList([]string{"zone"}, false)
	gateway.AddList(list, true)
	if got, truncated := gateway.List(); !truncated || !slices.Equal(got, want) {
		t.Errorf("a gateway listed %d names, up to %.10s", len(got), got[len(got)-1])
	}
}
