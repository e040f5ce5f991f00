package store

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestManyReplicasShareTheMemoryOfAFewTables(t *testing.T) {
	const fullTables, replicas, batches = 2, 20, 10
	shared := NewShared(SharedConfig{FS: vfs.NewMem(), Manual: true, FullTables: fullTables})
	defer shared.Close()
	var stores []*Store
	for i := range replicas {
		s, err := shared.Open(fmt.Sprint("/shard", i), nil)
		must(t, err)
		defer s.Close()
		stores = append(stores, s)
		if len(stores) <= fullTables && shared.tableShare() != 1 {
			t.Errorf("each of %d replicas has %v of a table", len(stores), shared.tableShare())
		}
	}
	records := make([]line.Record, 1000)
	for n := range batches {
		for i := range records {
			records[i] = line.Record{Time: int64(n*len(records) + i), Message: "a"}
		}
		held := 0.0
		for _, s := range stores {
			_, _, err := s.Append(newBatch(n, records))
			must(t, err)
			held += s.memtable.Fullness()
		}
		if held > fullTables {
			t.Fatalf("the active tables are as large as %.1f full ones", held)
		}
	}
}
