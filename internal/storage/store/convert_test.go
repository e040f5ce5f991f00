package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// oldDisk holds a store of format version 1, with two segments and a batch in
// its log. A store that seals at 8 lines converts the first segment in several pieces.
func oldDisk(t *testing.T) *vfs.Mem {
	fs := vfs.NewMem()
	must(t, fs.MkdirAll(testDir))
	paths, _ := filepath.Glob("testdata/store-v1/*")
	for _, path := range paths {
		data, err := os.ReadFile(path)
		must(t, err)
		f, err := fs.Create(filepath.Join(testDir, filepath.Base(path)))
		must(t, err)
		_, err = f.WriteAt(data, 0)
		must(t, errors.Join(err, f.Sync(), f.Close()))
	}
	must(t, fs.SyncDir(testDir))
	return fs
}

const olderSegment = testDir + "/000008.seg"

// checkWhole checks that a store has the sample's batches, at their positions.
func checkWhole(t *testing.T, when string, s *Store) {
	t.Helper()
	if err := s.Damage(); err != nil {
		t.Fatalf("%s: %v", when, err)
	}
	checkHolds(t, s, upTo(sampleBatches))
	for n := range sampleBatches {
		if pos, err := s.Find(testBatch(n).BatchRef); pos != line.Pos(n+1) || err != nil {
			t.Fatalf("%s: batch %d is at %d: %v", when, n, pos, err)
		}
	}
}

func checkConverted(t *testing.T, when string, s *Store, fs *vfs.Mem) {
	t.Helper()
	settle(t, s)
	if stats := s.Stats(); stats.OldLines > 0 || len(fs.Paths()) != stats.Segments+1 {
		t.Fatalf("%s: %d old lines, and %d segments among %v", when, stats.OldLines, stats.Segments, fs.Paths())
	}
}

// halfConverted has converted the newer segment, and written some pieces of the older.
func halfConverted(t *testing.T, fs *vfs.Mem) *Store {
	s := openManual(t, fs)
	for s.conversion.current == nil || s.conversion.current.old.info.First != 1 || len(s.conversion.current.pieces) < 2 {
		if worked, err := s.Step(); !worked || err != nil {
			t.Fatalf("the conversion ended early: %v", err)
		}
	}
	return s
}

func TestConversionGoesNewestFirst(t *testing.T) {
	fs := oldDisk(t)
	s := halfConverted(t, fs)
	if files := s.view.files; !files[0].source.Old() || newestOld(files[1:]) != nil || s.Stats().OldLines != files[0].info.Lines {
		t.Fatalf("halfway, the stats are %+v", s.Stats())
	}
	before, err := s.Snapshot()
	must(t, err)
	defer before.Release()
	checkWhole(t, "halfway", s)
	checkConverted(t, "at the end", s, fs)
	checkWhole(t, "at the end", s)
	if batches, err := before.Batches([]line.Pos{1}); err != nil || batches[0].ID != batchID(0) {
		t.Fatalf("an earlier snapshot cannot read the old segment: %v", err)
	}
}

// The power fails before every single operation, also on a disk that fails one write in thirty.
func TestConversionSurvivesACrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	for seed := range uint64(2) {
		fs, rng := oldDisk(t), rand.New(rand.NewPCG(seed, 0))
		operations := 0
		fs.SetHook(func(op vfs.Op, path string) error {
			if op == vfs.OpRead || op == vfs.OpOpen || path == testDir && op == vfs.OpCreate {
				return nil
			}
			operations++
			when := fmt.Sprintf("before operation %d, %s %s", operations, op, path)
			for _, left := range []*vfs.Mem{fs.Crash(nil), fs.Crash(rng), fs.Clone()} {
				s := openManual(t, left)
				checkWhole(t, when, s)
				checkConverted(t, when, s, left)
				checkWhole(t, when, s)
			}
			if seed == 1 && operations < 150 && rng.IntN(30) == 0 {
				return syscall.EIO
			}
			return nil
		})
		s := openManual(t, fs)
		for worked := true; worked; {
			worked, _ = s.Step()
		}
		fs.SetHook(nil)
		if s.Stats().OldLines > 0 {
			t.Fatal("the conversion gave up")
		}
		checkWhole(t, "at the end", openManual(t, fs.Crash(nil)))
	}
}

func TestConversionNeverSpreadsDamage(t *testing.T) {
	const inABlock = 8 * 400
	fs := oldDisk(t)
	fs.FlipBit(olderSegment, inABlock)
	s := openManual(t, fs)
	var err error
	for worked := true; worked && err == nil; {
		worked, err = s.Step()
	}
	if !errors.Is(err, ErrDamaged) {
		t.Fatalf("a damaged segment was converted: %v", err)
	}
	must(t, s.Discard(nil))
	settle(t, s)
	fill(t, s, 0, sampleBatches) // as the replica pulls them again
	checkHolds(t, s, upTo(sampleBatches))
}

// A salvage takes every segment that it finds. Pieces of a discarded one must not be among them.
func TestPiecesOfADiscardedSegmentStayOut(t *testing.T) {
	fs := oldDisk(t)
	s := halfConverted(t, fs)
	fs.FlipBit(olderSegment, 8*400)
	if err := s.Scrub(); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the scrub gave %v", err)
	}
	must(t, s.Discard(nil))
	for n := range sampleBatches {
		_, _, err := s.Append(testBatch(n))
		must(t, err)
		must(t, s.Flush())
	}
	crashed := fs.Crash(nil)
	must(t, crashed.Remove(testDir+"/"+logName))
	salvaged := openManual(t, crashed)
	must(t, salvaged.Discard(nil))
	checkHolds(t, salvaged, upTo(sampleBatches))

	settle(t, s)
	if i := slices.IndexFunc(fs.Paths(), func(path string) bool { return strings.HasSuffix(path, vfs.TempSuffix) }); i >= 0 {
		t.Errorf("%s is left", fs.Paths()[i])
	}
}

func TestASegmentExpiresWhileItIsConverted(t *testing.T) {
	fs := oldDisk(t)
	s := halfConverted(t, fs)
	kept := int(s.view.files[0].info.Last)
	s.Expire(testBatch(kept).Arrival)
	checkConverted(t, "after expiry", s, fs)
	checkHolds(t, s, upTo(sampleBatches)[kept:])
}

func TestABatchOfAnOldSegmentIsReplacedWhileThatIsConverted(t *testing.T) {
	fs := oldDisk(t)
	s := halfConverted(t, fs)
	resend(t, s, 1, 2000)
	checkHolds(t, s, upTo(sampleBatches))
	checkConverted(t, "after the resend", s, fs)
	checkHolds(t, s, upTo(sampleBatches))
}

func TestConversionWaitsForRoom(t *testing.T) {
	for _, midway := range []bool{false, true} {
		fs := oldDisk(t)
		var s *Store
		if midway {
			s = halfConverted(t, fs)
		} else {
			s = openManual(t, fs)
		}
		space, _ := fs.Space(testDir)
		fs.SetCapacity((space.TotalBytes - space.FreeBytes) * 109 / 100)
		settle(t, s)
		if s.Stats().OldLines == 0 || s.Writable() != nil || len(fs.Paths()) != s.Stats().Segments+1 {
			t.Fatalf("on a tight disk: %+v, %v, %v", s.Stats(), s.Writable(), fs.Paths())
		}
		checkWhole(t, "on a tight disk", s)
		fs.SetCapacity(1 << 30)
		checkConverted(t, "with room", s, fs)
		checkWhole(t, "with room", s)
	}
}

func TestAPeerCopiesOldSegments(t *testing.T) {
	peer, fs := halfConverted(t, oldDisk(t)), vfs.NewMem()
	s := openManual(t, fs)
	info, _ := peer.SegmentAfter(0)
	must(t, copySegment(t, peer, s, info, false))
	checkHolds(t, s, upTo(int(info.Last)))
	settle(t, peer)
	if _, err := peer.ReadSegment(info, 0, 100); !errors.Is(err, ErrNoSegment) {
		t.Errorf("reading a segment that has been converted gave %v", err)
	}
	fill(t, s, 0, sampleBatches)
	checkConverted(t, "on the copy", s, fs)
	checkWhole(t, "on the copy", s)
}

func TestConversionRunsByItself(t *testing.T) {
	shared := NewShared(SharedConfig{FS: oldDisk(t), SealLines: 8})
	defer shared.Close()
	s, err := shared.Open(testDir, nil)
	must(t, err)
	for deadline := time.Now().Add(time.Minute); s.Stats().OldLines > 0; {
		checkWhole(t, "meanwhile", s)
		if time.Now().After(deadline) {
			t.Fatal("old segments are left")
		}
	}
	checkWhole(t, "at the end", s)
	must(t, s.Close())
}
