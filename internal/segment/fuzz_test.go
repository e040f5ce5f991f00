package segment

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/codec"
)

// The fuzzers put right the checksums of what they change. Otherwise they would
// never get past one, to the decoder behind it.

func fuzzRecords(lines int) (records []line.Record) {
	for i := range lines {
		records = append(records, line.Record{
			Time:    int64(i * i % 17),
			Message: fmt.Sprintf([]string{"order %d-%d failed", "GET /a/%x took %dms", "%d é %q"}[i%3], i*7919, i%5),
			Fields: []line.Field{
				{Name: "level", Value: []string{"info", "error"}[i%2]}, {Name: "host", Value: fmt.Sprint("web-", i%4)},
				{Name: "trace", Value: fmt.Sprintf("%016x", uint64(i)*0x9e3779b97f4a7c15)},
			}[:1+i%3],
		})
	}
	return records
}

// exercise reads a source in every way. Errors are fine: a panic is not.
func exercise(t *testing.T, s Source) {
	for _, text := range []string{"*", "order level:error", "host:=web-1 OR *ile*", "/\\d+ms/", "-trace:* 7919-1"} {
		q, err := query.Parse(text)
		must(t, err)
		scan := s.Scan(NewPlan(q), allKeys, len(text)%2 == 0)
		for step, err := scan.Next(); err == nil && step != Done; step, err = scan.Next() {
			if step == Found {
				_ = scan.Record(new(line.Record))
			}
		}
		scan.Close()
		_ = countAll(s, NewPlan(q), math.MinInt64, math.MaxInt64, &Counts{Step: 1 << 40, By: "host"})
	}
	_ = s.Fields(math.MinInt64, math.MaxInt64, func(string, int) bool { return true })
	entries, _ := s.Entries(nil, s.Info().First, 16)
	for _, e := range entries {
		_, _ = s.Find(e.BatchRef)
		_, _ = s.Batches([]line.Pos{e.Pos})
	}
}

// A payload that a memory table takes must be safe to search, and to seal.
func FuzzPayload(f *testing.F) {
	for _, lines := range []int{1, 7, 60} {
		payload := EncodeBatch(fuzzRecords(lines))
		f.Add(payload[:len(payload)-codec.ChecksumSize])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		payload := codec.Seal(slices.Clone(body), 0)
		records, err := DecodeBatch(payload)
		if err != nil || len(records) == 0 {
			return
		}
		b := newBatch(0, records)
		b.Payload = payload
		m := NewMemtable(1)
		must(t, m.Add(1, newBatch(1, fuzzRecords(5))))
		if m.Add(2, b) == nil {
			exercise(t, m.Snapshot())
			exercise(t, segmentOf(t, nil, m.Snapshot()))
		}
	})
}

// A segment with a few bytes changed gives errors or lines, and nothing worse.
func FuzzSegment(f *testing.F) {
	sound := fileOf(f, nil, memtableOf(f, 1, []*line.Batch{newBatch(0, fuzzRecords(40)), newBatch(1, fuzzRecords(3))}))
	var sections [][2]int
	for start := 0; start < len(sound); start++ {
		for end := start + codec.ChecksumSize + 1; end <= len(sound); end++ {
			if _, err := codec.Unseal(sound[start:end]); err == nil {
				sections, start = append(sections, [2]int{start, end}), end-1
				break
			}
		}
	}
	for _, s := range sections {
		f.Add(uint(s[0]), []byte{1})
	}
	f.Fuzz(func(t *testing.T, at uint, patch []byte) {
		file := slices.Clone(sound)
		copy(file[at%uint(len(file)):], patch)
		for _, s := range sections {
			codec.Seal(file[:s[1]-codec.ChecksumSize], s[0])
		}
		if s, err := Open(bytes.NewReader(file), int64(len(file)), nil); err == nil {
			_ = s.Verify()
			exercise(t, s)
		}
	})
}

// Any text comes back as it was stored, and is found as package query would find it.
func FuzzSearch(f *testing.F) {
	f.Add("order 88-4123 failed\norder 188-4123 failed\nORD_88-4123", "88-4123")
	f.Add("took 007ms\ntook 1.50ms\n0xDEADbeef00112233\n\x1b[31mİß\xff", "*dead* OR value:>=1.5 OR /0+7/")
	f.Fuzz(func(t *testing.T, text, source string) {
		q, err := query.Parse(source)
		if err != nil || len(text) > 1<<12 {
			return
		}
		var m model
		var records []line.Record
		for i, message := range strings.Split(text, "\n") {
			r := line.Record{Time: int64(i % 3), Message: message}
			if message, value, ok := strings.Cut(message, "\t"); ok {
				r.Message, r.Fields = message, []line.Field{{Name: "value", Value: value}}
			}
			records = append(records, r)
		}
		m.add(records, false)
		m.add(records[len(records)/2:], false)
		table := memtableOf(t, 1, m.batches)
		for _, s := range []Source{table, segmentOf(t, nil, table)} {
			m.checkBatches(t, s)
			m.checkScan(t, s, q, allKeys, false)
			m.checkCount(t, s, q, 0, 3, 0, "value")
		}
	})
}
