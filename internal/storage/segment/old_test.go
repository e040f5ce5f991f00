package segment

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/testing/race"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// The samples below were written by the last release of format version 1, from these functions. They must never change.

const (
	sampleStart = 1_800_000_000 * int64(time.Second)
	sampleYear  = int64(365 * 24 * time.Hour)
)

// strayRecords are the batches of segment-v1-strays, an hour apart, in three blocks.
// The first block has one line from next year, and the second a whole batch.
func strayRecords() (batches [][]line.Record) {
	for batch := range 48 {
		records := make([]line.Record, line.MaxBatchLines)
		for i := range records {
			records[i] = line.Record{Time: sampleStart + int64(batch/16)*int64(time.Hour) + int64(batch)*1e9, Message: fmt.Sprint("batch ", batch)}
			if batch == 3 && i == 7 || batch == 20 {
				records[i].Time += sampleYear
			}
		}
		batches = append(batches, records)
	}
	return batches
}

// repeatedRecords are each of the 300 batches of segment-v1-repeats: 290 MB in all, all at one time.
func repeatedRecords() []line.Record {
	return slices.Repeat([]line.Record{{Time: sampleStart, Message: "panic: " + strings.Repeat("at frame; ", 1600)}}, 60)
}

// wideRecords are the batches of segment-v1-wide. One line at the end gives every
// number of the others 8 bytes, so that its block has 100 MB of planes.
func wideRecords() (batches [][]line.Record) {
	for batch := range 41 {
		number, lines := "0,", 50
		if batch == 40 {
			number, lines = "9223372036854775807,", 2
		}
		records := make([]line.Record, lines)
		for i := range records {
			n := uint64(batch*50 + i)
			records[i] = line.Record{Time: sampleStart + int64(n), Message: fmt.Sprintf("stats %d %d %d", n, n*0x9e3779b97f4a7c15>>40, n*n%7/6*200)}
			for field := range 250 * min(i, 1) {
				records[i].Fields = append(records[i].Fields, line.Field{Name: fmt.Sprint("h", field), Value: strings.Repeat(number, 25)})
			}
		}
		batches = append(batches, records)
	}
	return batches
}

// countedReader counts the reads of a file.
type countedReader struct {
	*bytes.Reader
	reads int
}

func (r *countedReader) ReadAt(p []byte, offset int64) (int, error) {
	r.reads++
	return r.Reader.ReadAt(p, offset)
}

func openSample(t *testing.T, name string) (Segment, *countedReader) {
	file := &countedReader{Reader: bytes.NewReader(readSample(t, name))}
	s, err := Open(file, file.Size())
	if err != nil {
		t.Fatal(err)
	}
	file.reads = 0
	return s, file
}

func countAll(t *testing.T, s Source, from, to int64) uint64 {
	var counts Counts
	if err := finish(s.Count(NewPlan(syntax.MustParse("*").Plan), from, to, &counts)); err != nil {
		t.Fatal(err)
	}
	return counts.Buckets[Bucket{}]
}

func TestStrayTimesWidenNoOldBlock(t *testing.T) {
	t.Parallel()
	s, file := openSample(t, "segment-v1-strays")
	from, to := sampleStart+int64(24*time.Hour), sampleStart+int64(25*time.Hour)
	search := func() {
		lines, err := scanAll(t, s.Scan(NewPlan(syntax.MustParse("*").Plan), Range{After: line.FirstKey(from), Before: line.FirstKey(to)}, true), true)
		if err != nil || len(lines) > 0 || countAll(t, s, from, to) > 0 {
			t.Fatalf("%d lines: %v", len(lines), err)
		}
	}
	search()
	// Each of two blocks has its headers read. One then has its head and rows read, for its times.
	if file.reads != 4 || s.Info().Spans.Overlaps(from, to) {
		t.Errorf("after %d reads the segment has the spans %v", file.reads, s.Info().Spans.All())
	}
	file.reads = 0
	if search(); file.reads > 0 {
		t.Errorf("a second search made %d reads", file.reads)
	}

	if got := countAll(t, s, to, to+sampleYear); got != 1+line.MaxBatchLines {
		t.Errorf("next year has %d lines", got)
	}
	var m model
	for i, records := range strayRecords() {
		m.add(newBatch(uint64(i), records), records)
	}
	m.sort()
	for _, descending := range []bool{false, true} {
		fresh, _ := openSample(t, "segment-v1-strays")
		lines, err := scanAll(t, fresh.Scan(NewPlan(syntax.MustParse("*").Plan), allKeys, descending), descending)
		if descending {
			slices.Reverse(lines)
		}
		if err != nil || !slices.EqualFunc(lines, m.lines, func(a line.Line, b modelLine) bool { return sameRecord(a.Record, b.Record) && a.ID.Index == b.ID.Index }) {
			t.Errorf("a scan gave %d lines, which are not the %d written: %v", len(lines), len(m.lines), err)
		}
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestRepeatedLongLinesTakeBoundedMemory(t *testing.T) {
	short.Skip(t)
	race.Skip(t, race.MeasuresMemory)
	s, _ := openSample(t, "segment-v1-repeats")
	want, before := repeatedRecords()[0], liveHeap()

	// All the parts have the same time, so the scan has them all open.
	scanner := s.Scan(NewPlan(syntax.MustParse("panic").Plan), allKeys, false)
	var record line.Record
	for lines := 0; lines < 3000; {
		step, err := scanner.Next()
		if err == nil && step == Found {
			lines++
			err = scanner.Record(&record)
		}
		if err != nil || step == Done || step == Found && record.Message != want.Message {
			t.Fatalf("line %d: step %d, %v", lines, step, err)
		}
	}
	if held := liveHeap() - before; held > 64<<20 {
		t.Errorf("a scan holds %d MB", held>>20)
	}
	scanner.Close()

	var lines int64
	for next := s.Info().First; next <= s.Info().Last; {
		tables, err := Reload(s, (&Info{First: next, Last: s.Info().Last}).Positions(), MaxLines, nil, func() error { return nil })
		if err != nil {
			t.Fatal(err)
		}
		if held := liveHeap() - before; held > 2*maxReloadedBytes {
			t.Errorf("reloaded tables hold %d MB", held>>20)
		}
		for _, table := range tables {
			lines += table.Info().Lines
			next = table.Info().Last + 1
		}
	}
	if lines != 300*60 {
		t.Errorf("%d lines were reloaded", lines)
	}
}

// The release that wrote this block could not read it.
func TestAnOversizedOldBlockIsReadWhole(t *testing.T) {
	s, _ := openSample(t, "segment-v1-wide")
	want := wideRecords()
	before, visited := liveHeap(), 0
	err := s.(batchReader).readBatches(s.Info().Positions(), nil, func(pos line.Pos, _ *line.Batch, records []line.Record) error {
		visited++
		if !slices.EqualFunc(records, want[pos-1], func(a, b line.Record) bool { return sameRecord(canonical(a), canonical(b)) }) {
			t.Errorf("batch %d has other records", pos)
		}
		if pos%20 == 0 && liveHeap()-before > 40<<20 {
			t.Errorf("reading batch %d holds %d MB", pos, (liveHeap()-before)>>20)
		}
		return nil
	})
	if err != nil || visited != len(want) {
		t.Fatalf("%d batches: %v", visited, err)
	}
}
