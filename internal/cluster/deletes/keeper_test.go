package deletes_test

import (
	"log/slog"
	"testing"

	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestADeleteCarriesTheHorizonOfItsTimeToTheNodes(t *testing.T) {
	record, err := deletion.Decode(deletion.Encode([]line.Key{{Time: 1}}))
	if err != nil {
		t.Fatal(err)
	}
	keeper := deletes.NewKeeper(t.TempDir(), deletes.Sources{}, slog.New(slog.DiscardHandler))
	if err := keeper.Store(record); err != nil {
		t.Fatal(err)
	}
	m := new(shardmap.Map)
	for _, step := range []struct {
		horizon, removed int64
		record           *deletion.Record
		deletes          int
	}{
		{horizon: 0},
		{horizon: 10, record: record, deletes: 1, removed: 10},
		{horizon: 10, deletes: 1, removed: 10},
		{horizon: 20, record: record, deletes: 1, removed: 10},
		{horizon: 20, deletes: 2, removed: 20},
	} {
		m.Horizon = step.horizon
		m.AddDeletion(step.record, 100)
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

func TestDeletesThatFindNoLineLeaveRoomForThoseThatDo(t *testing.T) {
	m := new(shardmap.Map)
	for range shardmap.MaxDeletions {
		m.Horizon++
		m.AddDeletion(nil, m.Horizon)
	}
	if m.RoomForDeletion(0) == nil || m.RoomForDeletion(40) != nil {
		t.Errorf("room for no line: %v; for one: %v", m.RoomForDeletion(0), m.RoomForDeletion(40))
	}
}
