package store

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func openForBulk(t *testing.T, fs vfs.FS, manual bool) *Store {
	shared := NewShared(SharedConfig{FS: fs, Manual: manual, SealLines: 8, PileBytes: 1 << 20})
	s, err := shared.Open(testDir, nil)
	must(t, err)
	t.Cleanup(func() {
		_ = s.Close()
		shared.Close()
		if shared.piles.promised != 0 || shared.piles.used != 0 {
			t.Errorf("%d bytes are still promised, and %d used", shared.piles.promised, shared.piles.used)
		}
	})
	return s
}

// loadTables appends and syncs batches, from the given one on, until so many more tables are full. It returns the next batch.
func loadTables(t *testing.T, s *Store, next, tables int, pause time.Duration) int {
	for ; tables > 0; next++ {
		_, _, err := s.Append(testBatch(next))
		must(t, err)
		_, err = s.Sync()
		must(t, err)
		if s.memtable.Info().Batches() == 0 {
			tables--
		}
		time.Sleep(pause)
		synctest.Wait()
	}
	return next
}

func expectParts(t *testing.T, s *Store, segments, frozen int) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.view.files) != segments || len(s.view.frozen) != frozen {
		t.Fatalf("got %d segments and %d frozen tables, want %d and %d", len(s.view.files), len(s.view.frozen), segments, frozen)
	}
}

func TestABulkLoadIsSealedAsOneSegmentWhenItEnds(t *testing.T) {
	ends := map[string]func(t *testing.T, s *Store, batches int){
		"a pause": func(*testing.T, *Store, int) { time.Sleep(3 * reviewPileEvery) },
		"a flush": func(t *testing.T, s *Store, _ int) { must(t, s.Flush()) },
		"a search": func(t *testing.T, s *Store, batches int) {
			checkHolds(t, s, upTo(batches))
			time.Sleep(reviewPileEvery)
		},
	}
	for name, end := range ends {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := openForBulk(t, vfs.NewMem(), false)
				batches := loadTables(t, s, 0, 2+maxTables, 0)
				expectParts(t, s, 0, 2+maxTables)
				if s.Behind() || s.Writable() != nil {
					t.Fatalf("on a pile, Behind = %v and Writable = %v", s.Behind(), s.Writable())
				}
				end(t, s, batches)
				synctest.Wait()
				expectParts(t, s, 1, 0)
				checkHolds(t, s, upTo(batches))
			})
		})
	}
}

func TestTablesAreSealedOneByOneWhileSearchedOrSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openForBulk(t, vfs.NewMem(), false)
		next := loadTables(t, s, 0, 2, quickFill)
		expectParts(t, s, 2, 0)
		_, _, err := s.Append(testBatch(next))
		must(t, err)
		checkHolds(t, s, upTo(next+1))
		loadTables(t, s, next+1, 2, 0)
		expectParts(t, s, 4, 0)
	})
}

func TestABulkLoadThatOutrunsSealingIsSlowedAndThenRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openForBulk(t, vfs.NewMem(), true)
		next, tables := 0, 0
		for ; !s.Behind(); tables++ {
			next = loadTables(t, s, next, 1, 0)
		}
		if tables < mergeGain/2 || s.Writable() != nil {
			t.Fatalf("behind at %d tables, with Writable = %v", tables, s.Writable())
		}
		for ; s.Writable() == nil; tables++ {
			next = loadTables(t, s, next, 1, 0)
		}
		if tables > 4*mergeGain {
			t.Fatalf("took %d tables", tables)
		}
		settle(t, s)
		if s.Behind() || s.Writable() != nil {
			t.Fatalf("once sealed, Behind = %v and Writable = %v", s.Behind(), s.Writable())
		}
		checkHolds(t, s, upTo(next))
	})
}

func TestPilesSurviveARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := openForBulk(t, fs, false)
		batches := loadTables(t, s, 0, 2*mergeGain, 0)
		must(t, s.Close())
		checkHolds(t, openForBulk(t, fs, false), upTo(batches))
	})
}

func TestCrashAtEveryOperationOfABulkLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches = 45
		fs, rng := vfs.NewMem(), rand.New(rand.NewPCG(1, 0))
		s := openForBulk(t, fs, true)
		confirmed := 0
		fs.SetHook(func(op vfs.Op, path string) error {
			if op != vfs.OpRead && op != vfs.OpOpen {
				checkRecovery(t, fmt.Sprint("before ", op, path), fs.Crash(rng), confirmed)
			}
			return nil
		})
		defer fs.SetHook(nil)
		for n := range batches {
			_, _, err := s.Append(testBatch(n))
			must(t, err)
			s.SaveState([]byte(strconv.Itoa(n + 1)))
			if rng.IntN(4) == 0 {
				_, err = s.Sync()
				must(t, err)
				confirmed = n + 1
			}
			settle(t, s)
		}
		must(t, s.Flush())
		if s.Stats().Segments > 3 {
			t.Errorf("%d segments: the tables were not piled up", s.Stats().Segments)
		}
		checkRecovery(t, "at the end", fs.Crash(nil), batches)
	})
}
