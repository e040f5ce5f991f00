package segment

import (
	"fmt"
	"io"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/codec"
	"github.com/shardlight/shardlight/internal/segment/filter"
	"github.com/shardlight/shardlight/internal/segment/memo"
)

// blockRef is one block of a Source: in memory, or else in a file.
type blockRef struct {
	block.Summary
	first line.Pos

	memory *block.Block
	lazy   *filter.Lazy

	file       *file
	offset     int64
	layout     block.Layout
	filterSize int // the filter follows the block
	hash       xxh3.Uint128
}

func inMemory(b *block.Block) blockRef {
	return blockRef{Summary: b.Summary, memory: b, lazy: new(filter.Lazy)}
}

type file struct {
	io.ReaderAt
	cache *Cache
}

// storedSize is the length of a stored block with its filter.
func (b *blockRef) storedSize() int { return b.layout.Size() + b.filterSize }

// view returns the block, from the cache if it can.
func (b *blockRef) view() (block.View, error) {
	if v, ok := b.cachedView(); ok {
		return v, nil
	}
	v, err := b.read()
	if err != nil || b.file.cache == nil {
		return v, err
	}
	bits := make([]byte, b.filterSize)
	if err := codec.ReadFull(b.file, bits, b.filterOffset()); err != nil {
		return v, err
	}
	if err := filter.Verify(bits); err != nil {
		return v, err
	}
	v.Block = b.file.cache.put(b.hash, v.Block, bits)
	return v, nil
}

func (b *blockRef) filterOffset() int64 { return b.offset + int64(b.layout.Size()) }

func (b *blockRef) cachedView() (v block.View, ok bool) {
	if b.memory != nil {
		return block.View{Block: b.memory}, true
	}
	entry := b.file.cache.get(b.hash)
	if entry == nil {
		return v, false
	}
	return entry.In(b.file.ReaderAt, b.offset, b.layout), true
}

// read opens a stored block, and leaves the cache alone.
func (b *blockRef) read() (block.View, error) {
	v, err := block.Open(b.file.ReaderAt, b.offset, b.layout)
	if err != nil {
		return v, err
	}
	found := v.Summary
	if found.Bytes = b.Bytes; found != b.Summary {
		return v, codec.Corrupt("block differs from the directory")
	}
	return v, nil
}

// peek is view for one-off work, which should not push out what searches use.
func (b *blockRef) peek() (block.View, error) {
	if v, ok := b.cachedView(); ok {
		return v, nil
	}
	return b.read()
}

func (b *blockRef) headers() ([]line.Batch, error) {
	if v, ok := b.cachedView(); ok {
		return v.Headers, nil
	}
	headers, err := block.ReadHeaders(b.file.ReaderAt, b.offset, b.layout)
	if err == nil && len(headers) != b.Batches {
		return nil, codec.Corrupt("batch headers differ from the directory")
	}
	return headers, err
}

// counts returns where the block's counts are remembered, if anywhere, and under
// what key.
func (b *blockRef) counts(key memo.Key) (*memo.Memo, memo.Key) {
	switch {
	case b.memory != nil:
		return &b.memory.Memo, key
	case b.file.cache == nil:
		return nil, key
	}
	return &b.file.cache.counts, b.salted(key)
}

// mayMatch asks the block's filter.
func (b *blockRef) mayMatch(p *Plan, bucket *[filter.BucketSize]byte) (bool, error) {
	if p.filter == nil || b.memory != nil {
		return p.filter == nil || b.lazy.Passes(p.filter, b.memory), nil
	}
	stored := filter.Stored{File: b.file.ReaderAt, Offset: b.filterOffset(), Size: b.filterSize, Bucket: bucket}
	if entry := b.file.cache.get(b.hash); entry != nil {
		stored.Loaded = entry.filter
	}
	return p.filter.Passes(stored)
}

// blockList is the part of Source that memory tables and segments share.
type blockList struct {
	info   Info
	blocks []blockRef
}

func (l *blockList) list() *blockList { return l }

// Info sums up the source.
func (l *blockList) Info() Info { return l.info }

// summarize numbers the blocks from first, and sets the Info.
func (l *blockList) summarize(first line.Pos) {
	var sum block.Summary
	for i := range l.blocks {
		l.blocks[i].first = first + line.Pos(sum.Batches)
		sum.Add(&l.blocks[i].Summary)
	}
	l.info = Info{
		First: first, Last: first + line.Pos(sum.Batches) - 1, MinTime: sum.MinTime, MaxTime: sum.MaxTime,
		MaxArrival: sum.MaxArrival, Lines: int64(sum.Lines), Diverted: sum.Diverted, Bytes: int64(sum.Bytes),
	}
}

// blockAt returns the block that has the batch at pos, which must be here.
func (l *blockList) blockAt(pos line.Pos) *blockRef {
	return &l.blocks[sort.Search(len(l.blocks), func(i int) bool { return l.blocks[i].first > pos })-1]
}

// Entries appends up to limit entries, starting at position first.
func (l *blockList) Entries(dst []Entry, first line.Pos, limit int) ([]Entry, error) {
	for pos := max(first, l.info.First); pos <= l.info.Last && limit > 0; {
		b := l.blockAt(pos)
		headers, err := b.headers()
		if err != nil {
			return dst, err
		}
		headers = headers[pos-b.first:]
		for _, h := range headers[:min(limit, len(headers))] {
			dst = append(dst, Entry{pos, h})
			pos, limit = pos+1, limit-1
		}
	}
	return dst, nil
}

// readBatches is Source.Batches. It takes the batches that it can from recent,
// which are the source's last ones.
func (l *blockList) readBatches(positions []line.Pos, recent []*line.Batch) ([]*line.Batch, error) {
	batches := make([]*line.Batch, len(positions))
	var open *blockRef
	var v block.View
	for i, pos := range positions {
		if pos < l.info.First || pos > l.info.Last {
			return nil, fmt.Errorf("position %d is not within %d to %d", pos, l.info.First, l.info.Last)
		}
		if behind := int(l.info.Last - pos); behind < len(recent) {
			batch := *recent[len(recent)-1-behind]
			batches[i] = &batch
			continue
		}
		if b := l.blockAt(pos); b != open {
			var err error
			if v, err = b.view(); err != nil {
				return nil, err
			}
			open = b
		}
		extracted, err := v.Extract(int(pos - open.first))
		if err != nil {
			return nil, err
		}
		batch := v.Headers[pos-open.first]
		batch.Payload = extracted.Payload()
		batches[i] = &batch
	}
	return batches, nil
}

// Fields calls fn with the names in each block that overlaps from <= time < to.
func (l *blockList) Fields(from, to int64, fn func(name string, lines int) bool) error {
	for i := range l.blocks {
		if b := &l.blocks[i]; b.MaxTime < from || b.MinTime >= to {
			continue
		}
		v, err := l.blocks[i].peek()
		if err != nil {
			return err
		}
		for name, lines := range v.FieldCounts() {
			if name != block.Message && lines > 0 && !fn(v.Names.At(uint32(name)), lines) {
				return nil
			}
		}
	}
	return nil
}
