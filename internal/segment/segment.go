package segment

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/codec"
	"github.com/shardlight/shardlight/internal/segment/filter"
)

// A segment file, which docs/formats/segment.md specifies:
//
//	| block, filter | block, filter | ... | batch index | directory | trailer |
//
// The trailer:
//
//	| size of directory (4) | "SLSG" | version (4) | checksum (4) |
const (
	magic       = "SLSG"
	version     = 1
	trailerSize = 16
)

// MaxLines is the most lines that one segment should be given. A Writer keeps
// 8 bytes for each batch, and a batch may be one line.
const MaxLines = 4 << 20

// Segment is an open segment file. It keeps about 150 bytes a block in memory.
type Segment struct {
	blockList
	file  file
	index batchIndex
}

// Open reads a segment's directory. The caller closes r after the last use.
func Open(r io.ReaderAt, size int64, cache *Cache) (*Segment, error) {
	if size < trailerSize {
		return nil, codec.Corrupt("segment is too short")
	}
	trailer, err := codec.ReadSection(r, size-trailerSize, trailerSize)
	if err != nil {
		return nil, fmt.Errorf("segment trailer: %w", err)
	}
	directorySize := int64(binary.LittleEndian.Uint32(trailer))
	directoryAt := size - trailerSize - directorySize
	if string(trailer[4:8]) != magic || directoryAt < 0 {
		return nil, codec.Corrupt("segment trailer")
	}
	if v := binary.LittleEndian.Uint32(trailer[8:]); v != version {
		return nil, fmt.Errorf("segment has version %d, and this release reads only %d", v, version)
	}
	directory, err := codec.ReadSection(r, directoryAt, int(directorySize))
	if err != nil {
		return nil, fmt.Errorf("segment directory: %w", err)
	}
	s := &Segment{file: file{r, cache}}
	if err := s.readDirectory(directory, directoryAt); err != nil {
		return nil, err
	}
	s.info.Bytes = size
	return s, nil
}

func appendDirectoryEntry(dst []byte, b *blockRef) []byte {
	for _, n := range [...]int{b.layout.Headers, b.layout.Head, b.layout.Body, b.filterSize / filter.BucketSize, b.Lines, b.Batches, b.Diverted, b.Bytes} {
		dst = codec.AppendInt(dst, n)
	}
	for _, t := range [...]int64{b.MinTime, b.MaxTime, b.MaxArrival} {
		dst = binary.AppendVarint(dst, t)
	}
	return codec.AppendInt(codec.AppendInt(dst, b.hash.Hi), b.hash.Lo)
}

func (s *Segment) readDirectory(directory []byte, directoryAt int64) error {
	r := codec.NewReader(directory)
	first := line.Pos(r.Int(math.MaxInt / 2))
	s.blocks = make([]blockRef, r.Int(r.Len()/13))
	offset, limit := int64(0), int(min(directoryAt, math.MaxInt32))
	for i := range s.blocks {
		b := &s.blocks[i]
		b.file, b.offset = &s.file, offset
		b.layout = block.Layout{Headers: r.Int(limit), Head: r.Int(limit), Body: r.Int(limit)}
		b.filterSize = r.Int(limit/filter.BucketSize) * filter.BucketSize
		b.Lines, b.Batches, b.Diverted, b.Bytes = r.Int(block.MaxLines), r.Int(block.MaxBatches), r.Int(block.MaxBatches), r.Int(math.MaxInt32)
		b.MinTime, b.MaxTime, b.MaxArrival = r.Signed(), r.Signed(), r.Signed()
		b.hash = xxh3.Uint128{Hi: r.Uint(), Lo: r.Uint()}
		if offset += int64(b.storedSize()); b.Batches == 0 || b.filterSize == 0 {
			r.Fail()
		}
	}
	s.summarize(first)
	s.index = readBatchIndex(&r, offset, int(s.info.Last+1-first))
	if first == 0 || offset+s.index.size() != directoryAt {
		r.Fail()
	}
	return r.Close("segment directory")
}

// Batches returns the batches at the given positions, in the order asked.
func (s *Segment) Batches(positions []line.Pos) ([]*line.Batch, error) {
	return s.readBatches(positions, nil)
}

// readStored reads a block and its filter as they are stored, and checks them.
func (b *blockRef) readStored(buf []byte) ([]byte, error) {
	if cap(buf) < b.storedSize() {
		buf = make([]byte, b.storedSize())
	}
	buf = buf[:b.storedSize()]
	if err := codec.ReadFull(b.file, buf, b.offset); err != nil {
		return nil, err
	}
	if xxh3.Hash128(buf) != b.hash {
		return nil, codec.Corrupt(fmt.Sprintf("block at offset %d", b.offset))
	}
	return buf, nil
}

// Verify reads every byte of the file, and checks it against its checksum.
func (s *Segment) Verify() error {
	_, err := Open(s.file.ReaderAt, s.info.Bytes, nil)
	var buf []byte
	for i := 0; i < len(s.blocks) && err == nil; i++ {
		buf, err = s.blocks[i].readStored(buf)
	}
	for page := 0; page < len(s.index.firsts) && err == nil; page++ {
		_, err = s.index.readPage(s.file, page)
	}
	return err
}
