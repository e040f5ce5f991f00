package store

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// flood appends batches, with no time between them and no search, until the store has so many more full tables or is not writable.
func flood(t *testing.T, s *Store, tables int) {
	records := make([]line.Record, 10_000)
	for n := int(s.End()); tables > 0 && s.Writable() == nil; n++ {
		for i := range records {
			records[i] = line.Record{Time: int64(n*len(records) + i), Message: fmt.Sprint("line ", i%10)}
		}
		_, _, err := s.Append(newBatch(n, records))
		must(t, err)
		if s.memtable.Info().Batches() == 0 {
			tables--
		}
		synctest.Wait()
	}
}

// The store has a node's settings, and no memory limit.
func TestAFloodOfWritesKeepsFewTablesInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := NewShared(SharedConfig{FS: vfs.NewMem()})
		defer shared.Close()
		s, err := shared.Open(testDir, nil)
		must(t, err)
		defer s.Close()
		waiting := func() int {
			s.mu.Lock()
			defer s.mu.Unlock()
			return len(s.view.frozen)
		}

		flood(t, s, 2)
		if got := waiting(); got != 0 {
			t.Errorf("%d full tables stay in memory, though they could be sealed", got)
		}

		for range cap(shared.sealSlots) { // as other stores' work may
			shared.sealSlots <- struct{}{}
		}
		flood(t, s, maxTables)
		if got := waiting(); got != busyTables || !s.Behind() || s.Writable() == nil {
			t.Errorf("%d tables wait to be sealed, with Behind = %v and Writable = %v", got, s.Behind(), s.Writable())
		}
	})
}
