package store

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const damageBatches = 40

func filledDisk(t *testing.T) *vfs.Mem {
	fs := vfs.NewMem()
	s := openManual(t, fs)
	fill(t, s, 0, damageBatches)
	s.SaveState([]byte("cursors"))
	must(t, s.Close())
	return fs
}

func firstSegment(fs *vfs.Mem) string { return fs.Paths()[0] }

// heal does what a replica does about damage.
func heal(t *testing.T, s *Store, fs *vfs.Mem) {
	t.Helper()
	_, snapshotErr := s.Snapshot()
	_, _, appendErr := s.Append(testBatch(0))
	_, _, refsErr := s.Refs(0, 1)
	_, syncErr := s.Sync()
	for _, err := range []error{snapshotErr, appendErr, refsErr, syncErr, s.Writable(), s.Damage()} {
		if !errors.Is(err, ErrDamaged) {
			t.Fatalf("a damaged store answered with %v", err)
		}
	}
	must(t, s.Discard([]byte("reset")))
	left := held(t, s)
	through, bounded := s.Discarded()
	for n := range damageBatches {
		if !slices.Contains(left, n) && bounded && n >= int(through) {
			t.Fatalf("position %d is gone, and Discarded = %d", n+1, through)
		}
	}
	if after := openManual(t, fs.Crash(nil)); after.Damage() != nil || string(after.State()) != "reset" {
		t.Fatalf("after Discard and a crash: %v, state %q", after.Damage(), after.State())
	}
	fill(t, s, 0, damageBatches)
	must(t, s.Scrub())
	checkHolds(t, s, upTo(damageBatches))
	checkHolds(t, openManual(t, fs.Crash(nil)), upTo(damageBatches))
}

// A flipped bit anywhere is either harmless or reported, and then healed.
func TestFlippedBit(t *testing.T) {
	t.Parallel()
	clean, rng := filledDisk(t), rand.New(rand.NewPCG(1, 2))
	found := map[string]int{}
	for range 600 {
		fs := clean.Clone()
		paths := fs.Paths()
		path := paths[rng.IntN(len(paths))]
		fs.FlipBit(path, rng.Uint64())
		s := openManual(t, fs)
		if s.Damage() == nil {
			n, err := s.Snapshot()
			must(t, err)
			if _, err := scan(n, syntax.MustParse("*"), everything, false); err == nil {
				checkHolds(t, s, upTo(damageBatches))
				_ = s.Scrub()
			} else if !errors.Is(err, ErrDamaged) {
				t.Fatal(err)
			}
			n.Release()
		}
		if s.Damage() != nil {
			found[filepath.Ext(path)]++
			heal(t, s, fs)
		} else if string(s.State()) != "cursors" {
			t.Fatalf("the state became %q", s.State())
		}
	}
	if found[segmentSuffix] == 0 || found[""] == 0 {
		t.Fatalf("damage found, by kind of file: %v", found)
	}
}

func TestMissingFile(t *testing.T) {
	clean := filledDisk(t)
	for _, path := range clean.Paths() {
		fs := clean.Clone()
		must(t, fs.Remove(path))
		s := openManual(t, fs)
		if lines := s.Stats().Lines; lines == 0 {
			t.Errorf("without %s nothing was salvaged", path)
		}
		must(t, s.Close())
		heal(t, openManual(t, fs), fs) // a restart does not make it forget
	}
}

func TestScrubReportsDamageOnce(t *testing.T) {
	fs, reports := filledDisk(t), 0
	s, err := NewShared(SharedConfig{FS: fs, Manual: true}).Open(testDir, func() { reports++ })
	must(t, err)
	path := firstSegment(fs)
	fs.FlipBit(path, 999)
	for range 2 {
		if err := s.Scrub(); !errors.Is(err, ErrDamaged) || reports != 1 {
			t.Fatalf("Scrub = %v after %d reports", err, reports)
		}
	}
	first := s.view.files[0].info.Last
	heal(t, s, fs)
	if through, bounded := s.Discarded(); through != first || !bounded {
		t.Errorf("Discarded = %d, %v, want %d", through, bounded, first)
	}
	if !slices.Contains(fs.Paths(), path+quarantineSuffix) {
		t.Errorf("%s was not set aside: %v", path, fs.Paths())
	}
}

func TestScrubRewritesDamagedLog(t *testing.T) {
	fs := filledDisk(t)
	s := openManual(t, fs)
	fs.FlipBit(filepath.Join(testDir, logName), 300)
	must(t, s.Scrub())
	checkHolds(t, openManual(t, fs.Crash(nil)), upTo(damageBatches))
}

// Old cursors must never be found beside a store that lacks the damaged batches
// and does not know it.
func TestCrashDuringDiscard(t *testing.T) {
	fs, rng := filledDisk(t), rand.New(rand.NewPCG(3, 4))
	s := openManual(t, fs)
	fs.FlipBit(firstSegment(fs), 999)
	if err := s.Scrub(); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
	fs.SetHook(func(op vfs.Op, _ string) error {
		for range 10 {
			after := openManual(t, fs.Crash(rng))
			if after.Scrub() == nil && string(after.State()) != "reset" {
				t.Fatalf("a crash before %s left state %q and no damage", op, after.State())
			}
		}
		return nil
	})
	must(t, s.Discard([]byte("reset")))
}

func TestPassingReadErrorIsNotDamage(t *testing.T) {
	fs := filledDisk(t)
	s := openManual(t, fs)
	fs.SetHook(func(_ vfs.Op, path string) error {
		if strings.HasSuffix(path, segmentSuffix) {
			return syscall.EMFILE
		}
		return nil
	})
	if err := s.Scrub(); !errors.Is(err, syscall.EMFILE) || s.Damage() != nil {
		t.Fatalf("Scrub = %v, Damage = %v", err, s.Damage())
	}
	if _, err := s.shared.Open(testDir, nil); !errors.Is(err, syscall.EMFILE) {
		t.Fatalf("Open = %v", err)
	}
}
