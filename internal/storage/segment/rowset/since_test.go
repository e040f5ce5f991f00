package rowset

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSinceFindsWhatHasComeAndGone(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		n := 1 + random.IntN(20_000)
		before := New(n)
		for range random.IntN(1 << random.IntN(10)) {
			from := random.IntN(n)
			before.AddRange(from, min(n, from+1+random.IntN(1<<random.IntN(14))*(random.IntN(8)/7)))
		}
		n += random.IntN(2) * random.IntN(200) // as a memory table grows
		now := New(n)
		copy(now, before)
		changed := map[int]bool{}
		for range random.IntN(1 << random.IntN(8)) {
			changed[random.IntN(n)] = true
		}
		var came, gone []uint32
		for i := range n {
			switch {
			case !changed[i]:
			case now.Has(i):
				gone = append(gone, uint32(i))
			default:
				came = append(came, uint32(i))
				now.Add(i)
			}
		}
		now.RemoveAll(gone)
		most, frozen, earlier := random.IntN(100), Freeze(now), Freeze(before)
		gotCame, gotGone, ok := frozen.Since(earlier, most, new(Arena), n)
		if ok != (len(changed) <= most) || ok && (!slices.Equal(gotCame.List(), came) || !slices.Equal(gotGone.List(), gone)) {
			t.Fatalf("with a limit of %d, %v came and %v went (%v), want %v and %v", most, gotCame.List(), gotGone.List(), ok, came, gone)
		}
		if !slices.Equal(frozen.List(), now.AppendTo(nil)) || !frozen.Same(Freeze(now)) || len(changed) > 0 && frozen.Same(earlier) {
			t.Fatalf("the copy of %v has %v, or is not like another", now.AppendTo(nil), frozen.List())
		}
	}
}
