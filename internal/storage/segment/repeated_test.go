package segment

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// Queries with few and many matches are asked again and again, while each end of their range creeps either way, and sometimes jumps.
func TestACreepingRangeChangesNoAnswer(t *testing.T) {
	w, m := newWorld(2), new(model)
	for len(m.lines) < 20000 {
		records := make([]line.Record, 1000)
		for i := range records {
			records[i] = fleetRecord(w, len(m.lines)+i)
			records[i].Time *= 3
		}
		m.add(newBatch(uint64(len(m.batches)), records), records)
	}
	m.sort()
	sealed := segmentOf(t, memtableOf(t, 1, m.batches).Snapshot())
	UseCache(sealed, NewCache(64<<20))
	for seed, source := range []string{"host:=web-2 OR host:=orders-0 OR host:=orders-4 OR host:=web-6", "host:=orders-8", "level:error retry", "level:error", "retry", "service:web slow"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			w, parsed := newWorld(uint64(seed)), syntax.MustParse(source)
			matches := slices.DeleteFunc(slices.Clone(m.lines), func(l modelLine) bool { return !parsed.Filter.Match(&l.Record) })
			apart := int64(300*time.Second) / int64(len(matches))
			plan, from, to := NewPlan(parsed.Plan), int64(20*time.Second), int64(280*time.Second)
			for i := range 1000 {
				if i > 400 && i%20 == 0 {
					from = w.Int64N(300e9)
					to = from + w.Int64N(300e9)>>w.IntN(8)
				}
				from += w.Int64N(apart) * (w.Int64N(3) - 1)
				to = max(from+1, to+w.Int64N(apart)*(w.Int64N(3)-1))
				checkHistogram(t, source, sealed, plan, matches, from, to)
				if i%8 == 0 {
					checkPage(t, source, sealed, plan, matches, from, to)
				}
				if keys := (Range{After: line.FirstKey(from), Before: line.FirstKey(to)}); i%50 == 0 {
					checkCount(t, source, sealed, plan, matches, keys, w)
					checkScan(t, source, sealed, plan, matches, keys, w)
				}
			}
		})
	}
}
