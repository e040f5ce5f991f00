package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// spoilingFS changes a bit in the first write to each new segment while spoil is set.
type spoilingFS struct {
	*vfs.Mem
	spoil bool
}

type spoiledFile struct{ vfs.File }

func (fs *spoilingFS) Create(path string) (vfs.File, error) {
	f, err := fs.Mem.Create(path)
	if err == nil && fs.spoil && strings.Contains(path, segmentSuffix) {
		return spoiledFile{f}, nil
	}
	return f, err
}

func (f spoiledFile) WriteAt(p []byte, offset int64) (int, error) {
	p = slices.Clone(p)
	p[0] ^= 1
	return f.File.WriteAt(p, offset)
}

func TestASourceStaysUntilItsSegmentReadsBack(t *testing.T) {
	fs := &spoilingFS{Mem: vfs.NewMem()}
	s := openManual(t, fs)
	for n := range 60 {
		_, _, err := s.Append(testBatch(n))
		must(t, err)
		_, err = s.Sync()
		must(t, err)
		for worked := true; worked; { // Each seal and merge fails once.
			fs.spoil = true
			_, _ = s.Step()
			fs.spoil = false
			worked, err = s.Step()
			must(t, err)
		}
	}
	again := openManual(t, fs.Crash(nil))
	must(t, again.Scrub())
	checkHolds(t, again, upTo(60))
}

func TestASegmentOfOtherLinesIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	s := openManual(t, fs)
	var sources [2]segment.Source
	for i := range sources {
		records, m := testRecords(0), segment.NewMemtable(1)
		records[0].Message += strings.Repeat("!", i)
		must(t, m.Add(1, newBatch(0, records)))
		sources[i] = m.Snapshot()
	}
	for _, write := range []func(segment.Format, io.Writer, query.Pause) error{recipeOf(sources[1]).write, func(segment.Format, io.Writer, query.Pause) error { panic("a bug") }} {
		_, err := s.writeSegment(func() {}, recipe{write: write, digest: recipeOf(sources[0]).digest})
		if !errors.Is(err, segment.ErrUnreadable) || len(fs.Paths()) != 1 {
			t.Errorf("writeSegment = %v, and left %v", err, fs.Paths())
		}
	}
}

func TestBatchesThatRepeatALongValueTakeBoundedMemory(t *testing.T) {
	s, err := NewShared(SharedConfig{FS: vfs.NewMem(), Manual: true}).Open(testDir, nil)
	must(t, err)
	blob := make([]byte, 800<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(blob)
	var positions []line.Pos
	for n := range 64 {
		pos, _, err := s.Append(newBatch(n, []line.Record{{Time: 1, Fields: []line.Field{{Name: "blob", Value: string(blob)}}}}))
		must(t, err)
		settle(t, s)
		positions = append(positions, pos)
		if s.active.payloadBytes > 32<<20 {
			t.Fatalf("the table keeps %d MB of batches", s.active.payloadBytes>>20)
		}
	}
	must(t, s.Flush())
	snap, err := s.Snapshot()
	must(t, err)
	defer snap.Release()
	_, err = s.merge(snap.view.files)
	must(t, err)
	merged, err := s.Snapshot()
	must(t, err)
	defer merged.Release()
	if read, err := merged.Batches(positions); err != nil || len(read) == 0 || len(read) > 48 {
		t.Errorf("one read gave %d batches: %v", len(read), err)
	}
}

func TestSegmentsThatWouldSwellAreMergedApart(t *testing.T) {
	t.Parallel()
	s, err := NewShared(SharedConfig{FS: vfs.NewMem(), Manual: true}).Open(testDir, nil)
	must(t, err)
	stack, lines := strings.Repeat("at frame; ", 40_000), 0
	for n := range maxInputs {
		records := make([]line.Record, 300)
		for i := range records {
			records[i].Fields = []line.Field{{Name: "stack", Value: stack}, {Name: "x_id", Value: fmt.Sprint(i)}}
			if n != 1 {
				records[i].Fields = nil
				for field := range 128 {
					records[i].Fields = append(records[i].Fields, line.Field{Name: fmt.Sprint("f", field)})
				}
			}
		}
		_, _, err := s.Append(newBatch(n, records))
		must(t, errors.Join(err, s.Flush()))
		lines += len(records)
	}
	settle(t, s)
	if stats := s.Stats(); stats.Lines != int64(lines) || stats.Segments < 2 || stats.Segments > 4 {
		t.Errorf("%+v", stats)
	}
}
