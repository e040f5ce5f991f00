package rowset

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSetsAgreeWithBooleans(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		n := 1 + random.IntN(3000<<(random.IntN(2)*3))
		draw := func() (Set, []bool) {
			set, has := New(n), make([]bool, n)
			for range random.IntN(1 << random.IntN(8)) {
				from := random.IntN(n)
				to := min(n, from+1+random.IntN(1<<random.IntN(14))*(random.IntN(8)/7))
				set.AddRange(from, to)
				copy(has[from:to], slices.Repeat([]bool{true}, to-from))
			}
			return set, has
		}
		a, inA := draw()
		b, inB := draw()
		check := func(name string, apply func(s, other Set), want func(i int) bool) {
			got := slices.Clone(a)
			apply(got, b)
			var numbers []uint32
			for i := range n {
				if want(i) {
					numbers = append(numbers, uint32(i))
				}
			}
			from, next := random.IntN(n), n
			if at, _ := slices.BinarySearch(numbers, uint32(from)); at < len(numbers) {
				next = int(numbers[at])
			}
			if !slices.Equal(got.AppendTo(nil), numbers) || got.Count() != len(numbers) || got.Next(from, n) != next {
				t.Fatalf("%s of sets of %d gives %v, want %v", name, n, got.AppendTo(nil), numbers)
			}
		}
		if frozen := Freeze(a); frozen.Count() != a.Count() || !slices.Equal(frozen.Thaw(new(Arena), n), a) {
			t.Fatalf("%v changes when it is frozen", a.AppendTo(nil))
		}
		check("Narrow", func(s, other Set) { Freeze(other).Narrow(s) }, func(i int) bool { return inA[i] && inB[i] })
		check("AddTo", func(s, other Set) { Freeze(other).AddTo(s) }, func(i int) bool { return inA[i] || inB[i] })
		check("RemoveFrom", func(s, other Set) { Freeze(other).RemoveFrom(s) }, func(i int) bool { return inA[i] && !inB[i] })
		check("Without", func(s, other Set) {
			left := Freeze(s).Without(Freeze(other), new(Arena), n)
			clear(s)
			left.AddTo(s)
		}, func(i int) bool { return inA[i] && !inB[i] })
		start, from := random.IntN(n), random.IntN(n)
		count := min(n-max(start, from), random.IntN(n))
		check("OrMoved", func(s, other Set) { s.OrMoved(start, other, from, from+count) }, func(i int) bool {
			return inA[i] || start <= i && i < start+count && inB[from+i-start]
		})
		check("And", Set.And, func(i int) bool { return inA[i] && inB[i] })
		check("Or", Set.Or, func(i int) bool { return inA[i] || inB[i] })
		check("AndNot", Set.AndNot, func(i int) bool { return inA[i] && !inB[i] })
	}
}
