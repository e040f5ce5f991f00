package packed

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// In takes one pass over an array in the file, and one for each of a few values once it is cached.
func TestFewValuesAreFoundCachedOrNot(t *testing.T) { everyWay(t, testFewValuesAreFoundCachedOrNot) }

func testFewValuesAreFoundCachedOrNot(t *testing.T) {
	random, cached := rand.New(rand.NewPCG(5, 6)), map[bool]int{}
	for range 40 {
		values, limit := make([]uint32, 20000+random.IntN(20000)), 6000+random.IntN(30000)
		for i := range values {
			values[i] = random.Uint32N(uint32(limit))
		}
		var stored bytes.Buffer
		w := page.NewWriter(&stored)
		array, cache := Write(w, values), page.NewCache(16<<20)
		if err := w.Close(nil); err != nil {
			t.Fatal(err)
		}
		for range 8 {
			set, found := rowset.New(limit), rowset.New(len(values))
			for range 2 + random.IntN(4) {
				set.Add(int(values[random.IntN(len(values))]))
			}
			file := page.File{Reader: bytes.NewReader(stored.Bytes()), Pages: int64(stored.Len() / page.Size)}
			file.UseCache(cache, 1)
			c := array.Open(&file)
			cached[c.SeemsCached()]++
			c.In(set, new(rowset.Arena).Full(len(values)), found)
			c.Close()
			for i, v := range values {
				if found.Has(i) != set.Has(int(v)) {
					t.Fatalf("value %d of %d below %d is matched wrongly", i, len(values), limit)
				}
			}
		}
	}
	if len(cached) != 2 {
		t.Errorf("the arrays were cached so often: %v", cached)
	}
}
