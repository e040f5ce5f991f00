package segment

import (
	"fmt"
	"math"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/gen"
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// inGoroutine lets a goroutine other than the test's own fail it.
type inGoroutine struct{ *testing.T }

func (t inGoroutine) Fatalf(format string, args ...any) {
	t.Errorf(format, args...)
	runtime.Goexit()
}

// Searches share memos, lazy filters, the dictionary and a cache that is too small.
func TestSearchesSideBySide(t *testing.T) {
	var m model
	for b := range gen.New(gen.Config{Seed: 9}).Batches(benchStart, benchStart.Add(3*time.Second)) {
		m.add(b.Records, false)
	}
	m.scan(query.MustParse("*"), allKeys) // sorts the model, which is then only read
	cache, half := NewCache(400<<10), len(m.batches)/2
	first, second := memtableOf(t, 1, m.batches[:half]), memtableOf(t, line.Pos(half+1), m.batches[half:])
	sources := []Source{memtableOf(t, 1, m.batches), segmentOf(t, cache, first, second), segmentOf(t, cache, segmentOf(t, cache, first), second)}
	queries := []string{"level:error", gen.FamousOrder, "*exhaust*", `/took \d+ ms/`, "status:>=400", "host:=web-1", `"connection reset"`}
	var wg sync.WaitGroup
	for worker := range 6 {
		wg.Go(func() {
			for i := range 3 * len(queries) {
				q, s := query.MustParse(queries[i%len(queries)]), sources[(i+worker)%len(sources)]
				m.checkScan(inGoroutine{t}, s, q, allKeys, worker%2 == 0)
				m.checkCount(inGoroutine{t}, s, q, 0, math.MaxInt64, 20e9, []string{"", "service"}[worker/3])
			}
		})
	}
	wg.Wait()
}

// One plan meets blocks whose patterns were numbered in different editions.
func TestPlanOutlastsTheDictionary(t *testing.T) {
	const lines = 4000
	plan := NewPlan(query.MustParse("*zebra*"))
	var tables []Source
	var editions []pattern.Numbered
	for batch := range 12 {
		records := make([]line.Record, lines)
		for i := range records {
			// No two are alike, and each batch has its matches at other numbers.
			name := []byte(fmt.Sprint(batch*lines + i))
			for j := range name {
				name[j] += 'g' - '0'
			}
			if records[i].Message = string(name); i%(batch+2) == 0 {
				records[i].Message += " zebra"
			}
		}
		table := memtableOf(t, 1, []*line.Batch{newBatch(0, records)})
		tables, editions = append(tables, table), append(editions, table.(*snapshot).blocks[0].memory.Sketches().Numbered)
	}
	if editions[0].Edition == editions[len(editions)-1].Edition {
		t.Fatal("the dictionary never filled")
	}
	for _, batch := range []int{0, 11, 1, 10, 2, 9, 3, 8, 4, 7, 5, 6} {
		found, err := scanAll(t, tables[batch], plan, allKeys, false)
		must(t, err)
		if want := (lines + batch + 1) / (batch + 2); len(found) != want {
			t.Errorf("batch %d has %d matches, want %d", batch, len(found), want)
		}
	}
}
