package segment

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/race"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// floodAfterAQuietSpell returns a segment of tiny batches, and then of large ones with one line each.
func floodAfterAQuietSpell(t *testing.T, large int, message func(number int) string) (Segment, []*line.Batch) {
	const tiny = 300
	var batches []*line.Batch
	for number := range tiny + large {
		record := line.Record{Time: int64(number), Message: "tiny"}
		if number >= tiny {
			record.Message = message(number)
		}
		batches = append(batches, newBatch(uint64(number), []line.Record{record}))
	}
	file := fileOf(t, memtableOf(t, 1, batches).Snapshot())
	s, err := Open(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	return s, batches
}

func TestLargeBatchesAreNotAllDecodedAtOnce(t *testing.T) {
	short.Skip(t)
	race.Skip(t, race.MeasuresMemory)
	const large = 200
	s, _ := floodAfterAQuietSpell(t, large, func(number int) string { return fmt.Sprint(number, strings.Repeat("z", 1<<20)) })
	before, enough := liveHeap(), errors.New("enough")
	err := s.(batchReader).readBatches(s.Info().Positions(), nil, func(_ line.Pos, _ *line.Batch, records []line.Record) error {
		if records[0].Message == "tiny" {
			return nil
		}
		if held := liveHeap() - before; held > (large-50)<<20 {
			t.Errorf("%d MiB are held for the first of %d batches of 1 MiB", held>>20, large)
		}
		return enough
	})
	if !errors.Is(err, enough) {
		t.Fatal(err)
	}
}

func TestBatchesStopsAtItsLimit(t *testing.T) {
	t.Parallel()
	random, noise := rand.NewChaCha8([32]byte{}), make([]byte, 1<<19)
	s, want := floodAfterAQuietSpell(t, 80, func(int) string {
		_, _ = random.Read(noise) // it cannot fail
		return hex.EncodeToString(noise)
	})
	for left := s.Info().Positions(); len(left) > 0; {
		got, err := s.Batches(left)
		if err != nil || len(got) == 0 || len(got) == len(want) {
			t.Fatalf("got %d of %d batches: %v", len(got), len(want), err)
		}
		for i, b := range got {
			if w := want[left[i]-1]; b.ID != w.ID || !bytes.Equal(b.Payload, w.Payload) {
				t.Fatalf("position %d has another batch", left[i])
			}
		}
		left = left[len(got):]
	}
}
