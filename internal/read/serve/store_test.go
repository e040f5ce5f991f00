package serve

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const streamLines = 30_000

// streamStore has batches that overlap in time. Those in long have far longer lines.
func streamStore(t *testing.T, long ...int) *store.Store {
	host := store.NewShared(store.SharedConfig{FS: vfs.NewMem(), Manual: true, SealLines: 4000})
	t.Cleanup(host.Close)
	st, err := host.Open("/shard", nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { st.Close() })
	const batchLines = 200
	for n := range streamLines / batchLines {
		records := make([]line.Record, batchLines)
		for i := range records {
			records[i] = line.Record{Time: int64(n*batchLines + 2*i + 1), Message: fmt.Sprint("line ", n, " ", i)}
			if slices.Contains(long, n) {
				records[i].Message += strings.Repeat(" long", 800)
			}
		}
		b := line.Batch{Lines: batchLines, Payload: segment.EncodeBatch(records)}
		b.ID[0], b.MinTime, b.MaxTime = byte(n+1), records[0].Time, records[batchLines-1].Time
		_, _, err = st.Append(&b)
		if err == nil {
			_, err = st.Sync()
		}
		for worked := true; worked && err == nil; {
			worked, err = st.Step()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return st
}
