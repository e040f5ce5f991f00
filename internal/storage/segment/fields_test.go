package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

func TestCachedNamesAreThoseOfTheRange(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	var u Union
	var records []line.Record
	var readers []*countingReader
	// The second segment is too long for intervals of half a minute, and the last source is in memory.
	for i, length := range []time.Duration{10 * time.Minute, time.Hour, 10 * time.Minute} {
		own := make([]line.Record, 300)
		for k := range own {
			name := []string{fmt.Sprint("rare", r.IntN(400)), fmt.Sprint("usual", k/30)}[k%2]
			own[k] = line.Record{Time: int64(length) * int64(k) / 300, Fields: []line.Field{{Name: name}}}
		}
		records = append(records, own...)
		source := memtableOf(t, 1, []*line.Batch{newBatch(uint64(i), own)}).Snapshot()
		if i < 2 {
			file := fileOf(t, source)
			readers = append(readers, &countingReader{ReaderAt: bytes.NewReader(file)})
			opened, err := Open(readers[i], int64(len(file)))
			if err != nil {
				t.Fatal(err)
			}
			source = opened
		}
		u.Sources = append(u.Sources, source)
	}
	namesDuring := func(span table.Span) (names []string) {
		for _, record := range records {
			if span.First <= record.Time && record.Time <= span.Last {
				names = append(names, record.Fields[0].Name)
			}
		}
		return names
	}
	var cache NameCache
	list := func(span table.Span) []string {
		names := nameset.New(1000, "")
		if err := finish(cache.Fields(u, span.First, span.Last+1, Visible{}, nil, names)); err != nil {
			t.Fatal(err)
		}
		listed, _ := names.List()
		return listed
	}
	isWithin := func(some, all []string) bool {
		return !slices.ContainsFunc(some, func(name string) bool { return !slices.Contains(all, name) })
	}
	for range 300 {
		from := int64(4*time.Minute) + r.Int64N(int64(time.Minute))
		span := table.Span{First: from, Last: from + r.Int64N(int64(time.Minute))}
		listed := list(span)
		if !isWithin(namesDuring(span), listed) || !isWithin(listed, namesDuring(table.NameSpan(span))) {
			t.Fatalf("%v has the names %q", span, listed)
		}
		before := readers[0].bytes + readers[1].bytes
		if !slices.Equal(list(span), listed) || readers[0].bytes+readers[1].bytes != before {
			t.Fatalf("%v was not listed again from the cache", span)
		}
	}
}

// The cache keeps the names of the memory tables too, until a batch comes. Each list must be that of a search with no cache.
func TestCachedNamesFollowAGrowingTable(t *testing.T) {
	t.Parallel()
	w := newWorld(3)
	record := func(int) line.Record {
		return line.Record{Fields: []line.Field{{Name: w.Letters("abcd", 4), Value: "x"}}}
	}
	sealed := segmentOf(t, tableOf(t, 20, record))
	for _, limit := range []int{1, 10, 30, 1000} {
		var cache NameCache
		memory := NewMemtable(1)
		for number := range uint64(40) {
			if err := memory.Add(line.Pos(number+1), newBatch(number, []line.Record{record(0)})); err != nil {
				t.Fatal(err)
			}
			u, plain := Union{Sources: []Source{sealed, memory.Snapshot()}}, nameset.New(limit, "")
			if err := finish(u.Fields(0, 1, Visible{}, nil, plain)); err != nil {
				t.Fatal(err)
			}
			want, wantTruncated := plain.List()
			for range 1 + w.IntN(3) {
				names := nameset.New(limit, "")
				err := finish(cache.Fields(u, 0, 1, Visible{}, nil, names))
				if got, truncated := names.List(); err != nil || !slices.Equal(got, want) || truncated != wantTruncated {
					t.Fatalf("the names are %q, truncated %v (%v), want %q, %v", got, truncated, err, want, wantTruncated)
				}
			}
		}
	}
}
