package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

func loaded(b *testing.B, shape gen.Shape) (*Store, *gen.Generator) {
	g, err := gen.Shard(shape)
	must(b, err)
	shared := NewShared(SharedConfig{Manual: true, CacheBytes: *workloadCache << 20})
	b.Cleanup(shared.Close)
	s, err := shared.Open(b.TempDir(), nil)
	must(b, err)
	b.Cleanup(func() { must(b, s.Close()) })
	load(b, s, g)
	must(b, s.Flush())
	settle(b, s)
	return s, g
}

// someLines visits about so many of a store's lines.
func someLines(b *testing.B, s *Store, count int, visit func(line.Key, *line.Record)) {
	snap, err := s.Snapshot()
	must(b, err)
	defer snap.Release()
	scanner := snap.Scan(segment.NewPlan(syntax.MustParse("*").Plan), everything, true)
	defer scanner.Close()
	for lines := int(s.Stats().Lines); ; {
		step, err := scanner.Next()
		must(b, err)
		if step == segment.Done {
			return
		} else if step == segment.Found && rand.IntN(lines) < count {
			var r line.Record
			must(b, scanner.Record(&r))
			visit(scanner.Key(), &r)
		}
	}
}

func spentOn(work func()) time.Duration {
	runtime.GC()
	start := cpuTime()
	work()
	return cpuTime() - start
}

var wholeScope = deletion.Scope{Before: workloadEnd.UnixNano() + 1, From: math.MinInt64, To: math.MaxInt64}

// BenchmarkEraseValues compares the erasure of 10,000 values of a field with one merge of the same segments.
func BenchmarkEraseValues(b *testing.B) {
	const field = "trace_id"
	s, _ := loaded(b, gen.Mixed)
	var set deletion.Set
	spent := map[string]time.Duration{}
	for b.Loop() {
		var values []string
		someLines(b, s, 40_000, func(_ line.Key, r *line.Record) {
			if value, has := r.Field(field); has {
				values = append(values, value)
			}
		})
		rand.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
		r, err := deletion.New(deletion.Rule{Scope: wholeScope, Filter: deletion.OfValues(field, values[:10_000])}, nil, nil)
		must(b, err)
		spent["merge"] += spentOn(func() {
			for _, f := range slices.Clone(s.view.files) {
				_, err := s.replaceRun([]*file{f}, mergeOf([]*file{f}))
				must(b, err)
			}
		})
		set = append(set, r)
		s.Delete(set)
		spent["match"] += spentOn(func() {
			snap, err := s.Snapshot()
			must(b, err)
			defer snap.Release()
			_, err = countAll(snap)
			must(b, err)
		})
		spent["erase"] += spentOn(func() { settle(b, s) })
	}
	for name, total := range spent {
		b.ReportMetric(float64(total)/float64(s.Stats().Lines)/float64(b.N), name+"-ns/line")
	}
	b.ReportMetric(float64(spent["match"]+spent["erase"])/float64(spent["merge"]), "merges")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkManyDeletes runs the main job with and without 40,000 deletes, in turn. They have taken 400 lines of this store.
func BenchmarkManyDeletes(b *testing.B) {
	s, g := loaded(b, gen.Mixed)
	var keys []line.Key
	someLines(b, s, 400, func(key line.Key, _ *line.Record) { keys = append(keys, key) })
	set := manyDeletes(b, keys)
	s.Delete(set)
	b.Logf("erasing took %v", spentOn(func() { settle(b, s) }))
	hidden, queries, from := s.hidden, g.Queries(rand.Uint64()), workloadEnd.Add(-*workloadRange)
	var spent [2]time.Duration
	for b.Loop() {
		for _, kind := range gen.QueryKinds() {
			q := syntax.MustParse(queries.OfKind(kind, from, workloadEnd).Filter.String())
			for i, with := range append([]int{0}, rand.Perm(2)...) { // The first run only fills the caches.
				s.hidden = []*segment.Hidden{nil, hidden}[with]
				start := cpuTime()
				snap, err := s.Snapshot()
				must(b, err)
				plan := segment.NewPlan(q.Plan)
				finish(b, snap.Count(plan, from.UnixNano(), workloadEnd.UnixNano(), &segment.Counts{Step: int64(*workloadRange / 60), By: "level"}))
				readNewest(b, snap.Scan(plan, segment.Range{After: line.FirstKey(from.UnixNano()), Before: line.FirstKey(workloadEnd.UnixNano())}, true))
				snap.Release()
				if i > 0 {
					spent[with] += cpuTime() - start
				}
			}
		}
	}
	b.ReportMetric(float64(spent[0].Microseconds())/float64(b.N*len(gen.QueryKinds())), "CPU-µs-without")
	b.ReportMetric(100*(float64(spent[1])/float64(spent[0])-1), "%-more")
	b.ReportMetric(0, "ns/op")

	live := newBatch(0, []line.Record{{Time: workloadEnd.UnixNano() + 1e9}})
	live.Arrival = live.MaxTime
	b.Logf("1,000 new batches are checked in %v", spentOn(func() {
		for range 1000 {
			set.MayErase(live)
		}
	}))
	for generated := range g.Batches(from, from.Add(time.Second)) {
		old := newBatch(0, generated.Records)
		for range 2 {
			b.Logf("a batch of %d lines from before every delete is checked in %v", old.Lines, spentOn(func() {
				_, err := segment.Blanked(old, set)
				must(b, err)
			}))
		}
		break
	}
}

// manyDeletes returns 40 volumes of 1,024 deletes, each of which lists 20 batches. The first few list the keys too.
func manyDeletes(b *testing.B, keys []line.Key) (set deletion.Set) {
	volumeOf := func(member func() *deletion.Record) *deletion.Record {
		members := make([]deletion.Member, 32)
		for i := range members {
			members[i] = deletion.Member{At: wholeScope.Before, Record: member()}
		}
		volume, err := deletion.NewVolume(members)
		must(b, err)
		return volume
	}
	single := func() *deletion.Record {
		listed := make([]line.Key, 20)
		for i := range listed {
			listed[i].Time = workloadEnd.UnixNano() - rand.Int64N(int64(400*24*time.Hour))
			copy(listed[i].ID.Batch[:], fmt.Sprint(rand.Uint64()))
		}
		if len(keys) > 0 {
			listed[0], keys = keys[0], keys[1:]
		}
		filter := deletion.Filter{Query: syntax.MustParse(fmt.Sprint("trace_id:=c", rand.Uint64()))}
		r, err := deletion.New(deletion.Rule{Scope: wholeScope, Filter: filter, Note: new(deletion.Note)}, listed, nil)
		must(b, err)
		return r
	}
	for range 40 {
		volume, err := volumeOf(func() *deletion.Record { return volumeOf(single) }).Unlock(nil)
		must(b, err)
		set = append(set, volume)
	}
	for range 32 {
		set = append(set, single())
	}
	return set
}
