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
}

func TestSearchesAndShortMemoryHoldSendersSooner(t *testing.T) {
	for name, c := range map[string]struct {
		set  func(*Shared)
		want bool
	}{
		"searched":         {func(h *Shared) { h.searched.at.Store(new(time.Now().Add(time.Hour))) }, true},
		"short of memory":  {func(h *Shared) { h.SetCacheRoom(0) }, true},
		"with memory back": {func(h *Shared) { h.SetCacheRoom(0); h.SetCacheRoom(1 << 30) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			const tableLines = 200
			s, err := NewShared(SharedConfig{FS: vfs.NewMem(), Manual: true, SealLines: tableLines}).Open(testDir, nil)
			must(t, err)
			defer s.Close()
			c.set(s.shared)
			// Live logs add only a few lines during a seal, and must not wait for it.
			for n := 0; len(s.view.frozen) == 0 || s.active.source.Info().Lines < tableLines/4; n++ {
				if s.Behind() || s.shared.behind.at.Load() != nil {
					t.Fatalf("behind with %d frozen tables, and %d lines more", len(s.view.frozen), s.active.source.Info().Lines)
				}
				_, _, err := s.Append(testBatch(n))
				must(t, err)
			}
			if hurried := s.shared.behind.at.Load() != nil; s.Behind() != c.want || hurried != c.want {
				t.Fatalf("with a table and a quarter, senders wait: %v, and the seal is hurried: %v", s.Behind(), hurried)
			}
			settle(t, s)
			if s.Behind() {
				t.Fatal("senders are held back, though no table waits")
			}
		})
	}
}

func TestOnlyAppendsThatFollowEachOtherMakeATurn(t *testing.T) {
	var run appendRun
	now := time.Now()
	const each = workFor / 2
	for i, c := range []struct{ rest, want time.Duration }{{0, 0}, {0, each}, {0, workFor}, {workFor, 0}, {workFor, 0}, {0, each}} {
		now = now.Add(c.rest)
		if got := run.worked(now); got != c.want {
			t.Errorf("before append %d the turn has lasted %v, want %v", i, got, c.want)
		}
		now = now.Add(each)
		run.ended = now
	}
}
