package segment

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"testing"

	"github.com/shardlight/shardlight/internal/gen"
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/filter"
)

// lookup is the contender with one read for a whole segment: a sorted list of
// keys' top 33 bits, each with a block's number. An entry keeps its low 3 bytes,
// and starts says where each value of the top 16 bits begins.
type lookup struct {
	file   *os.File
	starts []uint32
}

const lookupBlockBits = 7

func lookupEntry(key uint64, block int) uint64 { return key>>31<<lookupBlockBits | uint64(block) }

func newLookup(b *testing.B, entries []uint64) (l lookup, bytes int) {
	slices.Sort(entries)
	entries = slices.Compact(entries)
	out := make([]byte, 0, 3*len(entries)+1)
	for _, e := range entries {
		out = binary.LittleEndian.AppendUint32(out, uint32(e))[:len(out)+3]
	}
	for top := range uint64(1<<16 + 1) {
		l.starts = append(l.starts, uint32(sort.Search(len(entries), func(i int) bool { return entries[i]>>24 >= top })))
	}
	path := filepath.Join(b.TempDir(), "lookup")
	must(b, os.WriteFile(path, out, 0o600))
	var err error
	l.file, err = os.Open(path)
	must(b, err)
	b.Cleanup(func() { l.file.Close() })
	return l, len(out) + 4*len(l.starts)
}

// blocks returns those of s that have the key.
func (l lookup) blocks(b *testing.B, s *Segment, key uint64) *blockList {
	want := lookupEntry(key, 0)
	start, end := l.starts[want>>24], l.starts[want>>24+1]
	page := make([]byte, 3*(end-start), 3*(end-start)+1)
	_, err := l.file.ReadAt(page, 3*int64(start))
	must(b, err)
	list := &blockList{}
	for ; len(page) > 0; page = page[3:] {
		if e := binary.LittleEndian.Uint32(page[:4]) & (1<<24 - 1); e>>lookupBlockBits == uint32(want&(1<<24-1))>>lookupBlockBits {
			list.blocks = append(list.blocks, s.blocks[e&(1<<lookupBlockBits-1)])
		}
	}
	return list
}

// BenchmarkLookup compares it with the blocks' filters, on 200 rare orders.
func BenchmarkLookup(b *testing.B) {
	shard := newBenchShard(b)
	s := shard.open(b, nil).(*Segment)
	var entries []uint64
	var orders []string
	filterBytes := 0
	for i := range s.blocks {
		v, err := s.blocks[i].read()
		must(b, err)
		must(b, v.LoadAll())
		for _, key := range filter.Keys(v.Block, block.NoPause) {
			entries = append(entries, lookupEntry(key, i))
		}
		filterBytes += s.blocks[i].filterSize
		records, err := v.Records(1)
		must(b, err)
		for j, n := 0, 0; j < len(records) && n < 4; j++ {
			if order, ok := gen.OrderIn(records[j].Message); ok && records[j].Fields[0].Value == "info" {
				orders, n = append(orders, order), n+1
			}
		}
	}
	lines, occurrences := float64(s.info.Lines), len(entries)
	sorting := cpuTime()
	l, bytes := newLookup(b, entries)
	fmt.Printf("lookup: %.2f keys a line; filters %.2f B a line; lookup %.2f B a line, sorted in %.0f ns a line, %d KiB in memory\n",
		float64(occurrences)/lines, float64(filterBytes)/lines, float64(bytes)/lines, float64(cpuTime()-sorting)/lines, len(l.starts)>>8)
	for _, cache := range []*Cache{nil, NewCache(1 << 30)} {
		s := shard.open(b, cache).(*Segment)
		must(b, countAll(s, NewPlan(query.MustParse("*8-4*")), 0, shard.end.UnixNano(), &Counts{Step: 30e9}))
		var totals [2]uint64
		for way, name := range []string{"filters", "lookup"} {
			start := cpuTime()
			for _, order := range orders {
				q := query.MustParse(query.Quote(order))
				plan, list, counts := NewPlan(q), &s.blockList, Counts{}
				if plan.key.Lo += uint64(way); way == 1 {
					if key, ok := filter.BestKey(q.Root); ok {
						list, plan.filter = l.blocks(b, s, key), nil
					}
				}
				for count, done := list.Count(plan, 0, shard.end.UnixNano(), &counts), false; !done; {
					var err error
					done, err = count.Next()
					must(b, err)
				}
				totals[way] += counts.Buckets[Bucket{}]
			}
			fmt.Printf("lookup: cached %v, %s: %.3f CPU-ms an order\n", cache != nil, name, float64(cpuTime()-start)/1e6/float64(len(orders)))
		}
		if totals[0] != totals[1] {
			b.Fatal(totals)
		}
	}
	for _, text := range []string{
		"*NullPointer*", "*exhaust*", "*mailbox*", "*nsufficien*", "*geofenc*", "*SQLTransient*",
		`/after \d{4} ms/`, `/took 5\d\d ms/`, `/vehicle TB2\d+7 /`, `/(refund|declaration) for order \d+-41\d\d/`, `/peer 10\.3\.\d+\.\d+:5432/`,
	} {
		plan, blocks := NewPlan(query.MustParse(text)), 0
		for i := range s.blocks {
			v, err := s.blocks[i].read()
			must(b, err)
			_, found, err := plan.match(v, nil)
			if must(b, err); found {
				blocks++
			}
		}
		fmt.Printf("lookup: %s is in %d of %d blocks\n", text, blocks, len(s.blocks))
	}
}
