package ingest

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/replication/replica"
)

func TestAReceiptLeavesNoMarkAndIsNoRepeatedLine(t *testing.T) {
	for dataset, counts := range map[line.Dataset]bool{0: true, line.Receipts: false} {
		s, repeated := newScene(t), false
		s.router.Saved, s.router.OnRepeat = new(replica.SavedMarks), func(uint32) { repeated = true }
		s.router.Start(0, time.Second, &line.Batch{Lines: 1, Dataset: dataset, Arrival: 5}, func(err error) { s.outcome = err })
		s.confirm(1, 1, 1, 1)
		s.confirm(2, 1, 1, 1)
		s.expect(nil)
		if marked := len(s.router.Saved.Of(0)) > 0; marked != counts || repeated != counts {
			t.Errorf("a batch of the dataset %d leaves marks: %v, and counts as repeated: %v", dataset, marked, repeated)
		}
	}
}
