package archive

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/cold"
	"github.com/shardlight/shardlight/internal/storage/idindex"
	"github.com/shardlight/shardlight/internal/storage/objstore/objtest"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/testing/short"
)

func orderOf(day int) string { return fmt.Sprintf("88-%04d", day) }

// findOrder returns how many lines a replica finds, with an empty cache.
func (w *world) findOrder(r *testReplica, text string) (lines int, requests int64, took time.Duration) {
	r.start()
	for version := uint64(0); version != w.catalog().Version; pass(time.Minute) { // A search that meets a rewrite is told to try again.
		version = w.catalog().Version
	}
	snap, err := r.store.Snapshot()
	w.must(err)
	defer snap.Release()
	began := time.Now()
	scan := snap.Scan(segment.NewPlan(syntax.MustParse(text).Plan), segment.Range{After: line.MinKey, Before: line.MaxKey}, true)
	defer scan.Close()
	for step := segment.Advanced; step != segment.Done; w.must(err) {
		if step, err = scan.Next(); step == segment.Found {
			lines++
		}
	}
	return lines, r.cache.Requests.Load(), time.Since(began)
}

// indexesWith counts those that have an ID, and fails the test if the store has any that the catalog lacks.
func (w *world) indexesWith(id string) (count int) {
	log, key := w.catalog(), segment.NewPlan(syntax.MustParse(id).Plan).NeededIDs()[0][0]
	for _, x := range log.Indexes {
		page, err := log.ReadPages(w.t.Context(), x, x.Layout().PageOf(key), 1)
		w.must(err)
		found, err := x.Layout().Find(key, page)
		w.must(err)
		count += len(found)
	}
	if objects, err := w.objects.List(w.t.Context(), "shards/0/indexes", ""); len(objects) != len(log.Indexes) {
		w.t.Errorf("the store has %d objects for %d indexes (%v)", len(objects), len(log.Indexes), err)
	}
	return count
}

func finish(c segment.Counter) (err error) {
	defer c.Close()
	for done := false; !done && err == nil; {
		done, err = c.Next()
	}
	return err
}

// checkWideReads is for a replica with many small cold segments, all with the same fields.
func (w *world) checkWideReads(r *testReplica, snap *store.Snapshot) {
	count := func(text string) error {
		return finish(snap.Count(segment.NewPlan(syntax.MustParse(text).Plan), 0, line.MaxKey.Time, new(segment.Counts)))
	}
	const budget = 50 << 10
	snap.LimitDownloads(budget, budget)
	before := r.cache.Requests.Load()
	if failure, _ := errors.AsType[*cold.Error](count("order")); failure == nil || !errors.Is(failure.Err, store.ErrOverBudget) || snap.Unread() <= budget {
		w.t.Errorf("a wide count gives %v", failure)
	}
	names := nameset.New(10, "")
	w.must(finish(snap.Fields(0, line.MaxKey.Time, nil, names)))
	if list, _ := names.List(); !slices.Equal(list, []string{"k"}) || r.cache.Requests.Load() > before+1 {
		w.t.Errorf("the names %q took %d requests", list, r.cache.Requests.Load()-before)
	}
	w.must(count(orderOf(9)))

	snap.LimitDownloads(2*budget, budget)
	// A trial ends with the segment that uses up its bytes, and each of these takes one request.
	smallest := slices.MinFunc(w.catalog().Segments, func(a, b *catalog.Segment) int { return int(a.Bytes - b.Bytes) })
	maxRequests := budget/smallest.Bytes + 1
	before, lines := r.cache.Requests.Load(), 0
	scan := snap.Scan(segment.NewPlan(syntax.MustParse("order").Plan), segment.Range{After: line.MinKey, Before: line.MaxKey}, true)
	defer scan.Close()
	step, err := scan.Next()
	for ; step != segment.Done && err == nil; step, err = scan.Next() {
		if step == segment.Found {
			lines++
		}
	}
	if failure, _ := errors.AsType[*cold.Error](err); failure == nil || !errors.Is(failure.Err, store.ErrOverBudget) || lines < 3 || r.cache.Requests.Load() > before+maxRequests {
		w.t.Errorf("a wide scan gives %d lines for %d requests, and %v", lines, r.cache.Requests.Load()-before, err)
	}
}

func TestARareIDIsFoundInFewRequests(t *testing.T) {
	short.Skip(t)
	inWorld(t, func(w *world) {
		const segments = 191 // which leaves 16 indexes
		r := w.replicas[0]
		upload := func(from, to int) {
			for day := from; day < to; day++ {
				w.save(w.newBatch("order "+orderOf(day), 0), w.replicas...)
				w.must(r.flush(w.t.Context(), r.store.End()))
			}
			for range 4 {
				pass(testHot)
				w.settle(r)
			}
		}
		expect := func(text string, want int, maxRequests int64) {
			w.t.Helper()
			r.trouble.Store(new(func(string, string) objtest.Outcome {
				sleep.For(w.t.Context(), 30*time.Millisecond)
				return objtest.Works
			}))
			if lines, requests, took := w.findOrder(r, text); lines != want || requests == 0 || requests > maxRequests || took > time.Duration(maxRequests)*40*time.Millisecond {
				w.t.Errorf("%s: %d lines took %d requests and %v", text, lines, requests, took)
			}
			r.trouble.Store(nil)
		}
		upload(0, segments)
		expect(orderOf(7), 1, 17)
		expect("order "+orderOf(190), 1, 17)
		expect(orderOf(999), 0, 16)
		expect(orderOf(7)+" OR "+orderOf(100), 2, 34)
		expect(orderOf(7)+" OR ordinary", segments+1, segments)
		expect("order NOT "+orderOf(7), segments-1, segments)

		snap, err := r.store.Snapshot()
		w.must(err)
		w.checkWideReads(r, snap)
		snap.Release()

		before, deleted := w.indexesWith(orderOf(7)), w.newDelete(orderOf(7))
		for _, r := range w.replicas {
			r.store.Delete(deleted)
		}
		for len(r.current().Erased) == 0 {
			pass(time.Second)
		}
		if after := w.indexesWith(orderOf(7)); before != 1 || after != 0 {
			w.t.Errorf("the ID was in %d indexes, and is in %d once it is erased", before, after)
		}
		expect(orderOf(8), 1, 17)

		indexes := w.catalog().Indexes
		lost := indexes[len(indexes)-1]
		for _, x := range indexes {
			if x == lost || len(x.Segments) < 64 {
				w.must(w.objects.Remove(w.t.Context(), "shards/0/indexes/"+x.Name+".0"))
			}
		}
		expect(orderOf(8), 1, segments+17)
		expect(orderOf(190), 1, segments+17)
		pass(25 * time.Hour)
		expect(orderOf(8), 1, 17)
	}, withHot("default")...)
}

func TestAnIndexOfSeveralObjectsIsMerged(t *testing.T) {
	t.Parallel()
	w, ctx := &world{t: t}, t.Context()
	objects := objtest.Store{Objects: new(objtest.Objects)}
	a := &archiver{objects: objects, log: catalog.NewLog(objects, 0, 1)}
	m := &indexMerge{result: catalog.Index{Name: a.log.NewName(), Segments: []string{"0", "1"}}}
	keys := [][]uint64{make([]uint64, 5_000_000), make([]uint64, 1000)}
	for number, own := range keys {
		random := rand.NewPCG(uint64(number), 0)
		for i := range own {
			own[i] = random.Uint64()
		}
		index, err := indexKeys(own, ctx.Err)
		w.must(err)
		x, err := a.uploadIndex(ctx, built{Segment: &catalog.Segment{Name: a.log.NewName()}, index: index})
		w.must(err)
		m.inputs = append(m.inputs, &indexReader{files: a.log.Files, index: x, numbers: map[int]int{0: number}})
	}
	m.layout, a.merge = idindex.NewLayout(2, 5_001_000), m
	for m.part < m.layout.Parts() {
		w.must(a.continueMerge(ctx))
	}
	if m.inputs[0].index.Layout().Parts() < 2 || m.result.Layout() != m.layout || m.result.Bytes > 4*m.result.Entries {
		t.Fatalf("the index is %+v", m.result)
	}
	for number, own := range keys {
		for _, key := range own[:500] {
			page, err := a.log.ReadPages(ctx, &m.result, m.layout.PageOf(key), 1)
			w.must(err)
			if found, err := m.layout.Find(key, page); !slices.Contains(found, number) {
				t.Fatalf("a key of segment %d is in %v, %v", number, found, err)
			}
		}
	}
}
