package segment

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
)

// eagerScheduler takes up every offer at once.
type eagerScheduler struct {
	helpers           sync.WaitGroup
	offers, diskWaits atomic.Int32
}

func (s *eagerScheduler) Pause() error { return nil }

func (s *eagerScheduler) WaitForDisk(read func()) error {
	s.diskWaits.Add(1)
	read()
	return nil
}

func (s *eagerScheduler) Offer(help func(Worker), _ bool) {
	s.offers.Add(1)
	s.helpers.Go(func() { help(s) })
}

func (s *eagerScheduler) Await(done <-chan struct{}) error {
	<-done
	return nil
}

// coldFile has every third read miss the cache.
type coldFile struct {
	*bytes.Reader
	reads atomic.Int32
}

func (f *coldFile) TryReadAt(p []byte, offset int64) bool {
	if f.reads.Add(1)%3 == 0 {
		return false
	}
	n, _ := f.ReadAt(p, offset)
	return n == len(p)
}

// unionSource lets the checks on a Source's searches run on a Union.
type unionSource struct {
	Source
	union Union
}

func (u unionSource) Scan(p *Plan, r Range, descending bool) Scanner {
	return u.union.Scan(p, r, descending)
}

func (u unionSource) Count(p *Plan, from, to int64, c *Counts) Counter {
	return u.union.Count(p, from, to, c)
}

// longUnion has a segment for each batch. files has their bytes, which a test may damage.
func longUnion(t *testing.T, batches []*line.Batch) (u Union, scheduler *eagerScheduler, files [][]byte) {
	scheduler = new(eagerScheduler)
	t.Cleanup(scheduler.helpers.Wait)
	u.Scheduler = scheduler
	for i := range batches {
		file := fileOf(t, memtableOf(t, line.Pos(i+1), batches[i:i+1]).Snapshot())
		s, err := Open(&coldFile{Reader: bytes.NewReader(file)}, int64(len(file)))
		if err != nil {
			t.Fatal(err)
		}
		u.Sources, files = append(u.Sources, s), append(files, file)
	}
	return u, scheduler, files
}

func TestHelpersChangeNoAnswer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, m := newWorld(seed), new(model)
		for number := range uint64(2 * longSources) {
			records := w.batch()
			b := newBatch(number, records)
			b.Diverted = number%9 == 0 && seed < 3 // Those end a count by number.
			m.add(b, records)
		}
		m.sort()
		u, scheduler, _ := longUnion(t, m.batches)
		for range 20 {
			q := w.Query(w.drawn, w.IntN(3))
			parsed, err := syntax.Parse(q.Source)
			if err != nil {
				continue // It is past a limit.
			}
			matches := slices.DeleteFunc(slices.Clone(m.lines), func(l modelLine) bool { return !q.Match(&l.Record) })
			plan := NewPlan(parsed.Plan)
			checkScan(t, q.Source, unionSource{union: u}, plan, matches, w.keys(m), w)
			checkCount(t, q.Source, unionSource{union: u}, plan, matches, w.keys(m), w)
		}
		if !slices.Equal(namesOf(t, u), namesOf(t, Union{Sources: u.Sources})) {
			t.Errorf("seed %d: helpers changed the names of the fields", seed)
		}
		if scheduler.offers.Load() == 0 || scheduler.diskWaits.Load() == 0 {
			t.Errorf("seed %d: %d offers and %d waits for the disk", seed, scheduler.offers.Load(), scheduler.diskWaits.Load())
		}
	}
}

func namesOf(t *testing.T, u Union) []string {
	names := nameset.New(1000, "")
	if err := finish(u.Fields(line.MinKey.Time, line.MaxKey.Time, Visible{}, nil, names)); err != nil {
		t.Fatal(err)
	}
	listed, _ := names.List()
	return listed
}

// numberedBatches has one line in each batch, but for the batch at large, which has too many for a helper to count by message.
func numberedBatches(large int) (batches []*line.Batch) {
	for n := range 2 * longSources {
		records := []line.Record{{Time: int64(n), Message: fmt.Sprint("line ", n)}}
		for i := 0; n == large && i < 2*maxPrefetchedCells; i++ {
			records = append(records, line.Record{Time: int64(n), Message: fmt.Sprint("extra ", i)})
		}
		batches = append(batches, newBatch(uint64(n), records))
	}
	return batches
}

func TestASearchRedoesWhatAHelperGaveUp(t *testing.T) {
	t.Parallel()
	u, _, _ := longUnion(t, numberedBatches(10))
	counts := Counts{By: "message"}
	err := finish(u.Count(NewPlan(syntax.MustParse("line OR extra").Plan), 0, 1000, &counts))
	want := len(u.Sources) + 2*maxPrefetchedCells
	if err != nil || len(counts.Buckets) != want || slices.Max(slices.Collect(maps.Values(counts.Buckets))) != 1 {
		t.Errorf("%d buckets, want %d of one line each: %v", len(counts.Buckets), want, err)
	}
}

func TestDamageThatAHelperMeetsIsReported(t *testing.T) {
	t.Parallel()
	const damaged = 10
	u, _, files := longUnion(t, numberedBatches(-1))
	clear(files[damaged])
	var blamed []int
	u.Failed = func(source int, err error) error {
		blamed = append(blamed, source)
		return err
	}
	plan := NewPlan(syntax.MustParse("line").Plan)
	countErr := finish(u.Count(plan, 0, 1000, &Counts{By: "message"}))
	_, scanErr := scanAll(t, u.Scan(plan, allKeys, true), true)
	if !errors.Is(countErr, ErrCorrupt) || !errors.Is(scanErr, ErrCorrupt) || !slices.Equal(blamed, []int{damaged, damaged}) {
		t.Errorf("errors %v and %v, blamed on %v", countErr, scanErr, blamed)
	}
}

// slowSource takes costlyTime to begin a count.
type slowSource struct{ Source }

func (s slowSource) Count(p *Plan, from, to int64, c *Counts) Counter {
	time.Sleep(costlyTime)
	return s.Source.Count(p, from, to, c)
}

func TestAShortCountGetsHelpersOnlyIfItIsCostly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, costly := range []bool{false, true} {
			u, scheduler, _ := longUnion(t, numberedBatches(-1)[:6])
			if costly {
				u.Sources[5] = slowSource{u.Sources[5]}
			}
			var counts Counts
			err := finish(u.Count(NewPlan(syntax.MustParse("line").Plan), 0, 1000, &counts))
			if err != nil || counts.Buckets[Bucket{}] != 6 || (scheduler.offers.Load() > 0) != costly {
				t.Errorf("costly %v: %v after %d offers: %v", costly, counts.Buckets, scheduler.offers.Load(), err)
			}
		}
	})
}

func TestHelpersReadAnExportsLinesAhead(t *testing.T) {
	t.Parallel()
	var batches []*line.Batch
	m := new(model)
	for number := range 12 {
		records := make([]line.Record, line.MaxBatchLines)
		for i := range records {
			records[i] = line.Record{Time: int64(i * (number + 1)), Message: fmt.Sprint("line ", i, " of ", number)}
		}
		batches = append(batches, newBatch(uint64(number), records))
		m.add(batches[number], records)
	}
	m.sort()
	scheduler := new(eagerScheduler)
	defer scheduler.helpers.Wait()
	u := Union{Scheduler: scheduler, Sources: []Source{segmentOf(t, memtableOf(t, 1, batches[:7]).Snapshot()), memtableOf(t, 8, batches[7:]).Snapshot()}}
	scanner := u.Scan(NewPlan(syntax.MustParse("*").Plan), allKeys, false)
	scanner.Expect(len(m.lines))
	got, err := scanAll(t, scanner, false)
	if err != nil || len(got) != len(m.lines) || scheduler.offers.Load() == 0 {
		t.Fatalf("%d of %d lines after %d offers: %v", len(got), len(m.lines), scheduler.offers.Load(), err)
	}
	for i := range got {
		if got[i].Key() != m.lines[i].Key() || !sameRecord(got[i].Record, m.lines[i].Record) {
			t.Fatalf("line %d is %+v, and not %+v", i, got[i], m.lines[i])
		}
	}
}
