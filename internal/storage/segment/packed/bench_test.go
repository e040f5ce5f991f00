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
