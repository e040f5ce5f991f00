package segment

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/filter"
)

// diluted is a segment of 12 blocks that overlap in time. Each is mostly one
// host's flood, with a few batches of a quiet host. Some of those are diverted,
// and some too small or too mixed to have the host as a common field.
func diluted(t *testing.T, cache *Cache) (*model, *Segment, *watchedFile) {
	m := new(model)
	add := func(lines int, diverted bool, hosts ...string) {
		records := make([]line.Record, lines)
		for i := range records {
			n := len(m.lines) + i
			records[i] = line.Record{Time: int64(n * 7919 % 5000), Message: fmt.Sprintf("order 88-%d took %dms", n%13, n), Fields: []line.Field{
				{Name: "host", Value: hosts[i%len(hosts)]}, {Name: "level", Value: []string{"info", "error"}[n%2]},
			}}
		}
		m.add(records, diverted)
	}
	flood := slices.Repeat([]line.Record{{Time: 2000, Message: "order 88-4 failed", Fields: []line.Field{{Name: "host", Value: "flood"}}}}, 4000)
	var blocks []Source
	for range 12 {
		first := len(m.batches)
		add(40, false, "web-17")
		for range 9 { // which no query here matches
			m.batches = append(m.batches, newBatch(len(m.batches), flood))
		}
		add(3, false, "web-17")
		add(30, true, "web-17")
		add(20, false, "web-17", "web-18")
		add(20, false, "web-170")
		blocks = append(blocks, segmentOf(t, nil, memtableOf(t, line.Pos(first+1), m.batches[first:])))
	}
	data := fileOf(t, nil, blocks...)
	file := &watchedFile{ReaderAt: bytes.NewReader(data)}
	s, err := Open(file, int64(len(data)), cache)
	if must(t, err); len(s.blocks) <= maxHeld {
		t.Fatalf("there are only %d blocks", len(s.blocks))
	}
	return m, s, file
}

func TestAQuietHostsLinesAreSearchedWithoutAFloodsBlocks(t *testing.T) {
	cache := NewCache(1 << 20) // a block or two
	m, s, file := diluted(t, cache)
	check := func(text string) {
		q := query.MustParse(text)
		m.checkScan(t, s, q, allKeys, false)
		m.checkScan(t, s, q, Range{line.FirstKey(1000), line.FirstKey(3000)}, true)
		m.checkCount(t, s, q, 500, math.MaxInt64, 1000, "level")
	}
	for range 3 {
		check("host:=web-17")
	}
	file.reads, file.bytes = 0, 0
	for _, text := range []string{"host:=web-17", "88-4 host:=web-17", "level:error host:=web-17 NOT 88-4"} {
		check(text)
	}
	if file.bytes != file.reads*filter.BucketSize {
		t.Errorf("the searches read more than filters: %d bytes in %d reads", file.bytes, file.reads)
	}
	// None of these may be answered from those excerpts.
	for _, text := range []string{"host:=web-170", "host:=web-18", "host:web", "host:=web-17 OR host:=web-170", "88-4 NOT host:=web-17 NOT host:=flood"} {
		check(text)
	}
	var total, excerpts int64
	for _, entry := range cache.blocks {
		total += entry.bytes
	}
	for _, entry := range cache.excerpts {
		total, excerpts = total+entry.bytes, excerpts+entry.bytes
	}
	if total != cache.bytes || excerpts != cache.excerptBytes || total > cache.limit {
		t.Errorf("the cache holds %d and %d bytes, and counts %d and %d", total, excerpts, cache.bytes, cache.excerptBytes)
	}
}
