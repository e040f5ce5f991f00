// Package v1 reads the segments and payloads of format version 1, which
// docs/formats/segment-v1.md specifies. Nothing writes them any more.
//
// A store converts its old segments in the background. Until then they are searched
// by decoding each Part of a block into a memory table.
package v1

import (
	"errors"
	"fmt"
	"io"
	"math"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Version is the first byte of an old payload, and the version in an old segment's trailer.
const Version = 1

// File is an open segment:
//
//	| block, filter | block, filter | ... | batch index | directory | trailer |
type File struct {
	Blocks []*Block
	reader io.ReaderAt
	size   int64
	index  batchIndex

	summing sync.Mutex
	info    atomic.Pointer[table.Info]
}

// Info sums up the file. Its spans shrink as those of its blocks are narrowed.
func (f *File) Info() *table.Info { return f.info.Load() }

// sumUp sets the file's Info from those of its blocks.
func (f *File) sumUp() {
	f.summing.Lock()
	defer f.summing.Unlock()
	first := f.Blocks[0].Info().First
	sum := table.Info{First: first, Last: first - 1, Bytes: f.size}
	for _, b := range f.Blocks {
		sum.Append(b.Info())
	}
	f.info.Store(&sum)
}

// Open reads the directory, which is a section that ends at directoryEnd. It refuses a file whose first block it cannot parse.
func Open(r io.ReaderAt, size, directoryEnd int64, directoryBytes int) (*File, error) {
	directoryAt := directoryEnd - int64(directoryBytes)
	directory, err := codec.ReadSection(r, directoryAt, directoryBytes)
	if err != nil {
		return nil, fmt.Errorf("segment directory: %w", err)
	}
	const leastEntryBytes = 13
	f, in := &File{reader: r, size: size}, codec.NewReader(directory)
	first := line.Pos(in.Int(math.MaxInt / 2))
	next, offset := first, int64(0)
	for range in.Int(in.Len() / leastEntryBytes) {
		b := f.readEntry(&in, next, offset, int(min(directoryAt, math.MaxInt32)))
		next, offset = b.Info().Last+1, offset+int64(b.storedBytes)
		f.Blocks = append(f.Blocks, b)
	}
	f.index = readBatchIndex(&in, offset, int(next-first))
	if first == 0 || len(f.Blocks) == 0 {
		in.Fail()
	}
	if err := in.Close("segment directory"); err != nil {
		return nil, err
	}
	if offset+f.index.size() != directoryAt {
		return nil, codec.Corrupt("segment's size")
	}
	f.sumUp()
	// Builds before the first release had other blocks under the same version. Damage is left to whoever needs the block.
	if _, err := f.Blocks[0].readLayout(); errors.Is(err, codec.ErrUnreadable) {
		return nil, err
	}
	return f, nil
}

// readEntry reads the directory's entry for the next block. No size may pass the limit.
func (f *File) readEntry(r *codec.Reader, first line.Pos, offset int64, limit int) *Block {
	const bucketBytes = 64
	b := &Block{file: f, offset: offset}
	b.headersBytes, b.headBytes, b.bodyBytes = r.Int(limit), r.Int(limit), r.Int(limit)
	b.storedBytes = b.headersBytes + b.headBytes + b.bodyBytes + r.Int(limit/bucketBytes)*bucketBytes
	lines, batches, diverted := r.Int(maxLines), r.Int(maxBatches), r.Int(maxBatches)
	memoryBytes := r.Int(math.MaxInt32)
	info := &table.Info{First: first, Last: first + line.Pos(batches) - 1, Lines: int64(lines), Diverted: diverted, TextBytes: int64(memoryBytes)}
	info.Cover(table.Span{First: r.Signed(), Last: r.Signed()})
	info.MaxArrival = r.Signed()
	b.info.Store(info)
	b.hash = xxh3.Uint128{Hi: r.Uint(), Lo: r.Uint()}
	if batches == 0 {
		r.Fail()
	}
	return b
}

// BlockAt returns the block that has the batch at pos, which must be here.
func (f *File) BlockAt(pos line.Pos) *Block {
	return f.Blocks[sort.Search(len(f.Blocks), func(i int) bool { return f.Blocks[i].Info().Last >= pos })]
}

// Verify reads the blocks and the batch index, and checks them against their checksums.
// It narrows the blocks on the way, so that a file just copied from a peer is not asked for every later batch.
func (f *File) Verify() error {
	for _, b := range f.Blocks {
		stored := make([]byte, b.storedBytes)
		if err := codec.ReadFull(f.reader, stored, b.offset); err != nil {
			return err
		}
		if xxh3.Hash128(stored) != b.hash {
			return codec.Corrupt(fmt.Sprintf("block at offset %d", b.offset))
		}
		if err := b.Narrow(); err != nil {
			return err
		}
	}
	for page := range f.index.firsts {
		if _, err := f.index.readPage(f.reader, page); err != nil {
			return err
		}
	}
	return nil
}
