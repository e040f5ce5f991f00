package intern

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func TestManyStringsAtOnceAreNumberedAndReadAsSingleOnesAre(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var many, single Table
	many.Reserve(1 << 16) // An empty table may be large enough to be fetched from.
	for range 500 {
		values := make([]string, r.IntN(200))
		want, got, found := make([]uint32, len(values)), make([]uint32, len(values)), make([]uint32, len(values))
		for i := range values {
			values[i] = strconv.Itoa(r.IntN(100_000))[1:]
			number, _ := single.Add(values[i])
			want[i] = uint32(number)
		}
		many.AddAll(values, got)
		many.FindAll(values, found)
		for i := range found {
			found[i]--
		}
		if !slices.Equal(got, want) || !slices.Equal(found, want) {
			t.Fatalf("added %v and found %v, want %v", got, found, want)
		}
		if read := slices.Collect(many.Each(got)); !slices.Equal(read, values) {
			t.Fatalf("read %q, want %q", read, values)
		}
	}
}
