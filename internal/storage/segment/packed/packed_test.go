package packed

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// everyWay runs a test with each kind of vector code that the processor has, and with none.
func everyWay(t *testing.T, test func(*testing.T)) {
	hadVectors, hadAVX512 := hasVectors, hasAVX512
	defer func() { hasVectors, hasAVX512 = hadVectors, hadAVX512 }()
	t.Run("default", test)
	hasAVX512 = false
	t.Run("without AVX-512", test)
	hasVectors = false
	t.Run("plain", test)
}

func TestLanesOfEveryWidth(t *testing.T) { everyWay(t, testLanesOfEveryWidth) }

func TestArraysAgreeWithSlices(t *testing.T) { everyWay(t, testArraysAgreeWithSlices) }

func TestSpacedLanesAreNarrowed(t *testing.T) { everyWay(t, testSpacedLanesAreNarrowed) }

func TestPiecesAreFound(t *testing.T) { everyWay(t, testPiecesAreFound) }

func TestFractionsFindRemainders(t *testing.T) { everyWay(t, testFractionsFindRemainders) }

// spacedLanes returns random values, and their lanes with other bytes between.
func spacedLanes(random *rand.Rand, count, width int) ([]uint64, Lanes) {
	values, lanes := make([]uint64, count*LaneValues), Lanes{Width: width, Stride: 8 * (width + random.IntN(3))}
	for i := range values {
		values[i] = random.Uint64() & random.Uint64() & rowset.Below(width)
	}
	for i := range count {
		lanes.Data = append(lanes.Data, bytes.Repeat([]byte{0xff}, i*lanes.Stride-len(lanes.Data))...)
		lanes.Data = AppendLane(lanes.Data, values[i*LaneValues:][:LaneValues], 0, width)
	}
	return values, lanes
}

func randomMasks(random *rand.Rand) rowset.Set {
	masks := make(rowset.Set, 1+random.IntN(4))
	for i := range masks {
		masks[i] = []uint64{0, random.Uint64(), ^uint64(0)}[random.IntN(3)]
	}
	return masks
}

func testPiecesAreFound(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 3000 {
		live, headDigits, tailDigits := randomMasks(random), 1+random.IntN(16), random.IntN(6)
		heads, head := spacedLanes(random, len(live), DigitBits*headDigits)
		tails, tail := spacedLanes(random, len(live), DigitBits*tailDigits)
		spell := func(i int) (id []byte) {
			for k := range headDigits {
				id = append(id, byte(heads[i]>>(DigitBits*k)&15))
			}
			for k := range tailDigits {
				id = append(id, byte(tails[i]>>(DigitBits*k)&15))
			}
			return id
		}
		size := 1 + random.IntN(headDigits+tailDigits)
		places := headDigits + tailDigits - size + 1
		at := random.IntN(places)
		piece, from, to := spell(random.IntN(len(heads)))[at:at+size], random.IntN(at+1), at+1+random.IntN(places-at)
		var digits []Digit
		for _, value := range piece {
			digits = append(digits, DigitOf(uint64(value)))
		}
		kept := slices.Clone(live)
		(&IDs{head, tail}).KeepWith(digits, from, to, kept)
		var machine Machine
		next, accepts := make([][16]int, 1+random.IntN(MaxMachineStates)), random.Uint64()
		for state := range next {
			for digit := range next[state] {
				next[state][digit] = random.IntN(len(next))
				machine.SetNext(state, digit, next[state][digit])
			}
			if accepts>>state&1 != 0 {
				machine.Accept(state)
			}
		}
		accepted := slices.Clone(live)
		(&IDs{head, tail}).KeepAccepted(&machine, accepted)
		for i := range heads {
			state := 0
			for _, digit := range spell(i) {
				state = next[state][digit]
			}
			if accepted.Has(i) != (live.Has(i) && accepts>>state&1 != 0) {
				t.Fatalf("%x is misjudged by a machine of %d states", spell(i), len(next))
			}
			if kept.Has(i) != (live.Has(i) && bytes.Contains(spell(i)[from:to-1+size], piece)) {
				t.Fatalf("%x is misjudged about the piece %x at the places from %d to %d", spell(i), piece, from, to)
			}
		}
	}
}

func testFractionsFindRemainders(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	for range 5000 {
		live, base := randomMasks(random), random.Uint64()>>random.IntN(65)
		values, lanes := spacedLanes(random, len(live), random.IntN(65))
		f, moduli := Fractions{Low: random.Uint64(), Span: random.Uint64() >> random.IntN(6)}, make([]uint64, 1+random.IntN(4))
		for i := range moduli {
			moduli[i] = max(2, random.Uint64()>>random.IntN(64))
			f.Reciprocals = append(f.Reciprocals, ReciprocalOf(moduli[i]))
		}
		if random.IntN(2) == 0 { // A narrow span has some value at one of its ends.
			f.Span >>= 10 + random.IntN(55)
			f.Low = f.Reciprocals[random.IntN(len(moduli))].Fraction(base+values[random.IntN(len(values))]) - f.Span*random.Uint64N(2)
		}
		kept := slices.Clone(live)
		lanes.KeepFractions(&f, base, kept)
		for i, value := range values {
			x, passes := base+value, false
			for k, m := range moduli {
				exact, _ := bits.Div64(x%m, 0, m)
				got := f.Reciprocals[k].Fraction(x)
				if exact-got > FractionError*3/4 {
					t.Fatalf("the fraction of %d by %d is %d, want about %d", x, m, got, exact)
				}
				passes = passes || got-f.Low <= f.Span
			}
			if kept.Has(i) != (live.Has(i) && passes) {
				t.Fatalf("%d is misjudged about %+v", x, f)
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
		for range random.IntN(4) {
			set.And(randomSet(limit))
		}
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
