package columnar

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A file is pages, whose last bytes are the directory, and then a trailer. Every version ends with such a trailer.
//
//	| size of directory (4) | "SLSG" | version (4) | CRC-32C (4) |
const (
	magic = "SLSG"
	// TrailerBytes is the size of a trailer.
	TrailerBytes = 16
	// Version is that of the files that this package writes. It reads those from OldestVersion on.
	Version, OldestVersion = 4, 2
	// versionWithoutPlaces is written in its stead while some member could not read it.
	versionWithoutPlaces = 3
)

// Trailer is the end of a segment file of any version.
type Trailer struct {
	Version        int
	DirectoryBytes int
}

// ReadTrailer reads and checks the trailer of a file.
func ReadTrailer(r io.ReaderAt, size int64) (Trailer, error) {
	if size < TrailerBytes {
		return Trailer{}, codec.Corrupt("segment is too short")
	}
	b, err := codec.ReadSection(r, size-TrailerBytes, TrailerBytes)
	if err != nil {
		return Trailer{}, fmt.Errorf("segment trailer: %w", err)
	}
	t := Trailer{Version: int(binary.LittleEndian.Uint32(b[8:])), DirectoryBytes: int(binary.LittleEndian.Uint32(b))}
	if string(b[4:8]) != magic || int64(t.DirectoryBytes) > size-TrailerBytes {
		return Trailer{}, codec.Corrupt("segment trailer")
	}
	return t, nil
}

func (t Trailer) bytes() []byte {
	b := append(binary.LittleEndian.AppendUint32(nil, uint32(t.DirectoryBytes)), magic...)
	return codec.Seal(binary.LittleEndian.AppendUint32(b, uint32(t.Version)), 0)
}

// Segment is an open segment file. It is a table.Table.
type Segment struct {
	directory
	id    table.ID
	file  page.File
	about []table.Column
	// fields is of the columns from table.FirstField on.
	fields    extent
	allGroups pattern.Range
	cache     *page.Cache // or nil
	// searched is set once a cursor has been opened.
	searched atomic.Bool
}

// Open reads the directory of a file that has this trailer. The caller closes r after the last use.
func Open(r io.ReaderAt, size int64, trailer Trailer) (_ *Segment, err error) {
	if (size-TrailerBytes)%page.Size != 0 {
		return nil, codec.Corrupt("segment's size")
	}
	s := &Segment{id: table.NewID(), file: page.File{Reader: r, Pages: (size - TrailerBytes) / page.Size}}
	defer page.Catch(&err)
	window := s.file.Window()
	defer window.Close()
	stored := window.At(s.file.Bytes()-int64(trailer.DirectoryBytes), trailer.DirectoryBytes)
	if pb.Decode(stored, &s.directory) != nil || !s.isSound() {
		return nil, codec.Unreadable("segment directory")
	}
	s.info.Bytes, s.file.Frames = size, s.frames
	for i := range s.columns {
		s.about = append(s.about, s.columns[i].Column)
	}
	s.fields, s.allGroups = extentOf(s.columns[table.FirstField:]), extentOf(s.columns).groups
	table.NoteReceipts(s.about, s.info.ReceiptLines())
	return s, nil
}

func (d *directory) isSound() bool {
	lines := int(d.info.Lines)
	return d.info.First > 0 && d.info.Batches() == d.batches.lines.Len && len(d.columns) >= table.FirstField &&
		d.ranks.Len == lines && d.times.Len == lines && d.timeUnit > 0 && d.ids.Buckets > 0 &&
		(d.batches.datasets.Len == 0) == (d.info.Datasets == nil) && (d.info.Gaps == 0 || d.batches.offsets.Len == d.info.Batches())
}

// UseCache gives the segment's cursors a cache, which may be nil. It must come before any of them.
func (s *Segment) UseCache(c *page.Cache) { s.cache = c }

// Uncache frees what the cache holds of the segment.
func (s *Segment) Uncache() {
	if s.cache != nil && s.searched.Load() {
		s.cache.Forget(uint64(s.id))
	}
}

// Info sums up the segment.
func (s *Segment) Info() *table.Info { return &s.info }

// ID names the segment within this process.
func (s *Segment) ID() table.ID { return s.id }

// Verify reads every byte of the pages, and checks it against its checksum.
func (s *Segment) Verify() error { return s.file.Verify() }

func indexEntry(id *line.BatchID, number int) uint64 {
	return xxh3.Hash(id[:])>>32<<32 | uint64(number)
}

func (b *batchTable) id(ids *page.Window, number uint32) line.BatchID {
	const size = len(line.BatchID{})
	return line.BatchID(ids.At(b.ids+int64(number)*int64(size), size))
}

// Find returns the number of a batch.
func (s *Segment) Find(id line.BatchID, among int) (number int, found bool, err error) {
	defer page.Catch(&err)
	file := &s.file
	if file.Frames.Count > 0 { // Each step of the search may unpack a frame.
		file = new(s.file)
		file.UseCache(s.cache, uint64(s.id))
		s.searched.Store(true)
	}
	index, ids := s.batches.index.Open(file), file.Window()
	defer index.Close()
	defer ids.Close()
	first := indexEntry(&id, 0)
	for i := index.Search(first); i < index.Len(); i++ {
		entry := index.Get(i)
		if entry>>32 != first>>32 || int(uint32(entry)) >= among {
			break
		}
		if s.batches.id(&ids, uint32(entry)) == id {
			number, found = int(uint32(entry)), true
		}
	}
	return number, found, nil
}
