package segment

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

func useTable(t *testing.T, s Source, work func(c table.Cursor, info *Info)) {
	t.Helper()
	tables, err := s.Tables()
	if err == nil {
		err = table.Use(tables[0], nil, func(c table.Cursor, _ *rowset.Arena) { work(c, s.Info()) })
	}
	if err != nil {
		t.Fatal(err)
	}
}

func entriesOf(c table.Cursor, column int) (entries []string) {
	c.Entries(column, func(values []string) {
		for _, v := range values {
			entries = append(entries, strings.Clone(v))
		}
	})
	return entries
}

// The check of a new segment reads it whole, so this is what lets that check speak for searches.
func TestReadingATableWholeEqualsReadingItsRows(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+uint64(seeds()); seed++ {
		_, sources := newWorld(seed).sources(t)
		for name, s := range sources {
			t.Run(fmt.Sprint(seed, "/", name), func(t *testing.T) {
				useTable(t, s, func(c table.Cursor, info *Info) {
					checkWhole(t, c, packed.Sequence(int(info.Lines)))
					if name != "memtable" {
						checkDictionaries(t, c, info)
					}
				})
			})
		}
	}
}

func checkWhole(t *testing.T, c table.Cursor, rows []uint32) {
	t.Helper()
	room, codes := make([]uint32, len(rows)), make([]uint32, len(rows))
	for column, about := range c.Columns() {
		entries := entriesOf(c, column)
		want := make([]string, len(entries))
		c.Values(column, packed.Sequence(len(entries) + 1)[1:], want, new([]byte))
		if !slices.Equal(entries, want) {
			t.Fatalf("column %d (%s) has the entries %q, want %q", column, about.Name, entries, want)
		}
		c.Codes(column, rows, codes)
		if column != table.Message && !slices.Equal(c.AllCodes(column, room), codes) {
			t.Fatalf("column %d (%s) has other codes when it is read whole", column, about.Name)
		}
	}
	var origins []table.Origin
	places, want := c.AllOrigins(room, func(some []table.Origin) { origins = append(origins, some...) }), make([]table.Origin, len(rows))
	c.Origins(rows, want)
	if !slices.Equal(packed.Pick(origins, places), want) {
		t.Fatal("the rows have other origins when they are read whole")
	}
}

// checkDictionaries checks what a file's digest does not cover: that it has each value once, and that its sums are right.
func checkDictionaries(t *testing.T, c table.Cursor, info *Info) {
	t.Helper()
	var textBytes int64
	for column, about := range c.Columns() {
		entries := entriesOf(c, column)
		textBytes += int64(len(strings.Join(entries, "")))
		if column == table.Message {
			if info.MessageBytes != textBytes {
				t.Errorf("the messages have %d bytes, and are said to have %d", textBytes, info.MessageBytes)
			}
			continue
		}
		codes := slices.Clone(c.AllCodes(column, make([]uint32, info.Lines)))
		if rows := len(slices.DeleteFunc(codes, func(code uint32) bool { return code == 0 })); rows != about.Rows {
			t.Errorf("%d rows have %q, and %d are said to", rows, about.Name, about.Rows)
		}
		slices.Sort(entries)
		if distinct := len(slices.Compact(entries)); column != table.Rare && distinct != about.Entries {
			t.Errorf("%q has %d entries for %d values", about.Name, about.Entries, distinct)
		}
	}
	if info.TextBytes != textBytes {
		t.Errorf("the entries have %d bytes, and are said to have %d", textBytes, info.TextBytes)
	}
}

// A merge takes files' groups and streams as they are, and memory tables a line at a time.
func TestMergingFilesEqualsWritingTheirLines(t *testing.T) {
	t.Parallel()
	for _, shape := range []gen.Shape{"plain", "container", "untidy"} {
		g, err := gen.Shard(shape)
		if err != nil {
			t.Fatal(err)
		}
		var batches []*line.Batch
		start := time.Date(2027, 1, 6, 12, 0, 0, 0, time.UTC)
		for generated := range g.Batches(start, start.Add(6*time.Second)) {
			batches = append(batches, newBatch(uint64(len(batches)), generated.Records))
		}
		var tables, files []Source
		first := line.Pos(1)
		for some := range slices.Chunk(batches, len(batches)/3+1) {
			tables = append(tables, memtableOf(t, first, some).Snapshot())
			files = append(files, segmentOf(t, tables[len(tables)-1]))
			first += line.Pos(len(some))
		}
		layoutOf := func(sources []Source) (layout []string) {
			useTable(t, segmentOf(t, sources...), func(c table.Cursor, info *Info) {
				checkWhole(t, c, packed.Sequence(int(info.Lines)))
				checkDictionaries(t, c, info)
				for column, about := range c.Columns() {
					layout = append(layout, fmt.Sprint(about, len(c.CodesByStream(column))))
				}
				c.(table.Grouped).UngroupedMessages(func(from, to int) { layout = append(layout, fmt.Sprint(from, to)) })
			})
			slices.Sort(layout) // The order of the columns follows the inputs.
			return layout
		}
		if got, want := layoutOf(files), layoutOf(tables); !slices.Equal(got, want) {
			t.Errorf("%s lines are merged as\n%q, and written as\n%q", shape, got, want)
		}
	}
}
