package packed

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// BenchmarkPasses times one pass over every value of a cached array of 12 bits.
func BenchmarkPasses(b *testing.B) {
	const limit = 4000
	values, set := make([]uint32, 1<<19), rowset.New(limit)
	for i := range values {
		values[i] = rand.Uint32N(limit)
	}
	for i := 0; i < limit; i += 7 {
		set.Add(i)
	}
	var stored bytes.Buffer
	w := page.NewWriter(&stored)
	array := Write(w, values)
	if err := w.Close(nil); err != nil {
		b.Fatal(err)
	}
	cache, live, out := page.NewCache(64<<20), new(rowset.Arena).Full(len(values)), rowset.New(len(values))
	run := func(name string, pass func(c *Cursor)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				file := page.File{Reader: bytes.NewReader(stored.Bytes()), Pages: int64(stored.Len() / page.Size)}
				file.UseCache(cache, 1)
				c := array.Open(&file)
				pass(&c)
				c.Close()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(live)), "ns/lane")
		})
	}
	run("between", func(c *Cursor) { c.Between(100, 900, live, out) })
	run("in", func(c *Cursor) { c.In(set, live, out) })
	run("tally", func(c *Cursor) { c.Tally(live, make([]uint32, limit)) })
}

// BenchmarkPieces looks for six digits in 64 lanes: of ten-digit numbers, and of IDs with 32 digits.
func BenchmarkPieces(b *testing.B) {
	random, masks := rand.New(rand.NewPCG(1, 2)), rowset.New(64*LaneValues)
	lanesOf := func(width int) Lanes {
		data := make([]byte, len(masks)*8*width)
		for i := range data {
			data[i] = byte(random.Uint32())
		}
		return Lanes{data, width, 8 * width}
	}
	b.Run("numbers", func(b *testing.B) {
		numbers, f := lanesOf(32), Fractions{}
		for m := uint64(1e6); m <= 1e10; m *= 10 {
			f.Reciprocals = append(f.Reciprocals, ReciprocalOf(m))
		}
		for b.Loop() {
			masks.AddRange(0, 64*LaneValues)
			numbers.KeepFractions(&f, 0, masks)
		}
	})
	b.Run("ids", func(b *testing.B) {
		ids, digits := IDs{lanesOf(28 * DigitBits), lanesOf(4 * DigitBits)}, make([]Digit, 6)
		for b.Loop() {
			masks.AddRange(0, 64*LaneValues)
			ids.KeepWith(digits, 0, 27, masks)
		}
	})
}
