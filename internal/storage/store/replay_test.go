package store

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// longLogDisk has batches in its log alone. About three make a table for openManual.
func longLogDisk(t *testing.T, batches int) *vfs.Mem {
	fs := vfs.NewMem()
	s, err := NewShared(SharedConfig{FS: fs, Manual: true}).Open(testDir, nil)
	must(t, err)
	for n := range batches {
		_, _, err := s.Append(testBatch(n))
		must(t, err)
	}
	must(t, s.Close())
	return fs
}

func TestALongLogIsSealedAsItIsRead(t *testing.T) {
	const batches = 40
	fs, rng := longLogDisk(t, batches), rand.New(rand.NewPCG(1, 2))
	fs.SetHook(func(op vfs.Op, _ string) error {
		if op != vfs.OpRead {
			after := openManual(t, fs.Crash(rng))
			must(t, after.Damage())
			if got := held(t, after); len(got) != batches {
				t.Fatalf("a crash before %s left %v", op, got)
			}
		}
		return nil
	})
	s := openManual(t, fs)
	fs.SetHook(nil)
	if len(s.view.frozen) > maxTables {
		t.Errorf("%d tables are in memory", len(s.view.frozen))
	}
	checkHolds(t, s, upTo(batches))
	checkHolds(t, openManual(t, fs.Crash(nil)), upTo(batches))
}

func TestALongLogOnAFullDiskOpensOnlyIfItFitsInMemory(t *testing.T) {
	for batches, fits := range map[int]bool{40: true, 200: false} {
		fs := longLogDisk(t, batches)
		fs.SetHook(func(op vfs.Op, path string) error {
			if op == vfs.OpWrite && strings.Contains(path, segmentSuffix) {
				return syscall.ENOSPC
			}
			return nil
		})
		_, err := NewShared(SharedConfig{FS: fs, Manual: true, SealLines: 8}).Open(testDir, nil)
		if (err == nil) != fits || errors.Is(err, ErrDamaged) {
			t.Errorf("%d batches: %v", batches, err)
		}
		fs.SetHook(nil)
		checkHolds(t, openManual(t, fs), upTo(batches))
	}
}
