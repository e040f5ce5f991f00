package segment

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/block"
)

// The pins of one block share its text pages, which whoever needs one first
// loads. This is for the race detector.
func TestPinsOfLongLinesAreReadFromManyGoroutines(t *testing.T) {
	records := make([]line.Record, 600)
	for i := range records {
		word := fmt.Sprintf("%c%c ", 'g'+i/26, 'a'+i%26)
		records[i] = line.Record{Time: int64(i), Message: strings.Repeat(word, 300)}
	}
	var m model
	m.add(records, false)
	scan := segmentOf(t, nil, memtableOf(t, 1, m.batches)).Scan(NewPlan(query.MustParse("*")), allKeys, false)
	defer scan.Close()
	var pins []Pin
	for len(pins) < len(records) {
		if step, err := scan.Next(); err != nil || step == Done {
			t.Fatalf("the scan ended after %d lines: %v", len(pins), err)
		} else if step == Found {
			pins = append(pins, scan.Pin())
		}
	}
	if head := pins[0].view.Patterns.At(0); len(head) >= len(records[0].Message) {
		t.Fatal("the block has no text pages")
	}
	const readers = 4
	var wg sync.WaitGroup
	for first := range readers {
		wg.Go(func() {
			var reader block.Reader
			var got line.Record
			for i := first; i < len(pins); i += readers {
				if err := pins[i].Record(&reader, &got); err != nil || got.Message != records[i].Message {
					t.Errorf("line %d is %.20q: %v", i, got.Message, err)
				}
			}
		})
	}
	wg.Wait()
}
