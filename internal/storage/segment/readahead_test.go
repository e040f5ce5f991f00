package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestReadingInOrderReadsAhead(t *testing.T) {
	t.Parallel()
	const batches, first = 300, 10
	var want []*line.Batch
	for number := range batches {
		records := make([]line.Record, 1+minReadAheadLines/batches)
		for i := range records {
			records[i] = line.Record{Time: int64(i), Message: fmt.Sprint("order ", number, "-", i)}
		}
		want = append(want, newBatch(uint64(number), records))
	}
	file := &countedReader{Reader: bytes.NewReader(fileOf(t, memtableOf(t, first, want).Snapshot()))}
	s, err := Open(file, file.Size())
	if err != nil {
		t.Fatal(err)
	}
	read := func(positions ...line.Pos) (fromDisk bool) {
		t.Helper()
		before := file.reads
		got, err := s.Batches(positions)
		if err != nil || len(got) != len(positions) {
			t.Fatalf("%v gave %d batches: %v", positions, len(got), err)
		}
		for i, b := range got {
			if w := want[positions[i]-first]; b.ID != w.ID || !bytes.Equal(b.Payload, w.Payload) {
				t.Fatalf("position %d has another batch", positions[i])
			}
			b.ID = line.BatchID{} // the caller may change it
		}
		return file.reads > before
	}
	rebuilds := 0
	for pos := line.Pos(first); pos+2 < first+batches; pos += 2 {
		if read(pos, pos+2) {
			rebuilds++
		}
	}
	if rebuilds > 20 {
		t.Errorf("149 reads in order went to the file %d times", rebuilds)
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for range 30 {
		pos := first + line.Pos(rng.IntN(batches-20))
		read(pos, pos+line.Pos(rng.IntN(20)), pos+10)
	}
}
