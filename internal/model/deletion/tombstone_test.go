package deletion

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestAnErasedLineStaysHiddenWithoutItsRecord(t *testing.T) {
	r, err := Decode(Encode([]line.Key{{ID: line.ID{Index: 0}}, {ID: line.ID{Index: 1}}}))
	if err != nil {
		t.Fatal(err)
	}
	b, records := new(line.Batch), []line.Record{{Message: "secret"}, {}, {}, {Message: "kept"}} // The second is as 0.3.0 erased it.
	if deleted, changed, hadText, _ := (Set{r}).Blank(b, records); deleted != 2 || changed != 2 || hadText != 1 {
		t.Errorf("%d deleted, %d changed, %d with text", deleted, changed, hadText)
	}
	if deleted, changed, _, _ := (Set{}).Blank(b, records); deleted != 2 || changed != 0 {
		t.Errorf("without the record, %d are deleted and %d changed", deleted, changed)
	}
}
