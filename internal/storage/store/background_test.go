package store

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Writers, searches, seals and merges all run at once, on a real disk.
func TestConcurrentUse(t *testing.T) {
	const batches = 400
	dir, registry := t.TempDir(), prometheus.NewRegistry()
	h := NewShared(SharedConfig{SealLines: 40, Metrics: registry})
	defer h.Close()
	s, err := h.Open(dir, nil)
	must(t, err)
	var writers sync.WaitGroup
	var fresh atomic.Int64
	for range 4 { // each sends every batch
		writers.Go(func() {
			for n := 0; n < batches; {
				pos, isFresh, err := s.Append(testBatch(n))
				if errors.Is(err, ErrBusy) {
					runtime.Gosched()
					continue
				}
				if durable, syncErr := s.Sync(); err != nil || syncErr != nil || durable < pos {
					t.Errorf("batch at %d: %v, and Sync = %d, %v", pos, err, durable, syncErr)
				}
				n++
				if isFresh {
					fresh.Add(1)
				}
			}
		})
	}
	for end := 0; end < batches && !t.Failed(); {
		n, err := s.Snapshot()
		must(t, err)
		end = int(n.End())
		checkScan(t, n, upTo(end), syntax.MustParse("failed"), everything, true)
		n.Release()
	}
	writers.Wait()
	_, err = registry.Gather()
	must(t, errors.Join(err, s.Close()))
	s, err = h.Open(dir, nil)
	must(t, err)
	defer s.Close()
	checkHolds(t, s, upTo(batches))
	if fresh.Load() != batches {
		t.Fatalf("%d batches were fresh", fresh.Load())
	}
}

func TestHostRetriesAndScrubsByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := filledDisk(t)
		h := NewShared(SharedConfig{FS: fs})
		defer h.Close()
		damaged := make(chan struct{})
		s, err := h.Open(testDir, func() { close(damaged) })
		must(t, err)
		defer s.Close()

		fs.SetHook(func(vfs.Op, string) error { return syscall.ENOSPC })
		s.SaveState([]byte("new"))
		if _, err := s.Sync(); err == nil {
			t.Fatal("Sync worked on a broken disk")
		}
		time.Sleep(5 * retryAfter)
		var operations atomic.Int64
		fs.SetHook(func(vfs.Op, string) error { operations.Add(1); return nil })
		time.Sleep(2 * retryAfter)
		must(t, s.Writable())

		operations.Store(0)
		time.Sleep(5 * time.Minute)
		if operations.Load() != 0 {
			t.Fatalf("an idle store did %d operations", operations.Load())
		}

		fs.FlipBit(firstSegment(fs), 999)
		<-damaged
		must(t, s.Discard(nil))
		time.Sleep(3 * scrubRest)
		if len(s.quarantined()) != 0 {
			t.Fatalf("%v was never removed", s.quarantined())
		}
	})
}

func TestAStoreIsBehindWhileTablesQueue(t *testing.T) {
	s := openManual(t, vfs.NewMem())
	defer s.Close()
	for n := 0; len(s.view.frozen) < 2; n++ {
		if s.Behind() {
			t.Fatalf("behind with %d frozen tables", len(s.view.frozen))
		}
		_, _, err := s.Append(testBatch(n))
		must(t, err)
	}
	if !s.Behind() || s.shared.Sealing() {
		t.Fatalf("with two frozen tables and no work, Behind = %v and Sealing = %v", s.Behind(), s.shared.Sealing())
	}
	_, err := s.Step()
	must(t, err)
	if s.Behind() || s.shared.sealed.Load() == nil {
		t.Fatal("sealing a table was not noticed")
	}
	for _, room := range []int64{0, 1 << 30, 0} {
		s.shared.SetCacheRoom(room)
		if s.Behind() != (room == 0) {
			t.Fatalf("with one frozen table and %d bytes to spare, Behind = %v", room, s.Behind())
		}
	}
	_, err = s.Step()
	must(t, err)
	if s.Behind() {
		t.Fatal("short memory holds senders back, though no table waits")
	}
}
