package deletion

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func key(batch byte, index uint32, time int64) line.Key {
	return line.Key{Time: time, ID: line.ID{Batch: line.BatchID{batch}, Index: index}}
}

// stored is a record of version 1, which every later release must read.
const stored = "534c444c01" +
	"010000000000000000000000000000000000000000000000" + "1400000000000000" + "02" + "0000" + "ff0f" +
	"020000000000000000000000000000000000000000000000" + "fbffffffffffffff" + "01" + "0700"

func TestARecordHasExactlyItsLines(t *testing.T) {
	data := Encode([]line.Key{key(2, 7, -5), key(1, 4095, 10), key(1, 0, 20), key(2, 7, -5)})
	if hex.EncodeToString(data) != stored {
		t.Fatalf("encoded as %x", data)
	}
	r, err := Decode(data)
	if err != nil || r.Lines() != 3 || len(r.offsets) != 2 {
		t.Fatalf("decoded as %+v, %v", r, err)
	}
	other, _ := Decode(Encode([]line.Key{key(1, 3, 15), key(1, 4095, 10)}))
	set := Set{r, other}
	for batch, want := range [][]uint32{nil, {0, 3, 4095}, {7}, nil} {
		if got := set.Indexes(line.BatchID{byte(batch)}); !slices.Equal(got, want) {
			t.Errorf("batch %d has %v deleted, want %v", batch, got, want)
		}
	}
	if len(set.During(-4, 14)) != 0 || len(set.During(15, 15)) != 1 || len(set.During(10, 20)) != 2 {
		t.Error("During picks the wrong records")
	}
}

func FuzzDecode(f *testing.F) {
	for _, sample := range []string{stored, storedWithRule} {
		data, _ := hex.DecodeString(sample)
		for end := range len(data) + 1 {
			f.Add(data[:end])
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := Decode(data)
		if err != nil {
			return
		}
		lines := 0
		for _, offset := range r.offsets {
			lines += len(r.appendIndexes(nil, line.BatchID(data[offset:])))
		}
		if lines != r.Lines() {
			t.Errorf("the batches have %d lines, and the record %d", lines, r.Lines())
		}
	})
}
