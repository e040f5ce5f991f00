package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// checkRecovery opens a crashed disk, on which batches 0, 1, ... were appended,
// each followed by a state that counts them, and confirmed were synced.
func checkRecovery(t *testing.T, when string, fs *vfs.Mem, confirmed int) {
	t.Helper()
	s := openManual(t, fs)
	if err := s.Damage(); err != nil {
		t.Fatalf("%s: a crash looks like damage: %v", when, err)
	}
	got := held(t, s)
	state, _ := strconv.Atoi(string(s.State()))
	if !slices.Equal(got, upTo(len(got))) || state < confirmed || state > len(got) {
		t.Fatalf("%s: %d batches were confirmed, and the store has state %d and %v", when, confirmed, state, got)
	}
	checkHolds(t, s, got)
	if int(s.Durable()) != len(got) {
		t.Fatalf("%s: %d of %d batches are durable after opening", when, s.Durable(), len(got))
	}
	if again := held(t, openManual(t, fs.Crash(nil))); !slices.Equal(again, got) {
		t.Fatalf("%s: a second crash left %v of %v", when, again, got)
	}
	if extra := len(fs.Paths()) - s.Stats().Segments - 1; extra != 0 {
		t.Fatalf("%s: stray files among %v", when, fs.Paths())
	}
}

// runWorkload seals, merges and reopens, and keeps *confirmed up to date.
func runWorkload(t *testing.T, fs *vfs.Mem, rng *rand.Rand, confirmed *int) *Store {
	s := openManual(t, fs)
	for n := 0; n < 60; {
		if _, _, err := s.Append(testBatch(n)); err == nil {
			n++
			s.SaveState([]byte(strconv.Itoa(n)))
		} else if !errors.Is(err, ErrBusy) {
			t.Fatal(err)
		}
		if rng.IntN(2) == 0 {
			if _, err := s.Sync(); err == nil {
				*confirmed = n
			}
		}
		_, _ = s.Step()
		if rng.IntN(25) == 0 {
			_ = s.Close()
			s = openManual(t, fs)
			n = int(s.End())
		}
	}
	return s
}

// The power fails before every single operation, also on a disk that is failing
// one write in ten, and also just after the process was killed and restarted.
func TestCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(short.Trials(6)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			fs, rng := vfs.NewMem(), rand.New(rand.NewPCG(seed, 0))
			confirmed, operations := 0, 0
			fs.SetHook(func(op vfs.Op, path string) error {
				if op == vfs.OpRead || op == vfs.OpOpen || path == testDir && op == vfs.OpCreate {
					return nil
				}
				operations++
				when := fmt.Sprintf("before operation %d, %s %s", operations, op, path)
				checkRecovery(t, when, fs.Crash(nil), confirmed)
				checkRecovery(t, when, fs.Crash(rng), confirmed)
				checkRecovery(t, when, fs.Clone(), confirmed)
				if seed%2 == 1 && rng.IntN(10) == 0 {
					return syscall.EIO
				}
				return nil
			})
			s := runWorkload(t, fs, rng, &confirmed)
			fs.SetHook(nil)
			settle(t, s)
			must(t, s.Close())
			checkRecovery(t, "at the end", fs.Crash(nil), 60)
			if s := openManual(t, fs); s.Stats().Segments > 12 {
				t.Errorf("%d segments: nothing was merged", s.Stats().Segments)
			}
		})
	}
}

func TestFailedSyncConfirmsNothingUntilRewritten(t *testing.T) {
	fs := vfs.NewMem()
	s := openManual(t, fs)
	fill(t, s, 0, 1)
	fs.SetHook(func(op vfs.Op, _ string) error {
		if op == vfs.OpSync {
			return syscall.EIO
		}
		return nil
	})
	_, _, err := s.Append(testBatch(1))
	must(t, err)
	for range 2 {
		if durable, err := s.Sync(); !errors.Is(err, syscall.EIO) || durable != 1 || s.Writable() == nil {
			t.Fatalf("Sync = %d, %v and Writable = %v", durable, err, s.Writable())
		}
	}
	checkHolds(t, s, upTo(2))

	fs.SetHook(nil)
	settle(t, s)
	must(t, s.Writable())
	checkHolds(t, openManual(t, fs.Crash(nil)), upTo(2))
}

func TestFullDisk(t *testing.T) {
	fs := vfs.NewMem()
	s := openManual(t, fs)
	fill(t, s, 0, 50)
	space, _ := fs.Space(testDir)
	used := space.TotalBytes - space.FreeBytes

	fs.SetCapacity(used * 110 / 100)
	if !isLow(s.Stats().Disk) || s.Writable() != nil {
		t.Fatalf("at 91%%: %v, Writable = %v", s.Stats().Disk, s.Writable())
	}
	fs.SetCapacity(used * 102 / 100)
	if err := s.Writable(); !errors.Is(err, ErrDiskFull) {
		t.Fatalf("at 98%%: Writable = %v", err)
	}

	// With no room at all it still restarts, takes pulled batches and searches.
	must(t, s.Close())
	fs.SetCapacity(used / 2)
	s = openManual(t, fs)
	s.SaveState([]byte("fits in the old log"))
	_, err := s.Sync()
	must(t, err)
	if got := openManual(t, fs.Crash(nil)); string(got.State()) != "fits in the old log" || got.End() != 50 {
		t.Fatalf("after a crash: state %q, end %d", got.State(), got.End())
	}
	if err := s.Writable(); !errors.Is(err, ErrDiskFull) {
		t.Fatalf("in the old log: Writable = %v", err)
	}
	_, _, err = s.Append(testBatch(50))
	must(t, err)
	s.SaveState(make([]byte, 1<<20))
	if durable, err := s.Sync(); !errors.Is(err, syscall.ENOSPC) || durable != 50 {
		t.Fatalf("Sync = %d, %v", durable, err)
	}
	checkHolds(t, s, upTo(51))

	fs.SetCapacity(used*10 + 4<<20)
	settle(t, s)
	must(t, s.Writable())
	checkHolds(t, openManual(t, fs.Crash(nil)), upTo(51))
}
