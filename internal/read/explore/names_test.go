package explore

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestListingNamesStopsWithinAStep(t *testing.T) {
	host := store.NewShared(store.SharedConfig{FS: vfs.NewMem(), Manual: true})
	defer host.Close()
	st, err := host.Open("/shard", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer st.Close()
	records := make([]line.Record, 20_000)
	for i := range records {
		records[i] = line.Record{Time: 1, Fields: []line.Field{{Name: fmt.Sprint("name", i)}}}
	}
	batch := line.Batch{Lines: uint32(len(records)), MaxTime: 1, Payload: segment.EncodeBatch(records)}
	batch.ID[0], batch.MinTime = 1, 1
	_, _, appendErr := st.Append(&batch)
	_, syncErr := st.Sync()
	snapshot, err := st.Snapshot()
	if err := errors.Join(appendErr, syncErr, err); err != nil {
		t.Fatal(err)
	}
	defer snapshot.Release()

	errStop := errors.New("stop")
	job := newFieldsJob(&msg.ListFields{To: 2, Limit: len(records)}, snapshot, func() error { return errStop })
	defer job.Close()
	reply, err := job.Step()
	names, _ := job.names.List()
	if reply != nil || !errors.Is(err, errStop) || len(names) > len(records)/2 {
		t.Errorf("%v after %d names", err, len(names))
	}
}
