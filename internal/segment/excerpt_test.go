package segment

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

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

// dropBlocks leaves a cache only its excerpts and counts.
func dropBlocks(c *Cache) {
	for hash, entry := range c.blocks {
		c.count(entry, -entry.bytes)
		delete(c.blocks, hash)
	}
}

// TestExcerptsAgreeWithFilterAndSort checks random queries with a term on the host.
func TestExcerptsAgreeWithFilterAndSort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := dice{rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), rapid.Uint64().Draw(t, "stream")))}
		values := make([]string, rapid.IntRange(1, 20).Draw(t, "values"))
		long := rapid.IntRange(0, 7).Draw(t, "long") == 7 // which gives the block text pages
		for i := range values {
			if values[i] = d.value(); long && i%2 == 0 {
				values[i] += strings.Repeat(" so", 90) + d.value() + strings.Repeat("41-", 200)
			}
		}
		unit := rapid.SampledFrom([]int64{1, 1e9, math.MaxInt64 / 200}).Draw(t, "unit")
		var m model
		add := func(lines int, hosts ...string) {
			records := d.batch(values, lines, unit)
			for i := range records {
				r := &records[i]
				r.Fields = slices.DeleteFunc(r.Fields, func(f line.Field) bool { return f.Name == "host" })
				if len(hosts) > 0 {
					r.Fields = append(r.Fields, line.Field{Name: "host", Value: pick(d, hosts)})
				}
			}
			m.add(records, d.IntN(4) == 0)
		}
		// The floods are over seven times the other lines, so every excerpt is small enough.
		hosts := []string{"web-17", "WEB-17", "web-17.eu", "web-170", ""}
		add(20, "web-17")
		for range 1 + d.IntN(5) {
			add(450, "flood")
			add(1+d.IntN(40), pick(d, [][]string{nil, hosts, {pick(d, hosts)}, {pick(d, hosts)}})...)
		}
		cache := NewCache(1 << 30)
		s := openOf(t, cache, fileOf(t, nil, memtableOf(t, 1, m.batches)))
		for range 2 {
			dropBlocks(cache)
			m.checkScan(t, s, query.MustParse("host:=web-17"), allKeys, false)
		}
		if len(cache.excerpts) == 0 {
			t.Fatal("no excerpt was made")
		}
		for range 12 {
			scope := pick(d, []string{"host:", "host:="}) + query.Quote(pick(d, hosts))
			q := legalQuery(t, func() string {
				return scope + pick(d, []string{"", " AND " + d.query(values, 2), " OR " + d.query(values, 0)})
			})
			r := pick(d, []Range{allKeys, {d.key(&m, line.MinKey), d.key(&m, line.MaxKey)}})
			dropBlocks(cache)
			m.checkScan(t, s, q, r, d.IntN(2) == 0)
			dropBlocks(cache)
			m.checkCount(t, s, q, r.After.Time, r.Before.Time, pick(d, []int64{0, unit, 50 * unit}), pick(d, append(fieldNames, "", query.MessageField)))
		}
	})
}

// The cache cannot free an excerpt that a scan holds, so the scan must have a limit of its own.
func TestAScanHoldsFewLargeExcerpts(t *testing.T) {
	var m model
	flood := slices.Repeat([]line.Record{{Time: 100, Message: "ok", Fields: []line.Field{{Name: "host", Value: "flood"}}}}, 4000)
	var blocks []Source
	const blockCount, lines, lineBytes = 32, 8, 120_000
	for b := range blockCount {
		first, records := len(m.batches), make([]line.Record, lines)
		for i := range records {
			word := fmt.Sprintf("%c%c%c ", 'g'+b/16, 'g'+b%16, 'g'+i)
			records[i] = line.Record{Time: int64(i), Message: strings.Repeat(word, lineBytes/len(word)), Fields: []line.Field{{Name: "host", Value: "web-17"}}}
		}
		m.add(records, false)
		for range 9 {
			m.batches = append(m.batches, newBatch(len(m.batches), flood))
		}
		blocks = append(blocks, segmentOf(t, nil, memtableOf(t, line.Pos(first+1), m.batches[first:])))
	}
	cache := NewCache(4 << 20)
	s, q := openOf(t, cache, fileOf(t, nil, blocks...)), query.MustParse("host:=web-17")
	most := 0
	for range 3 { // an excerpt is made at a block's second reading
		dropBlocks(cache)
		scan := s.Scan(NewPlan(q), allKeys, false)
		for step := Advanced; step == Advanced; {
			var err error
			step, err = scan.Next()
			must(t, err)
		}
		held, inner := 0, scan.(*scanHandle).scanner
		for _, c := range inner.open {
			if c.view.Block != nil && c.view.Lines == lines {
				held += c.view.Resident()
			}
		}
		most = max(most, held)
		if scan.Close(); inner.excerptBytes != 0 {
			t.Errorf("a closed scan still counts %d bytes of excerpts", inner.excerptBytes)
		}
	}
	if most < maxExcerptBytes/2 || most > maxExcerptBytes+2*lines*lineBytes {
		t.Errorf("a scan held %d bytes of excerpts, and its limit is %d", most, maxExcerptBytes)
	}
	m.checkScan(t, s, q, allKeys, false)
	m.checkScan(t, s, q, allKeys, true)
}
