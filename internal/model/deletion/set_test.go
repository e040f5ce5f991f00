package deletion

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestAListedBatchIsFoundByTheStartOfItsID(t *testing.T) {
	record, err := Decode(Encode([]line.Key{{Time: 5, ID: line.ID{Batch: line.BatchID{1, 2, 3}}}, {Time: 5, ID: line.ID{Batch: line.BatchID{1, 4, 3}}}}))
	if err != nil {
		t.Fatal(err)
	}
	for second, want := range []bool{false, false, true, false, true, false} {
		if got, err := (Set{record}).ListsAnyWith([]byte{1, byte(second)}, 0, 9); got != want || err != nil {
			t.Errorf("the prefix 1, %d gives %v (%v)", second, got, err)
		}
	}
}
