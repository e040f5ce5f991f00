package segment

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

// model is the plain form of a source: its batches, and their lines in key order.
type model struct {
	batches []*line.Batch
	lines   []modelLine
}

type modelLine struct {
	line.Line
	batch *line.Batch
}

func newBatch(number uint64, records []line.Record) *line.Batch {
	b := &line.Batch{Lines: uint32(len(records)), Arrival: int64(number), Payload: EncodeBatch(records)}
	binary.LittleEndian.PutUint64(b.ID[:], (number+1)*0x9e3779b97f4a7c15)
	for i, r := range records {
		if i == 0 {
			b.MinTime, b.MaxTime = r.Time, r.Time
		}
		b.MinTime, b.MaxTime = min(b.MinTime, r.Time), max(b.MaxTime, r.Time)
	}
	return b
}

// add notes a batch whose payload holds these records.
func (m *model) add(b *line.Batch, records []line.Record) {
	m.batches = append(m.batches, b)
	for i, r := range records {
		m.lines = append(m.lines, modelLine{line.Line{ID: line.ID{Batch: b.ID, Index: uint32(i)}, Record: canonical(r)}, b})
	}
}

func (m *model) sort() {
	slices.SortFunc(m.lines, func(a, b modelLine) int { return a.Key().Compare(b.Key()) })
}

// canonical returns a deep copy of a record, with its fields in order of name.
func canonical(r line.Record) line.Record {
	own := line.Record{Time: r.Time, Message: strings.Clone(r.Message)}
	for _, f := range r.Fields {
		own.Fields = append(own.Fields, line.Field{Name: strings.Clone(f.Name), Value: strings.Clone(f.Value)})
	}
	slices.SortFunc(own.Fields, func(a, b line.Field) int { return strings.Compare(a.Name, b.Name) })
	return own
}

func sameRecord(a, b line.Record) bool {
	return a.Time == b.Time && a.Message == b.Message && slices.Equal(a.Fields, b.Fields)
}

func memtableOf(t testing.TB, first line.Pos, batches []*line.Batch) *Memtable {
	t.Helper()
	m := NewMemtable(first)
	for i, b := range batches {
		if err := m.Add(first+line.Pos(i), b); err != nil {
			t.Fatal(err)
		}
	}
	return m
}

func fileOf(t testing.TB, sources ...Source) []byte {
	t.Helper()
	var file bytes.Buffer
	if err := Write(&file, nil, sources...); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

// checkDigest checks that a segment would pass for its sources when it is read back.
func checkDigest(t testing.TB, s Segment, sources ...Source) Segment {
	t.Helper()
	want, wantErr := Digest(nil, sources...)
	if got, err := Digest(nil, s); got != want || err != nil || wantErr != nil {
		t.Fatalf("the segment's digest is %x (%v), and that of its sources %x (%v)", got, err, want, wantErr)
	}
	return s
}

func segmentOf(t testing.TB, sources ...Source) Segment {
	t.Helper()
	return checkDigest(t, openBytes(t, fileOf(t, sources...)), sources...)
}

func denseFileOf(t testing.TB, sources ...Source) []byte {
	t.Helper()
	var file bytes.Buffer
	if err := WriteDense(&file, nil, segmentOf(t, sources...)); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func openBytes(t testing.TB, file []byte) Segment {
	t.Helper()
	s, err := Open(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	UseCache(s, sharedCache)
	return s
}

// sharedCache is small, so that the tests meet hits, misses and evictions.
var sharedCache = NewCache(2 << 20)

var allKeys = Range{After: line.MinKey, Before: line.MaxKey}

// scanAll returns a scan's lines, and checks that no watermark passes one of them.
func scanAll(t testing.TB, scanner Scanner, descending bool) ([]line.Line, error) {
	t.Helper()
	defer scanner.Close()
	direction, reached := 1, line.MinKey
	if descending {
		direction, reached = -1, line.MaxKey
	}
	var lines []line.Line
	var record line.Record
	for {
		step, err := scanner.Next()
		if err != nil || step == Done {
			return lines, err
		}
		if order := direction * scanner.Key().Compare(reached); order < 0 || order == 0 && step == Found {
			t.Fatalf("the scan went back from %v to %v", reached, scanner.Key())
		}
		reached = scanner.Key()
		if step == Found {
			if err := scanner.Record(&record); err != nil {
				return lines, err
			}
			lines = append(lines, line.Line{ID: reached.ID, Record: canonical(record)})
		}
	}
}

func finish(counter Counter) error {
	defer counter.Close()
	for {
		if done, err := counter.Next(); done || err != nil {
			return err
		}
	}
}
