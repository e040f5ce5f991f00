package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/testing/residue"
)

// doomed is in about a quarter of the test lines.
const doomed = "88-2"

// recordOf returns the record of a delete of a query, over the first batches.
func recordOf(t fataler, batches int, q string) *deletion.Record {
	var keys []line.Key
	for _, l := range filterAndSort(upTo(batches), syntax.MustParse(q), everything, false) {
		keys = append(keys, l.Key())
	}
	r, err := deletion.Decode(deletion.Encode(keys))
	must(t, err)
	return r
}

// checkHidden checks that scans, counts and tails find exactly the lines of the first batches that match left.
func checkHidden(t *testing.T, s *Store, batches int, left string) {
	t.Helper()
	checkShown(t, s, upTo(batches), left)
}

func checkShown(t *testing.T, s *Store, batches []int, left string) {
	t.Helper()
	n, err := s.Snapshot()
	must(t, err)
	defer n.Release()
	for _, q := range []string{"*", "level:error", "-paid", doomed} {
		want := filterAndSort(batches, syntax.MustParse("("+q+") ("+left+")"), everything, false)
		var shown []string
		for _, l := range want {
			shown = append(shown, show(l.Key(), &l.Record))
		}
		got, err := scan(n, syntax.MustParse(q), everything, false)
		must(t, err)
		if !slices.Equal(got, shown) {
			t.Fatalf("%s: a scan has %d lines, want %d:\n%q\n%q", q, len(got), len(shown), got, shown)
		}
		plan := segment.NewPlan(syntax.MustParse(q).Plan)
		for _, by := range []string{"", "level", "", "level"} { // The second time, from whatever remembers counts.
			counts, counted := &segment.Counts{By: by}, 0
			runCounter(t, n.Count(plan, line.MinKey.Time, line.MaxKey.Time, counts))
			for _, lines := range counts.Buckets {
				counted += int(lines)
			}
			if counted != len(want) {
				t.Fatalf("%s: a count by %q has %d lines, want %d", q, by, counted, len(want))
			}
			must(t, checkTally(n, plan, line.MinKey.Time, line.MaxKey.Time, len(want)))
		}
		tailed := 0
		must(t, n.MatchBatches(plan, (&segment.Info{First: 1, Last: n.End()}).Positions(), func(line.Pos, uint32, *line.Record) bool {
			tailed++
			return true
		}))
		if tailed != len(want) {
			t.Fatalf("%s: a tail has %d lines, want %d", q, tailed, len(want))
		}
	}
}

func runCounter(t fataler, c segment.Counter) {
	defer c.Close()
	for done := false; !done; {
		var err error
		done, err = c.Next()
		must(t, err)
	}
}

func filesWith(t fataler, fs *vfs.Mem, text string) []string {
	found, err := residue.Find(fs, fs.Paths(), text)
	must(t, err)
	return found
}

func checkErased(t *testing.T, s *Store, fs *vfs.Mem) {
	t.Helper()
	settle(t, s)
	if s.Erased() != s.Deleted().Count() {
		t.Fatal("the erasure has not ended")
	}
	for _, disk := range []*vfs.Mem{fs, fs.Crash(nil)} {
		if found := filesWith(t, disk, doomed); len(found) > 0 {
			t.Fatalf("deleted text is left in %v", found)
		}
	}
}

func TestDeletedLinesAreHiddenAtOnceAndThenErased(t *testing.T) {
	const batches = 61
	fs := vfs.NewMem()
	s := openManual(t, fs)
	fill(t, s, 0, batches)
	checkHidden(t, s, batches, "*")
	set := deletion.Set{recordOf(t, batches, doomed)}
	s.Delete(set)
	if s.Erased() != 0 || len(filesWith(t, fs, doomed)) < 2 {
		t.Fatal("the test needs files that have the text")
	}
	for worked := true; worked; {
		checkHidden(t, s, batches, "-"+doomed)
		var err error
		worked, err = s.Step()
		must(t, err)
	}
	checkErased(t, s, fs)

	s.Delete(append(set, recordOf(t, batches, "level:warn")))
	checkHidden(t, s, batches, "-level:warn -"+doomed)
	checkErased(t, s, fs)
	checkHidden(t, s, batches, "-level:warn -"+doomed)
	if got := held(t, s); !slices.Equal(got, upTo(batches)) {
		t.Errorf("the log has the batches %v", got)
	}
}

func TestADeletedLineThatArrivesAgainNeverReachesTheDisk(t *testing.T) {
	fs := vfs.NewMem()
	s := openManual(t, fs)
	s.Delete(deletion.Set{recordOf(t, 30, doomed)})
	settle(t, s)
	for n := range 30 {
		fill(t, s, n, n+1)
		checkHidden(t, s, n+1, "-"+doomed)
		checkErased(t, s, fs)
	}
	fill(t, s, 30, 50)
	if len(filesWith(t, fs, doomed)) == 0 {
		t.Fatal("later lines with the same text were erased too")
	}
}

func TestDeletedLinesAreNotCountedByArrival(t *testing.T) {
	const batches = 300
	s := openManual(t, vfs.NewMem())
	fill(t, s, 0, batches)
	settle(t, s)
	record := recordOf(t, batches/2, doomed)
	s.Delete(deletion.Set{record})
	for range 2 { // hidden, and then erased
		n, err := s.Snapshot()
		must(t, err)
		var want int64
		for i := range batches + 1 {
			b := testBatch(i)
			if lines, all, err := n.LinesBefore(0, b.Arrival); lines != want || !all || err != nil {
				t.Errorf("before batch %d: %d lines, not %d (all %t, %v)", i, lines, want, all, err)
				break
			}
			want += int64(int(b.Lines) - len(deletion.Set{record}.Indexes(b.ID)))
		}
		n.Release()
		settle(t, s)
	}
}

func TestACopiedSegmentIsErasedToo(t *testing.T) {
	peer, fs := openManual(t, vfs.NewMem()), vfs.NewMem()
	fill(t, peer, 0, 60)
	s := openManual(t, fs)
	s.Delete(deletion.Set{recordOf(t, 60, doomed)})
	settle(t, s)
	info, _ := peer.SegmentAfter(0)
	must(t, copySegment(t, peer, s, info, false))
	if s.Erased() != 0 {
		t.Fatal("the store counts as erased, with a peer's segment unchecked")
	}
	checkHidden(t, s, int(info.Last), "-"+doomed)
	checkErased(t, s, fs)
}

func TestOldSegmentsAreErasedEvenWhileBeingConverted(t *testing.T) {
	for _, open := range []func(*vfs.Mem) *Store{
		func(fs *vfs.Mem) *Store { return openManual(t, fs) },
		func(fs *vfs.Mem) *Store { return halfConverted(t, fs) },
	} {
		fs := oldDisk(t)
		s := open(fs)
		s.Delete(deletion.Set{recordOf(t, sampleBatches, doomed)})
		checkHidden(t, s, sampleBatches, "-"+doomed)
		for s.Erased() == 0 {
			_, err := s.eraseStep()
			must(t, err)
		}
		if found := filesWith(t, fs, doomed); len(found) > 0 || s.conversion.current != nil {
			t.Fatalf("deleted text is left in %v, or in the pieces of a conversion", found)
		}
		checkHidden(t, s, sampleBatches, "-"+doomed)
	}
}

func TestAnErasureSurvivesACrashAtAnyWrite(t *testing.T) {
	const batches = 20
	base := vfs.NewMem()
	fill(t, openManual(t, base), 0, batches)
	set := deletion.Set{recordOf(t, batches, doomed)}
	rng := rand.New(rand.NewPCG(1, 2))
	for allowed, finished := 0, false; !finished; allowed += 1 + allowed/16 {
		fs := base.Clone()
		s, left := openManual(t, fs), allowed
		fs.SetHook(func(op vfs.Op, _ string) error {
			if op != vfs.OpRead {
				left--
			}
			if left < 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		s.Delete(set)
		for left >= 0 && !finished {
			_, _ = s.Step() // It fails once the disk does.
			finished = s.Erased() == 1
		}
		fs = fs.Crash(rng)
		s = openManual(t, fs)
		s.Delete(set)
		checkErased(t, s, fs)
		checkHidden(t, s, batches, "-"+doomed)
	}
}

func TestAFieldThatOnlyDeletedLinesHaveIsNotListed(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		s := openManual(t, vfs.NewMem())
		records := []line.Record{{Time: 5, Fields: []line.Field{{Name: "password", Value: "x"}}}, {Time: 6, Fields: []line.Field{{Name: "host", Value: "a"}}}}
		_, _, err := s.Append(newBatch(0, records))
		must(t, err)
		if sealed {
			must(t, s.Flush())
		}
		r, err := deletion.Decode(deletion.Encode([]line.Key{{Time: 5, ID: line.ID{Batch: batchID(0)}}}))
		must(t, err)
		s.Delete(deletion.Set{r})
		n, err := s.Snapshot()
		must(t, err)
		set := nameset.New(10, "")
		runCounter(t, n.Fields(0, 100, nil, set))
		names, _ := set.List()
		n.Release()
		if !slices.Equal(slices.Compact(names), []string{"host"}) {
			t.Errorf("sealed %t: the fields are %q", sealed, names)
		}
	}
}

func TestAnErasureRestsOnlyWhileTheNodeIsSearched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewShared(SharedConfig{FS: vfs.NewMem()})
		defer h.Close()
		const work = 2 * time.Millisecond
		pause := h.newErasePause()
		restAfterWork := func() time.Duration {
			time.Sleep(work)
			start := time.Now()
			pause()
			return time.Since(start)
		}
		if rest := restAfterWork(); rest != 0 {
			t.Errorf("with no searches, it rested for %v", rest)
		}
		h.searched.note()
		if rest := restAfterWork(); rest != 3*work {
			t.Errorf("beside searches, it rested for %v after %v of work", rest, work)
		}
	})
}

// Another replica may have dropped these batches already, so the record need not list their lines.
func TestADeleteRemovesTheBatchesThatHadExpired(t *testing.T) {
	const batches = 61
	for _, expired := range []int{1, 17, 40, batches - 1, batches} {
		fs := vfs.NewMem()
		s := openManual(t, fs)
		fill(t, s, 0, batches)
		left := upTo(batches)[expired:]
		set := deletion.Set{new(deletion.Record).WithHorizon(testBatch(expired).Arrival)}
		s.Delete(set)
		for worked := true; worked; {
			checkShown(t, s, left, "*")
			n, err := s.Snapshot()
			must(t, err)
			if shown, err := n.Shows(testBatch(expired-1).BatchRef, 0); shown || err != nil {
				t.Fatalf("an expired batch counts as shown: %v", err)
			}
			checkDated(t, n, left, 0, 1000)
			n.Release()
			worked, err = s.Step()
			must(t, err)
		}
		_, _, err := s.Append(testBatch(0)) // as a pull may, that began before the delete
		must(t, err)
		checkShown(t, s, left, "*")
		settle(t, s)
		if s.Erased() != 1 {
			t.Fatal("the erasure has not ended")
		}
		s = openManual(t, fs.Crash(nil))
		checkShown(t, s, left, "*") // with nothing hidden

		s.Delete(set)
		again := testBatch(0)
		again.Arrival = testBatch(batches).Arrival
		_, _, err = s.Append(again)
		must(t, err)
		settle(t, s)
		checkShown(t, s, append(left, 0), "*")
	}
}

func TestAnErasureReportsTheDamageThatItMeets(t *testing.T) {
	const batches = 20
	whole := vfs.NewMem()
	s := openManual(t, whole)
	fill(t, s, 0, batches)
	must(t, s.Flush())
	first := s.view.files[0]
	path, size := s.path(first.name()), uint64(first.bytes)
	must(t, s.Close())
	reported := 0
	for at := uint64(0); at < size; at += size / 16 {
		fs := whole.Clone()
		s := openManual(t, fs)
		s.Delete(deletion.Set{recordOf(t, batches, doomed)})
		flip := sync.OnceFunc(func() { fs.FlipBit(path, 8*at) })
		fs.SetHook(func(op vfs.Op, _ string) error {
			if op == vfs.OpCreate { // Only the writing of the new segment is then left to find it.
				flip()
			}
			return nil
		})
		for worked, err := true, error(nil); worked && err == nil; {
			if worked, err = s.Step(); errors.Is(err, ErrDamaged) {
				reported++
			} else if err != nil {
				t.Errorf("damage at byte %d gives %v", at, err)
			}
		}
	}
	if reported == 0 {
		t.Error("the erasure met no damage")
	}
}
