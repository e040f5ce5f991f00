package deletes_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestMarksCoverEveryDeleteOrFail(t *testing.T) {
	m, unfetched := new(shardmap.Map), map[deletion.ID]*deletion.Record{}
	var mu sync.Mutex
	list := func(batch byte) *deletion.Record {
		r, err := deletion.Decode(deletion.Encode([]line.Key{{ID: line.ID{Batch: line.BatchID{batch}}}}))
		if err != nil {
			t.Fatal(err)
		}
		m.Deletions = append(m.Deletions, shardmap.Deletion{ID: r.ID(), Lines: 1, Bytes: len(r.Bytes())})
		return r
	}
	marks := deletes.NewMarks(func(_ context.Context, _ *shardmap.Map, id deletion.ID) (*deletion.Record, error) {
		mu.Lock()
		defer mu.Unlock()
		defer delete(unfetched, id)
		if unfetched[id] == nil {
			return nil, errors.New("nobody gives it")
		}
		return unfetched[id], nil
	}, func(id line.BatchID) uint64 { return uint64(id[0]) })

	first, second := list(9), list(4)
	unfetched[first.ID()] = first
	if _, err := marks.Of(t.Context(), m); err == nil {
		t.Error("a record is lacking, and that is no error")
	}
	unfetched[second.ID()] = second
	if got, err := marks.Of(t.Context(), m); err != nil || !slices.Equal(got, []uint64{4, 9}) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestMarksGoOnWithoutARecordThatWasGivenUp(t *testing.T) {
	marks := deletes.NewMarks(func(context.Context, *shardmap.Map, deletion.ID) (*deletion.Record, error) {
		return nil, errors.New("nobody gives it")
	}, nil)
	if _, err := marks.Of(t.Context(), &shardmap.Map{Deletions: []shardmap.Deletion{{Lines: 1, Lost: true}}}); err != nil {
		t.Error(err)
	}
}

func TestMarksOfManyDeletesComeWithinARequestsWaitBesideAFrozenNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		record, err := deletion.Decode(deletion.Encode([]line.Key{{}}))
		if err != nil {
			t.Fatal(err)
		}
		m := new(shardmap.Map)
		for i := range 1000 {
			m.Deletions = append(m.Deletions, shardmap.Deletion{ID: deletion.ID{byte(i), byte(i >> 8)}, Lines: 1})
		}
		marks := deletes.NewMarks(func(ctx context.Context, _ *shardmap.Map, id deletion.ID) (*deletion.Record, error) {
			if id[0]%3 == 0 {
				time.Sleep(200 * time.Millisecond)
			}
			return record, ctx.Err()
		}, func(line.BatchID) uint64 { return 0 })
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		if got, err := marks.Of(ctx, m); err != nil || len(got) != 1000 {
			t.Errorf("got %d marks, and %v", len(got), err)
		}
	})
}
