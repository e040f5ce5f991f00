package deletion_test

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

func TestACopyHasATombstoneForJustTheLinesThatAWholeRecordDeletes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		moment := rapid.Int64Range(1, 9)
		scope := deletion.Scope{Before: moment.Draw(t, "before"), From: moment.Draw(t, "from"), To: moment.Draw(t, "to")}
		var batches []*line.Batch
		var listed []line.Key
		lines := map[*line.Batch][]line.Record{}
		for n := range byte(4) {
			b := &line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{n}, MinTime: moment.Draw(t, "time")}, Arrival: moment.Draw(t, "arrival")}
			for i := range uint32(3) {
				b.MaxTime = b.MinTime + int64(i)
				lines[b] = append(lines[b], line.Record{Time: b.MaxTime, Message: rapid.SampledFrom([]string{"secret", "other"}).Draw(t, "message")})
				if rapid.IntRange(0, 4).Draw(t, "listed") == 4 {
					listed = append(listed, line.Key{Time: b.MaxTime, ID: line.ID{Batch: b.ID, Index: i}})
				}
			}
			batches = append(batches, b)
		}
		whole, err := deletion.New(deletion.Rule{Scope: scope, Filter: deletion.Filter{Query: syntax.MustParse("secret")}}, slices.Clone(listed), nil)
		if err != nil {
			t.Fatal(err)
		}

		page, set := batches[rapid.IntRange(0, 3).Draw(t, "first"):], deletion.Set{deletion.OfTombstones(20)}
		if data := whole.Concerning(page); data != nil {
			part, err := deletion.Decode(data)
			if err == nil {
				part, err = part.Unlock(nil)
			}
			if err != nil {
				t.Fatal(err)
			}
			set = append(set, part)
		}
		for _, b := range page {
			copied := slices.Clone(lines[b])
			if _, _, _, err := set.Blank(b, copied); err != nil {
				t.Fatal(err)
			}
			for i, l := range lines[b] {
				deleted := slices.Contains(listed, line.Key{Time: l.Time, ID: line.ID{Batch: b.ID, Index: uint32(i)}}) ||
					l.Message == "secret" && b.Arrival < scope.Before && scope.From <= l.Time && l.Time < scope.To
				if deletion.IsTombstone(&copied[i]) != deleted || !deleted && !reflect.DeepEqual(copied[i], l) {
					t.Fatalf("%+v became %+v", l, copied[i])
				}
			}
		}
	})
}
