package serve

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestOnlyAListOfEveryDatasetCanBeOutOfDate(t *testing.T) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	st, err := store.NewShared(store.SharedConfig{FS: vfs.NewMem(), Manual: true}).Open("/shard", nil)
	must(err)
	defer st.Close()
	b := &line.Batch{Lines: 1, Arrival: 1, Payload: segment.EncodeBatch([]line.Record{{Message: "paid"}})}
	b.Dataset = line.DatasetNamed("payments")
	_, _, err = st.Append(b)
	must(err)
	for range 2 { // in memory, and then in a segment
		snapshot, err := st.Snapshot()
		must(err)
		for list, want := range map[line.DatasetList]bool{"default": false, "default;": true, "default;trial": true, "default;payments": false, "default,payments;": false} {
			if got := new(datasetCache).isOutOfDate(list, snapshot); got != want {
				t.Errorf("%q is out of date: %v", list, got)
			}
		}
		snapshot.Release()
		must(st.Flush())
	}
}
