package store

import (
	"slices"
	"syscall"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func resend(t *testing.T, s *Store, n int, arrival int64) {
	t.Helper()
	b := testBatch(n)
	b.Arrival = arrival
	if _, fresh, err := s.Append(b); !fresh || err != nil {
		t.Fatalf("batch %d: fresh %t, %v", n, fresh, err)
	}
	_, err := s.Sync()
	must(t, err)
}

func TestAnExpiredCopyIsReplacedAtOnce(t *testing.T) {
	fs := vfs.NewMem()
	s, err := NewShared(SharedConfig{FS: fs, Manual: true}).Open(testDir, nil)
	must(t, err)
	fill(t, s, 0, 10)
	s.Expire(testBatch(3).Arrival)
	for _, n := range []int{1, 4} { // an expired batch, and a retry of a live one
		if pos, fresh, err := s.Append(testBatch(n)); pos != line.Pos(n+1) || fresh || err != nil {
			t.Fatalf("batch %d: position %d, fresh %t, %v", n, pos, fresh, err)
		}
	}
	must(t, s.Flush())
	resend(t, s, 1, 2000)

	s = openManual(t, fs.Crash(nil))
	checkHolds(t, s, upTo(10))
	if s.Horizon() != testBatch(3).Arrival {
		t.Errorf("after a crash the horizon is %d", s.Horizon())
	}
	s.Expire(2000)
	settle(t, s)
	if got := held(t, s); !slices.Equal(got, []int{1}) || s.mask != nil {
		t.Errorf("at last the store has %v, and the mask %v", got, s.mask)
	}
}

// An expired segment cannot be removed, one of its batches is saved anew, and then the store starts with damage.
func TestASalvageShowsNoBatchTwice(t *testing.T) {
	for _, c := range []struct {
		name          string
		sealed, ofLog bool
		want          []int
	}{
		{"the new copy is sealed, and the log is lost", true, true, []int{0, 1, 2}},
		{"the new copy is sealed, and another segment is lost", true, false, []int{0, 1}},
		{"the new copy is logged, and another segment is lost", false, false, []int{0, 1}},
	} {
		t.Run(c.name, func(t *testing.T) {
			fs := vfs.NewMem()
			s, err := NewShared(SharedConfig{FS: fs, Manual: true}).Open(testDir, nil)
			must(t, err)
			fill(t, s, 0, 2)
			must(t, s.Flush())
			fill(t, s, 2, 3)
			must(t, s.Flush())
			fs.SetHook(func(op vfs.Op, _ string) error {
				if op == vfs.OpRemove {
					return syscall.EIO
				}
				return nil
			})
			s.Expire(testBatch(2).Arrival)
			settle(t, s)
			resend(t, s, 1, 2000)
			if c.sealed {
				must(t, s.Flush())
			}

			lost := s.view.files[0].name()
			if c.ofLog {
				lost = logName
			}
			fs = fs.Clone()
			fs.SetHook(nil)
			must(t, fs.Remove(testDir+"/"+lost))
			s = openManual(t, fs)
			must(t, s.Discard(nil))
			checkHolds(t, s, c.want)
			checkHolds(t, openManual(t, fs.Crash(nil)), c.want)
		})
	}
}

// A page may end among lines of one time, of which one table then has several copies.
func TestAScanResumesAtAnyLineBesideMaskedCopies(t *testing.T) {
	const batches = 30
	s, err := NewShared(SharedConfig{FS: vfs.NewMem(), Manual: true}).Open(testDir, nil)
	must(t, err)
	for n := range 3 * batches {
		resend(t, s, n%batches, int64(2000+n))
	}
	all := syntax.MustParse("*")
	for range 2 { // in memory, and then sealed
		n, err := s.Snapshot()
		must(t, err)
		for _, l := range filterAndSort(upTo(batches), all, everything, false) {
			checkScan(t, n, upTo(batches), all, segment.Range{After: l.Key(), Before: line.MaxKey}, false)
			checkScan(t, n, upTo(batches), all, segment.Range{After: line.MinKey, Before: l.Key()}, true)
		}
		n.Release()
		must(t, s.Flush())
	}
}

func TestScatteredResendsSplitNoSegment(t *testing.T) {
	const batches = 600
	fs := vfs.NewMem()
	s, err := NewShared(SharedConfig{FS: fs, Manual: true}).Open(testDir, nil)
	must(t, err)
	fill(t, s, 0, batches)
	must(t, s.Flush())
	s.Expire(testBatch(batches / 2).Arrival)
	for n := 0; n < batches; n += 2 {
		resend(t, s, n, 5000)
	}
	must(t, s.Flush())
	settle(t, s)
	checkHolds(t, openManual(t, fs.Crash(nil)), upTo(batches))
	if got := s.Stats().Segments; got > 2 {
		t.Errorf("%d segments", got)
	}
}

// The file with a batch's last copy is set aside, though it is sound, and a peer that missed the resend supplies the first.
func TestTheLaterCopyInASetAsideFileIsTakenBack(t *testing.T) {
	const resent = 2000
	fs := vfs.NewMem()
	s := openManual(t, fs)
	fill(t, s, 0, 3)
	must(t, s.Flush())
	resend(t, s, 1, resent)
	must(t, s.Flush())
	later := s.path(s.view.files[1].name())
	must(t, s.Close())
	must(t, fs.Rename(later, later+quarantineSuffix))

	s = openManual(t, fs)
	must(t, s.Discard([]byte("reset")))
	checkHolds(t, s, []int{0, 2})
	resend(t, s, 1, testBatch(1).Arrival)
	checkHolds(t, s, upTo(3))

	s = openManual(t, fs.Crash(nil))
	takeBack(t, s)
	checkHolds(t, s, upTo(3))
	if held, err := s.Lookup(testBatch(1).BatchRef); held.Arrival != resent || err != nil {
		t.Errorf("the batch arrived at %d: %v", held.Arrival, err)
	}
}
