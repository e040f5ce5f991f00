package packed

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// bothWays runs a test with the vector code, if the processor has that, and without.
func bothWays(t *testing.T, test func(*testing.T)) {
	had := hasVectors
	defer func() { hasVectors = had }()
	t.Run("default", test)
	hasVectors = false
	t.Run("plain", test)
}

func TestLanesOfEveryWidth(t *testing.T) { bothWays(t, testLanesOfEveryWidth) }

func TestArraysAgreeWithSlices(t *testing.T) { bothWays(t, testArraysAgreeWithSlices) }

func TestSpacedLanesAreNarrowed(t *testing.T) { bothWays(t, testSpacedLanesAreNarrowed) }

func TestPiecesAreFound(t *testing.T) { bothWays(t, testPiecesAreFound) }

func testPiecesAreFound(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 1000 {
		digits := 1 + random.IntN(16)
		size := 1 + random.IntN(digits)
		var values Values
		for i := range values {
			values[i] = random.Uint64() & random.Uint64() & rowset.Below(DigitBits*digits)
		}
		piece := values[0] >> (DigitBits * random.IntN(digits-size+1)) & rowset.Below(DigitBits*size)
		var run []uint64
		for b := range DigitBits * size {
			run = append(run, -(piece >> b & 1))
		}
		found := Lane(AppendLane(nil, values[:], 0, DigitBits*digits)).FindRun(run)
		scale, low, span := random.Uint64(), random.Uint64(), random.Uint64()>>4
		within := values.ScaledWithin(scale, low, span)
		for i, v := range values {
			has := false
			for place := range digits - size + 1 {
				has = has || v>>(DigitBits*place)&rowset.Below(DigitBits*size) == piece
			}
			if has != (found>>i&1 == 1) || v*scale-low <= span && within>>i&1 == 0 {
				t.Fatalf("%x is misjudged about the piece %x", v, piece)
			}
		}
	}
}

func testSpacedLanesAreNarrowed(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 2000 {
		width := random.IntN(1 + 64>>random.IntN(3))
		lanes := Lanes{Width: width, Stride: 8 * (width + random.IntN(3))}
		values, live := make([]uint64, LaneValues*(1+random.IntN(5))), rowset.Set{}
		for i := range values {
			values[i] = random.Uint64() & rowset.Below(width)
		}
		for lane := range slices.Chunk(values, LaneValues) {
			lanes.Data = append(lanes.Data, bytes.Repeat([]byte{0xff}, len(live)*lanes.Stride-len(lanes.Data))...)
			lanes.Data = AppendLane(lanes.Data, lane, 0, width)
			live = append(live, (random.Uint64()|random.Uint64())*min(1, random.Uint64N(4)))
		}
		check := func(name string, narrow func(masks []uint64), want func(uint64) bool) {
			masks := slices.Clone(live)
			narrow(masks)
			for i, v := range values {
				if masks.Has(i) != (live.Has(i) && want(v)) {
					t.Fatalf("%s is wrong about %d, at width %d", name, v, width)
				}
			}
		}
		low, high := min(values[0], values[1]), max(values[0], values[1], random.Uint64()>>random.IntN(200))
		check("KeepEqual", func(masks []uint64) { lanes.KeepEqual(low, masks) }, func(v uint64) bool { return v == low })
		check("KeepBetween", func(masks []uint64) { lanes.KeepBetween(low, high, masks) }, func(v uint64) bool { return low <= v && v <= high })
		if width <= 18 {
			base := random.Uint64N(3000)
			set := rowset.New(int(base+slices.Max(values)) + 1)
			for i := range set {
				set[i] = random.Uint64()
			}
			check("KeepIn", func(masks []uint64) { lanes.KeepIn(Padded(set), base, masks) }, func(v uint64) bool { return set.Has(int(base + v)) })
		}
	}
}

func testLanesOfEveryWidth(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for width := range 65 {
		var want, got Values
		for i := range want {
			want[i] = random.Uint64() & rowset.Below(width)
		}
		lane := Lane(AppendLane(nil, want[:], 0, width))
		for _, unpack := range []func(Lane, uint64, *Values){Lane.Unpack, Lane.unpackByTransposing} {
			unpack(lane, 0, &got)
			if got != want {
				t.Fatalf("width %d unpacks to %x, want %x", width, got, want)
			}
		}
		x := want[7]
		less, equal := lane.Less(x), lane.Equal(x, ^uint64(0))
		for i, v := range want {
			if lane.Get(i) != v || less>>i&1 == 1 != (v < x) || equal>>i&1 == 1 != (v == x) {
				t.Fatalf("width %d, value %d: got %x, less %x, equal %x", width, i, lane.Get(i), less, equal)
			}
		}
	}
}

func stored(t *testing.T, values []uint64) *Cursor {
	var file bytes.Buffer
	w := page.NewWriter(&file)
	array := Write(w, values)
	if err := w.Close(nil); err != nil {
		t.Fatal(err)
	}
	return new(array.Open(&page.File{Reader: bytes.NewReader(file.Bytes()), Pages: int64(file.Len() / page.Size)}))
}

func testArraysAgreeWithSlices(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	randomSet := func(n int) rowset.Set {
		set, oneIn := rowset.New(n), 1+random.IntN(100)>>random.IntN(8)
		for i := 0; i < n; i += 1 + random.IntN(oneIn) {
			set.AddRange(i, min(n, i+1+random.IntN(20)/19*50))
		}
		return set
	}
	for range 300 {
		values, limit := make([]uint64, 1+random.IntN(3000<<(random.IntN(8)/7*3))), 1+random.IntN(1<<random.IntN(20))
		for i := range values {
			values[i] = random.Uint64N(uint64(limit))
		}
		sorted := random.IntN(2) == 0
		if sorted {
			slices.Sort(values)
		}
		c, live, set := stored(t, values), randomSet(len(values)), randomSet(limit)
		low, high := random.Uint64N(uint64(limit)), random.Uint64N(uint64(limit))
		low, high = min(low, high), max(low, high)
		between, in, counts := rowset.New(len(values)), rowset.New(len(values)), make([]uint32, limit)
		c.Between(low, high, live, between)
		c.In(set, live, in)
		c.Tally(live, counts)
		for i, v := range values {
			if c.Get(i) != v || between.Has(i) != (live.Has(i) && low <= v && v <= high) || in.Has(i) != (live.Has(i) && set.Has(int(v))) {
				t.Fatalf("value %d of %d below %d is read wrongly", i, len(values), limit)
			}
			if live.Has(i) {
				counts[v]--
			}
		}
		if slices.Max(counts) != 0 {
			t.Fatalf("the tally of %d values below %d is wrong", len(values), limit)
		}
		if want, _ := slices.BinarySearch(values, low); sorted && c.Search(low) != want {
			t.Fatalf("%d is found at %d, want %d", low, c.Search(low), want)
		}
	}
}
