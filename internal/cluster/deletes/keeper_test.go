package deletes_test

import (
	"log/slog"
	"testing"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestADeleteCarriesTheHorizonOfItsTimeToTheNodes(t *testing.T) {
	record, err := deletion.Decode(deletion.Encode([]line.Key{{Time: 1}}))
	if err != nil {
		t.Fatal(err)
	}
	keeper := deletes.NewKeeper(t.TempDir(), deletes.Sources{}, (*creds.Member)(nil), slog.New(slog.DiscardHandler))
	if err := keeper.Store(record); err != nil {
		t.Fatal(err)
	}
	m := new(shardmap.Map)
	for _, step := range []struct {
		horizon, removed int64
		record           *deletion.Record
		deletes          int
	}{
		{horizon: 10, record: record, deletes: 1, removed: 10},
		{horizon: 20, record: record, deletes: 1, removed: 10},
		{horizon: 20, deletes: 2, removed: 20},
	} {
		m.Horizon = step.horizon
		if step.record != nil {
			m.AddDeletion(step.record, 100)
		} else { // An earlier release listed a delete that found no line without a record.
			m.Deletions = append(m.Deletions, shardmap.Deletion{Horizon: step.horizon})
		}
		sent := new(shardmap.Map)
		for _, d := range m.Deletions {
			var got shardmap.Deletion
			if err := pb.Decode(pb.Append(nil, &d), &got); err != nil {
				t.Fatal(err)
			}
			sent.Deletions = append(sent.Deletions, got)
		}
		if held := keeper.Held(sent); len(held) != step.deletes || held.Horizon() != step.removed {
			t.Fatalf("%+v: a node holds %d deletes, with the horizon %d", step, len(held), held.Horizon())
		}
	}
}

// Barriers, backups, the archive and reports of erasure all take a set of N deletes to be the first N.
func TestANodeAppliesNoDeleteAfterOneWhoseRecordItLacks(t *testing.T) {
	t.Parallel()
	keeper := deletes.NewKeeper(t.TempDir(), deletes.Sources{}, (*creds.Member)(nil), slog.New(slog.DiscardHandler))
	m, records := new(shardmap.Map), deletion.Set{}
	for at := range int64(4) {
		r, err := deletion.Decode(deletion.Encode([]line.Key{{Time: at}}))
		if err != nil {
			t.Fatal(err)
		}
		m.AddDeletion(r, at)
		records = append(records, r)
	}
	for _, step := range []struct{ arrives, applied int }{{1, 0}, {3, 0}, {0, 2}} {
		if err := keeper.Store(records[step.arrives]); err != nil {
			t.Fatal(err)
		}
		if held := keeper.Held(m); !held.Equal(records[:step.applied]) {
			t.Errorf("once record %d has come, the node applies %d deletes, and not the first %d", step.arrives, len(held), step.applied)
		}
	}
	m.SetLost(true, records[2].ID())
	if held := keeper.Held(m); len(held) != len(records) {
		t.Errorf("the lacking record has been given up, and the node applies %d deletes", len(held))
	}
}

func TestDeletesThatFindNoLineLeaveRoomForThoseThatDo(t *testing.T) {
	record := func(before int64, lines ...line.Key) *deletion.Record {
		r, err := deletion.New(deletion.Rule{Scope: deletion.Scope{Before: before}, Filter: deletion.Filter{Query: syntax.MustParse("a")}}, lines, nil)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	m := new(shardmap.Map)
	for i := range int64(shardmap.MaxDeletions) {
		m.AddDeletion(record(i), i)
	}
	if none, one := m.RoomForDeletion(record(-1)), m.RoomForDeletion(record(-1, line.Key{})); none == nil || one != nil {
		t.Errorf("room for no line: %v; for one: %v", none, one)
	}
}
