package segment

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
)

// FuzzPayload gives the decoders any bytes, under a right checksum.
func FuzzPayload(f *testing.F) {
	for _, payload := range [][]byte{readSample(f, "payload-v1"), EncodeBatch(sampleRecords()[0][:5])} {
		f.Add(payload[:len(payload)-codec.ChecksumSize])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		records, err := DecodeBatch(codec.Seal(slices.Clone(body), 0))
		if err != nil {
			return
		}
		again, err := DecodeBatch(EncodeBatch(records))
		if err != nil || !slices.EqualFunc(records, again, sameRecord) {
			t.Fatalf("the records changed on their way through a payload: %v", err)
		}
	})
}

// FuzzSegment requires that a file which passes its checks can be read whole.
func FuzzSegment(f *testing.F) {
	f.Add(readSample(f, "segment-v1"))
	f.Add(fileOf(f, sampleSource(f)))
	f.Add(denseFileOf(f, sampleSource(f)))
	f.Fuzz(func(t *testing.T, file []byte) {
		s, err := Open(bytes.NewReader(file), int64(len(file)))
		if err != nil {
			return
		}
		lines, err := scanAll(t, s.Scan(NewPlan(syntax.MustParse("*").Plan), allKeys, true), true)
		if s.Verify() == nil && (err != nil || int64(len(lines)) != s.Info().Lines) {
			t.Fatalf("%d of %d lines: %v", len(lines), s.Info().Lines, err)
		}
	})
}

// FuzzSearch stores a value often enough to make a group, and once more as text.
func FuzzSearch(f *testing.F) {
	f.Add("order 88-4123 took 30ms", "88-4123")
	f.Add("/x%2F88-4123", "*8-41*")
	f.Add("007", "a:>6")
	f.Fuzz(func(t *testing.T, value, source string) {
		q, err := syntax.Parse(source)
		if err != nil {
			return
		}
		records := slices.Repeat([]line.Record{{Message: value, Fields: []line.Field{{Name: "a", Value: value}}}}, 40)
		records = append(records, line.Record{Message: "other " + value})
		var want uint64
		for i := range records {
			if q.Match(&records[i]) {
				want++
			}
		}
		table := memtableOf(t, 1, []*line.Batch{newBatch(0, records)}).Snapshot()
		for _, s := range []Source{table, segmentOf(t, table)} {
			var got Counts
			if err := finish(s.Count(NewPlan(q.Plan), 0, 1, &got)); err != nil || got.Buckets[Bucket{}] != want {
				t.Fatalf("%v matches, want %d: %v", got.Buckets, want, err)
			}
		}
	})
}
