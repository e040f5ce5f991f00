package host

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

func TestAReplicaThatLacksADeleteDoesNotDenyAFirstTry(t *testing.T) {
	shared := store.NewShared(store.SharedConfig{})
	defer shared.Close()
	s, err := shared.Open(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	ref := line.BatchRef{ID: line.BatchID{1}, MinTime: 1}
	_, _, err = s.AppendUnlessHeld(&line.Batch{BatchRef: ref, MaxTime: 1, Lines: 1, Payload: segment.EncodeBatch([]line.Record{{Time: 1, Message: "paid"}})}, 0)
	if err != nil {
		t.Fatal(err)
	}
	snapshot, err := s.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Release()
	answer := &msg.Held{Proven: true}
	err = lookFor(snapshot, &msg.AskHeld{Intact: 1}, ref, answer)
	if err != nil || answer.Any || !answer.Undecided {
		t.Errorf("it answers %+v, %v", answer, err)
	}
}

func TestASurveyCoversABatchThatOnlyADeleteLists(t *testing.T) {
	shared := store.NewShared(store.SharedConfig{})
	defer shared.Close()
	s, err := shared.Open(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	record, err := deletion.Decode(deletion.Encode([]line.Key{{Time: 5}, {Time: 20, ID: line.ID{Batch: line.BatchID{1}}}}))
	if err != nil {
		t.Fatal(err)
	}
	s.Delete(deletion.Set{record})
	snapshot, err := s.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Release()
	answer := new(msg.Held)
	err = listTimes(s, snapshot, 10, answer)
	if err != nil || len(answer.Ahead) != 1 || !answer.Ahead[0].Has(20) || answer.Ahead[0].Has(10) {
		t.Errorf("it answers %+v, %v", answer, err)
	}
}
