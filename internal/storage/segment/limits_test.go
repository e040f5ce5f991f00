package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

func tableOf(t testing.TB, lines int, record func(i int) line.Record) Source {
	var batches []*line.Batch
	for first := 0; first < lines; first += 100 {
		records := make([]line.Record, min(100, lines-first))
		for i := range records {
			records[i] = record(first + i)
		}
		batches = append(batches, newBatch(uint64(first), records))
	}
	return memtableOf(t, 1, batches).Snapshot()
}

func TestACostlyMatchPausesAndCanBeAbandoned(t *testing.T) {
	t.Parallel()
	// No automaton can follow the expression over such letters.
	random := querytest.NewRandom(1)
	table := tableOf(t, 200, func(i int) line.Record { return line.Record{Message: random.Letters("xy", 120) + fmt.Sprint(i)} })
	errStop := errors.New("stop")
	for _, s := range []Source{table, segmentOf(t, table)} {
		plan, pauses := NewPlan(syntax.MustParse(`/x[a-z ]{100}\d$/`).Plan), 0
		stopping := plan.Pausing(func() error {
			pauses++
			if pauses == 3 {
				return errStop
			}
			return nil
		})
		if err := finish(s.Count(stopping, 0, 1, new(Counts))); !errors.Is(err, errStop) {
			t.Fatalf("the count ended with %v after %d pauses", err, pauses)
		}
		// The plan must not remember what the abandoned match had found so far.
		var counts Counts
		if err := finish(s.Count(plan, 0, 1, &counts)); err != nil || counts.Buckets[Bucket{}] == 0 {
			t.Fatalf("afterwards it counts %v: %v", counts.Buckets, err)
		}
	}
	if err := Write(io.Discard, func() error { return errStop }, sampleSource(t)); !errors.Is(err, errStop) {
		t.Fatalf("a write ended with %v", err)
	}
}

func TestLongValuesAreCountedInPiecesAndHeldOnce(t *testing.T) {
	t.Parallel()
	const values, size = 100, 200 << 10
	table := tableOf(t, 2*values, func(i int) line.Record {
		return line.Record{Time: int64(i / values), Message: strings.Repeat("x", size) + fmt.Sprint(100+i%values)}
	})
	for _, s := range []Source{table, segmentOf(t, table)} {
		counts := Counts{Step: 1, By: "message"}
		counter := s.Count(NewPlan(syntax.MustParse("*").Plan), 0, 2, &counts)
		if done, err := counter.Next(); done || err != nil || counts.LongBytes > 2*maxStepBytes {
			t.Fatalf("the first step took %d bytes: %v", counts.LongBytes, err)
		}
		if err := finish(counter); err != nil || len(counts.Buckets) != 2*values || counts.LongBytes != values*(size+3) {
			t.Fatalf("%d buckets hold %d bytes: %v", len(counts.Buckets), counts.LongBytes, err)
		}
		counts.Drop(func(b Bucket, _ uint64) bool { return !strings.HasSuffix(b.Value, "100") })
		if counts.LongBytes != size+3 {
			t.Fatalf("one value is left, in %d bytes", counts.LongBytes)
		}
	}
}

// countingReader counts the bytes that are read.
type countingReader struct {
	io.ReaderAt
	bytes int
}

func (r *countingReader) ReadAt(p []byte, offset int64) (int, error) {
	r.bytes += len(p)
	return r.ReaderAt.ReadAt(p, offset)
}

func TestSearchesThatCannotMatchReadNextToNothing(t *testing.T) {
	t.Parallel()
	const hour, year = int64(time.Hour), int64(365 * 24 * time.Hour)
	file := fileOf(t, tableOf(t, 20_000, func(i int) line.Record {
		r := line.Record{Time: int64(i) * 1e6, Message: fmt.Sprintf("order 88-%d in %016x", i, uint64(i)*0x9e3779b97f4a7c15)}
		if i == 7 {
			r.Time = year
		}
		return r
	}))
	reader := &countingReader{ReaderAt: bytes.NewReader(file)}
	s, err := Open(reader, int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		query    string
		from, to int64
		most     int
	}{
		{"*", hour, 2 * hour, 0}, // One line is a year ahead, and does not put the segment in this range.
		{"order 0123456789abcdef", 0, hour, 2 << 10},
		{"77-4123", 0, hour, 4 << 10},
	} {
		reader.bytes = 0
		var counts Counts
		err := finish(s.Count(NewPlan(syntax.MustParse(c.query).Plan), c.from, c.to, &counts))
		if err != nil || len(counts.Buckets) > 0 || reader.bytes > c.most {
			t.Errorf("%s read %d bytes and found %v: %v", c.query, reader.bytes, counts.Buckets, err)
		}
	}
}

func TestSearchesSideBySideWithWrites(t *testing.T) {
	t.Parallel()
	table, plan := NewMemtable(1), NewPlan(syntax.MustParse("order level:error").Plan)
	const batches, matchesInEach = 60, 10
	sealed := segmentOf(t, sampleSource(t))
	var searches sync.WaitGroup
	for range 4 {
		searches.Go(func() {
			for range 20 {
				snapshot := table.Snapshot()
				var counts Counts
				err := finish(snapshot.Count(plan, 0, batches, &counts))
				if want := snapshot.Info().Batches() * matchesInEach; err != nil || counts.Buckets[Bucket{}] != uint64(want) {
					t.Errorf("counted %v, want %d: %v", counts.Buckets, want, err)
				}
				if lines, err := scanAll(t, sealed.Scan(plan, allKeys, true), true); err != nil || len(lines) == 0 {
					t.Errorf("%d lines: %v", len(lines), err)
				}
			}
		})
	}
	for n := range batches {
		records := make([]line.Record, 2*matchesInEach)
		for i := range records {
			level := []string{"error", "info"}[i%2]
			records[i] = line.Record{Time: int64(n), Message: fmt.Sprint("order ", n, i), Fields: []line.Field{{Name: "level", Value: level}}}
		}
		if err := table.Add(line.Pos(n+1), newBatch(uint64(n), records)); err != nil {
			t.Fatal(err)
		}
	}
	searches.Wait()
}
