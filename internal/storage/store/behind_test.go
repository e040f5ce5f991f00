package store

import (
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestSendersWaitExactlyWhileTooMuchIsUnsealed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const tableLines = 16
		h := NewShared(SharedConfig{FS: vfs.NewMem(), Manual: true, SealLines: tableLines})
		s, err := h.Open(testDir, nil)
		must(t, err)
		defer s.Close()
		var batches, activeLines int
		var short, searched bool
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for n := rapid.IntRange(1, 4).Draw(t, "batches"); n > 0 && len(s.view.frozen) < maxTables; n-- {
					_, _, err := s.Append(testBatch(batches))
					must(t, err)
					if activeLines += len(testRecords(batches)); activeLines >= tableLines {
						activeLines = 0
					}
					batches++
				}
			},
			"seal": func(t *rapid.T) {
				_, err := s.seal()
				must(t, err)
			},
			"memory": func(t *rapid.T) {
				room := rapid.SampledFrom([]int64{0, inFlightBytes - 1, inFlightBytes, 1 << 30}).Draw(t, "room")
				h.SetCacheRoom(room)
				short = room < inFlightBytes
			},
			"searches": func(t *rapid.T) {
				after := rapid.SampledFrom([]time.Duration{-recentFor, time.Hour}).Draw(t, "last search")
				h.searched.at.Store(new(time.Now().Add(after)))
				searched = after > 0
			},
			"": func(t *rapid.T) {
				frozen := len(s.view.frozen)
				if want := frozen > 1 || frozen == 1 && activeLines >= tableLines/4 && (short || searched); s.Behind() != want {
					t.Fatalf("with %d frozen tables and %d lines more, Behind = %v", frozen, activeLines, !want)
				}
			},
		})
	})
}

func TestShortMemoryHoldsSendersOfTablesOfRealSize(t *testing.T) {
	s, err := NewShared(SharedConfig{FS: vfs.NewMem(), Manual: true}).Open(testDir, nil)
	must(t, err)
	defer s.Close()
	s.shared.SetCacheRoom(0)
	records := make([]line.Record, 1000)
	for i := range records {
		records[i].Message = "paid " + strconv.Itoa(i)
	}
	for n := 0; !s.Behind(); n++ {
		_, _, err := s.Append(newBatch(n, records))
		must(t, err)
	}
	quarter, more := s.view.frozen[0].source.Info().Lines/4, s.active.source.Info().Lines
	if len(s.view.frozen) != 1 || max(more-quarter, quarter-more) > int64(len(records)) {
		t.Errorf("senders wait at %d frozen tables and %d lines more, want one and about %d", len(s.view.frozen), more, quarter)
	}
}
