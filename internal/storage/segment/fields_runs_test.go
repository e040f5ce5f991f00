package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

func TestNamesOfALongRangeAreReadOnlyAtItsEnds(t *testing.T) {
	t.Parallel()
	const segments, each = 400, int64(2 * time.Minute)
	r := rand.New(rand.NewPCG(1, 2))
	var counted, plain Union
	var readers []*countingReader
	for i := range int64(segments) {
		var records []line.Record
		for k := range 6 {
			at := i*each + r.Int64N(each)
			if k == 0 { // A host's clock is wrong.
				at += []int64{-20, 3 * segments}[r.IntN(2)] * each
			}
			records = append(records, line.Record{Time: at, Fields: []line.Field{{Name: fmt.Sprint("name", r.IntN(3000))}}})
		}
		file := fileOf(t, memtableOf(t, line.Pos(i+1), []*line.Batch{newBatch(uint64(i), records)}).Snapshot())
		readers = append(readers, &countingReader{ReaderAt: bytes.NewReader(file)})
		opened, err := Open(readers[i], int64(len(file)))
		if err != nil {
			t.Fatal(err)
		}
		counted.Sources, plain.Sources = append(counted.Sources, opened), append(plain.Sources, openBytes(t, file))
	}
	check := func(cache *NameCache, u Union, from, to int64, limit int) (segmentsRead int) {
		got, want := nameset.New(limit, ""), nameset.New(limit, "")
		if err := finish(&inTurn{cache.Fields(u, from, to, Visible{}, nil, got), plain.Fields(from, to, Visible{}, nil, want)}); err != nil {
			t.Fatal(err)
		}
		if got, want := fmt.Sprint(got.List()), fmt.Sprint(want.List()); got != want {
			t.Fatalf("from %d to %d the names are\n%s, want\n%s", from, to, got, want)
		}
		for _, reader := range readers {
			if reader.bytes > 0 {
				segmentsRead++
			}
			reader.bytes = 0
		}
		return segmentsRead
	}
	var cache, helpedCache NameCache
	helped := Union{Sources: plain.Sources, Scheduler: new(eagerScheduler)}
	for i := range 60 {
		from, to := r.Int64N(segments)*int64(table.NameSlack), segments*each-r.Int64N(segments)*int64(table.NameSlack)
		if i%5 == 0 {
			to += 3 * segments * each
		}
		limit := []int{10_000, 50}[i/20%2]
		check(&cache, counted, from, to, limit)
		check(&helpedCache, helped, from, to, limit)
	}
	check(&cache, counted, 0, (segments-2)*each, 10_000)
	if read := check(&cache, counted, each, (segments-1)*each, 10_000); read > segments/3 {
		t.Errorf("a range that had moved by one segment read %d", read)
	}
}

func TestNamesOfRunsTakeBoundedMemory(t *testing.T) {
	t.Parallel()
	var c runNames
	names := slices.Repeat([]string{strings.Repeat("x", 100)}, 1000)
	for i := range table.ID(1000) {
		l := &nameList{nameKey: nameKey{segments: []table.ID{i % 300}}, names: names}
		c.put(l)
		if c.get(&l.nameKey) != l || c.bytes != len(c.lists)*l.bytes() || c.bytes > maxRunNameBytes {
			t.Fatalf("%d lists of %d bytes count as %d", len(c.lists), l.bytes(), c.bytes)
		}
	}
}

func TestNamesOfRunsDoNotOutliveADelete(t *testing.T) {
	t.Parallel()
	var c runNames
	for i := range table.ID(3) {
		l := &nameList{nameKey: nameKey{segments: []table.ID{i}, visible: Visible{Hidden: new(Hidden)}}}
		c.put(l)
		if c.get(&l.nameKey) != l || len(c.lists) != 1 || c.bytes != l.bytes() {
			t.Fatalf("after %d deletes there are %d lists, of %d bytes", i+1, len(c.lists), c.bytes)
		}
	}
}
