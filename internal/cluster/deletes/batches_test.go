package deletes_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestMarksCoverEveryDeleteOrFail(t *testing.T) {
	m, unfetched := new(shardmap.Map), map[deletion.ID]*deletion.Record{}
	list := func(batch byte) *deletion.Record {
		r, err := deletion.Decode(deletion.Encode([]line.Key{{ID: line.ID{Batch: line.BatchID{batch}}}}))
		if err != nil {
			t.Fatal(err)
		}
		m.Deletions = append(m.Deletions, shardmap.Deletion{ID: r.ID(), Lines: 1, Bytes: len(r.Bytes())})
		return r
	}
	marks := deletes.NewMarks(func(_ context.Context, _ *shardmap.Map, id deletion.ID) (*deletion.Record, error) {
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
