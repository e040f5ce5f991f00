package segment

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/gen"
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
)

// watchedFile counts its reads.
type watchedFile struct {
	io.ReaderAt
	reads, bytes int
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.reads, f.bytes = f.reads+1, f.bytes+len(p)
	return f.ReaderAt.ReadAt(p, offset)
}

// watchedSegment seals one second of logs, with or without telling the cache.
func watchedSegment(t *testing.T, cache *Cache, second int, warm bool) (*Segment, *watchedFile) {
	var m model
	start := benchStart.Add(time.Duration(second) * time.Second)
	for b := range gen.New(gen.Config{Seed: 1, Rate: 4000}).Batches(start, start.Add(time.Second)) {
		m.add(b.Records, false)
	}
	data := fileOf(t, map[bool]*Cache{true: cache}[warm], memtableOf(t, line.Pos(1), m.batches))
	file := &watchedFile{ReaderAt: bytes.NewReader(data)}
	s, err := Open(file, int64(len(data)), cache)
	must(t, err)
	file.reads = 0
	return s, file
}

// A node's cache may be too small for all three of its replicas.
func TestCachePrefersSearchedBlocksToSealedOnes(t *testing.T) {
	cache := NewCache(8 << 20)
	var searched []*Segment
	var files []*watchedFile
	for second := range 40 {
		if s, file := watchedSegment(t, cache, second, true); second < 12 {
			searched, files = append(searched, s), append(files, file)
		}
	}
	if cache.bytes < cache.limit*3/4 {
		t.Fatalf("the cache has only %d bytes", cache.bytes)
	}
	reads := 0
	for round := range 60 {
		for i, s := range searched {
			files[i].reads = 0
			must(t, countAll(s, NewPlan(query.MustParse(fmt.Sprintf("*k%d*", round))), 0, math.MaxInt64, &Counts{}))
			if round >= 50 {
				reads += files[i].reads
			}
		}
	}
	if reads > 0 {
		t.Errorf("blocks in constant use still took %d reads", reads)
	}
}

// The simulation replays exactly only if a tiny cache always evicts the same block.
func TestEqualAgesAreEvictedByLastUse(t *testing.T) {
	for range 100 {
		cache := NewCache(1)
		often, fresh := &cached{used: 19, uses: 18}, &cached{used: 20}
		cache.clock, cache.blocks = 20, shelf{{Lo: 1}: often, {Lo: 2}: fresh}
		if cache.age(often) != cache.age(fresh) {
			t.Fatal("the ages differ")
		}
		if _, entry := cache.stalest(cache.blocks); entry != often {
			t.Fatal("the block that was used last would be evicted")
		}
	}
}

func TestCacheKeepsWhatMattersThroughAnExport(t *testing.T) {
	const limit = 4 << 20
	cache := NewCache(limit)
	count := func(s *Segment, text string) {
		counts := Counts{Step: int64(30 * time.Second)}
		must(t, countAll(s, NewPlan(query.MustParse(text)), 0, math.MaxInt64, &counts))
		if len(counts.Buckets) == 0 {
			t.Fatalf("nothing matches %s", text)
		}
	}
	newest, newestFile := watchedSegment(t, cache, 100, true)
	counted, countedFile := watchedSegment(t, cache, 0, false)
	count(counted, "level:error")
	for second := 1; second < 60; second++ {
		s, _ := watchedSegment(t, cache, second, false)
		_, err := scanAll(t, s, NewPlan(query.MustParse("*")), allKeys, false)
		must(t, err)
		resident := 0
		for _, entry := range cache.blocks {
			resident += entry.Resident()
		}
		if resident > limit {
			t.Fatalf("the cache holds %d bytes", resident)
		}
	}
	if cache.get(counted.blocks[0].hash) != nil {
		t.Fatal("the export was too small to push anything out")
	}
	if count(newest, `/took \d+ ms/`); newestFile.reads > 0 {
		t.Errorf("the block that was sealed last took %d reads", newestFile.reads)
	}
	countedFile.reads = 0
	if count(counted, "level:error"); countedFile.reads > 1 {
		t.Errorf("a repeated count took %d reads, beyond its filter's one", countedFile.reads-1)
	}
}

func TestWarmReadiesTheNewestBlocksThatFit(t *testing.T) {
	cache := NewCache(1 << 30)
	var segments []*Segment
	var files []*watchedFile
	for second := range 4 {
		s, file := watchedSegment(t, cache, second, false)
		segments, files = append(segments, s), append(files, file)
	}
	must(t, Warm(segments, math.MaxInt64, 1<<30, func() bool { return true }))
	must(t, Warm(segments, 0, int64(segments[2].blocks[0].Bytes+segments[3].blocks[0].Bytes)*3/4, func() bool { return true }))
	for i, s := range segments {
		files[i].reads = 0
		must(t, countAll(s, NewPlan(query.MustParse(`/took \d+ ms/`)), 0, math.MaxInt64, &Counts{Step: 1e9}))
		if warm := files[i].reads == 0; warm != (i >= 2) {
			t.Errorf("segment %d took %d reads", i, files[i].reads)
		}
	}
}
