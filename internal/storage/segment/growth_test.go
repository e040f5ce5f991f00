package segment

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/testing/race"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// tableAt returns a memory table of batches of so many lines each, which give makes by their numbers.
func tableAt(t *testing.T, first line.Pos, batches, lines int, give func(n int) line.Record) Source {
	m := NewMemtable(first)
	for i := range batches {
		records := make([]line.Record, lines)
		for k := range records {
			records[k] = give(i*lines + k)
		}
		pos := first + line.Pos(i)
		if err := m.Add(pos, newBatch(uint64(pos), records)); err != nil {
			t.Fatal(err)
		}
	}
	return m.Snapshot()
}

func numberedFields(prefix string, count int) (fields []line.Field) {
	for i := range count {
		fields = append(fields, line.Field{Name: fmt.Sprint(prefix, i), Value: "0"})
	}
	return fields
}

func plainLine(n int) line.Record { return line.Record{Time: int64(n), Message: "tick"} }

// errorLoop is 400 lines that share a value of 300 kB, and each have an ID.
func errorLoop(t *testing.T, first line.Pos, others []line.Field) Source {
	stack := strings.Repeat("at frame; ", 30_000)
	return tableAt(t, first, 20, 20, func(n int) line.Record {
		return line.Record{Time: int64(n), Fields: append(slices.Clip(others), line.Field{Name: "stack", Value: stack}, line.Field{Name: "x_id", Value: fmt.Sprint(n)})}
	})
}

func TestALongRepeatedValueIsWrittenOnce(t *testing.T) {
	t.Parallel()
	full := numberedFields("f", table.MaxFields)
	long := append(slices.Clip(full), line.Field{Name: "stack", Value: strings.Repeat("at frame; ", 10_000)})
	for name, sources := range map[string][]Source{
		"its field is rare in a merge": {errorLoop(t, 1, nil), tableAt(t, 21, 15, 4096, plainLine)},
		"other rare values all differ": {tableAt(t, 1, 10, 100, func(n int) line.Record {
			if n%5 < 2 {
				return line.Record{Fields: long}
			}
			return line.Record{Fields: append(slices.Clip(full), line.Field{Name: "id", Value: fmt.Sprint(n)})}
		})},
	} {
		if text := segmentOf(t, sources...).Info().TextBytes; text > 1<<20 {
			t.Errorf("%s: the segment has %d MB of text", name, text>>20)
		}
	}
}

func TestTablesThatWouldSwellAreNotJoined(t *testing.T) {
	t.Parallel()
	wide := numberedFields("f", table.MaxFields)
	others := tableAt(t, 21, 1, 1000, func(int) line.Record { return line.Record{Fields: wide} })
	if err := Write(io.Discard, nil, errorLoop(t, 1, nil), others); !errors.Is(err, ErrTooLarge) {
		t.Errorf("Write = %v", err)
	}
}

func TestARepeatedNameIsSealedAsItWasSearched(t *testing.T) {
	t.Parallel()
	twice := line.Record{Fields: []line.Field{{Name: "a", Value: "1"}, {Name: "a", Value: "2"}}}
	segmentOf(t, tableAt(t, 1, 20, 1, func(int) line.Record { return twice }))
}

func TestAnyDifferenceChangesTheDigest(t *testing.T) {
	t.Parallel()
	seen := map[uint64]int{}
	for i, change := range []func(records []line.Record){
		func([]line.Record) {},
		func(r []line.Record) { r[1].Time++ },
		func(r []line.Record) { r[1].Message += " " },
		func(r []line.Record) { r[1].Fields[0].Value = "" },
		func(r []line.Record) { r[1].Fields[0].Name = "b" },
		func(r []line.Record) { r[1].Fields = nil },
		func(r []line.Record) { r[0].Fields, r[1].Fields = r[1].Fields, r[0].Fields },
		func(r []line.Record) { r[0], r[1] = r[1], r[0] },
	} {
		var records []line.Record
		for n := range 4 {
			records = append(records, line.Record{Time: int64(n), Message: "m", Fields: []line.Field{{Name: "a", Value: fmt.Sprint(n)}}})
		}
		change(records)
		digest, err := Digest(nil, tableAt(t, 1, 1, len(records), func(n int) line.Record { return records[n] }))
		if earlier, repeats := seen[digest]; repeats || err != nil {
			t.Errorf("changes %d and %d have one digest: %v", earlier, i, err)
		}
		seen[digest] = i
	}
}

// mostHeld scans a source for its first lines, and returns the most that the scanner held.
func mostHeld(t *testing.T, s interface {
	Scan(*Plan, Range, bool) Scanner
}, q string, lines int, want func(time int64) string) (most int) {
	scanner := s.Scan(NewPlan(syntax.MustParse(q).Plan), allKeys, false)
	defer scanner.Close()
	var record line.Record
	for found := int64(0); found < int64(lines); {
		scanner.Expect(1000)
		step, err := scanner.Next()
		if err == nil && step == Found {
			err = scanner.Record(&record)
			if record.Time != found || record.Message != want(found) {
				t.Fatalf("line %d is wrong", found)
			}
			found++
		}
		if err != nil || step == Done {
			t.Fatalf("after %d lines: %v", found, err)
		}
		most = max(most, scanner.Held())
	}
	return most
}

func TestLongLinesAmongShortOnesAreReadFewAtATime(t *testing.T) {
	t.Parallel()
	padding := strings.Repeat(".", 500_000)
	message := func(time int64) string { return fmt.Sprint("long ", time, padding) }
	s := segmentOf(t,
		tableAt(t, 1, 30, 2, func(n int) line.Record { return line.Record{Time: int64(n), Message: message(int64(n))} }),
		tableAt(t, 31, 15, 4096, plainLine))
	if held := mostHeld(t, s, "long", 60, message); held > 2*table.SafeBytes {
		t.Errorf("the scan held %d MB", held>>20)
	}
}

func TestAScanOfOverlappingSegmentsHoldsLittle(t *testing.T) {
	t.Parallel()
	const segments, lines = 40, 100
	padding := strings.Repeat(".", 10_000)
	message := func(time int64) string { return fmt.Sprint(time, padding) }
	var u Union
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(segments) {
		u.Sources = append(u.Sources, segmentOf(t, tableAt(t, line.Pos(len(u.Sources)+1), 1, lines, func(n int) line.Record {
			return line.Record{Time: int64(n*segments + i), Message: message(int64(n*segments + i))}
		})))
	}
	if held := mostHeld(t, u, "*", segments*lines, message); held > maxHeldBytes+table.SafeBytes {
		t.Errorf("the scan held %d MB", held>>20)
	}
}

func TestListingManyNamesCanBeStopped(t *testing.T) {
	t.Parallel()
	memory := tableAt(t, 1, 10, 4000, func(n int) line.Record { return line.Record{Fields: numberedFields(fmt.Sprint("n", n, "_"), 5)} })
	errStopped := errors.New("stopped")
	for _, s := range []Source{memory, segmentOf(t, memory)} {
		if err := finish(s.Fields(0, 1, Visible{}, func() error { return errStopped }, nameset.New(1000, "absent"))); !errors.Is(err, errStopped) {
			t.Errorf("listing a %T gave %v", s, err)
		}
	}
}

func TestTablesWithTooManyWordsAreNotJoined(t *testing.T) {
	race.Skip(t, race.MeasuresMemory)
	var sources []Source
	word := 0
	for first := line.Pos(1); len(sources) < 2; first += 10 {
		sources = append(sources, tableAt(t, first, 10, 100, func(int) line.Record {
			var message []byte
			for range 1500 {
				for n, i := word, 0; i < 5; n, i = n/26, i+1 {
					message = append(message, 'a'+byte(n%26))
				}
				message, word = append(message, ' '), word+1
			}
			return line.Record{Message: string(message)}
		}))
	}
	if err := Write(io.Discard, nil, sources...); !errors.Is(err, ErrTooLarge) {
		t.Errorf("Write = %v", err)
	}
}

func TestTablesWithTooManyNamesAreNotJoined(t *testing.T) {
	short.Skip(t)
	race.Skip(t, race.MeasuresMemory)
	keyedByIDs := func(first line.Pos) Source {
		return tableAt(t, first, 7, 100, func(n int) line.Record {
			return line.Record{Fields: numberedFields(fmt.Sprint(first, "x", n, "x"), 900)}
		})
	}
	if err := Write(io.Discard, nil, keyedByIDs(1), keyedByIDs(8)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("Write = %v", err)
	}
}

func TestLinesOfManySmallFieldsKeepTheirColumns(t *testing.T) {
	race.Skip(t, race.MeasuresMemory)
	fields := numberedFields("k", 300)
	wide := func(first line.Pos, batches int) Source {
		return tableAt(t, first, batches, 1000, func(int) line.Record { return line.Record{Fields: fields} })
	}
	sources := []Source{segmentOf(t, wide(1, 1)), wide(2, 20)}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := Write(io.Discard, nil, sources...)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; err != nil || took > 100<<20 {
		t.Errorf("the merge allocated %d MB: %v", took>>20, err)
	}
}

// A third of the lines move a field, and so get a second value in the column Rare, beside one that is most of their text.
func TestMovingFieldsDoesNotCopyTheRareColumnToTheHeap(t *testing.T) {
	race.Skip(t, race.MeasuresMemory)
	if runtime.GOOS != "linux" {
		t.Skip("all lists are on the heap here")
	}
	const lines, valueBytes = 3000, 4000
	columns := numberedFields("f", table.MaxFields-1)
	var sources []Source
	for i := range 6 {
		fields := append(slices.Clip(columns), line.Field{Name: fmt.Sprint("g", i/4), Value: "0"})
		sources = append(sources, segmentOf(t, tableAt(t, line.Pos(1+10*i), 10, lines/10, func(n int) line.Record {
			rare := line.Field{Name: fmt.Sprint("rare", n%100), Value: fmt.Sprint(i, n, strings.Repeat("-", valueBytes))}
			return line.Record{Fields: append(slices.Clip(fields), rare)}
		})))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := Write(io.Discard, nil, sources...)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; err != nil || took > uint64(len(sources)*lines*valueBytes) {
		t.Errorf("the merge allocated %d MB: %v", took>>20, err)
	}
}
