package v1

import (
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Block is up to 65,536 lines of an old segment, in whole batches.
type Block struct {
	file   *File
	offset int64
	// storedBytes is the three sections, and a filter that only Verify still reads.
	headersBytes, headBytes, bodyBytes, storedBytes int
	hash                                            xxh3.Uint128

	// info has only the first and the last time, until narrowed is set.
	info     atomic.Pointer[table.Info]
	narrowed atomic.Bool
	parts    atomic.Pointer[[]*Part]
	contents shared[contents]
}

// shared is a value that is costly to make, and that all its users share. It
// lasts until the first garbage collection that finds it unused, so it needs no limit.
type shared[T any] struct {
	mu    sync.Mutex
	value weak.Pointer[T]
}

func (s *shared[T]) get(create func() (*T, error)) (*T, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if value := s.value.Value(); value != nil {
		return value, nil
	}
	value, err := create()
	if err != nil {
		return nil, err
	}
	s.value = weak.Make(value)
	return value, nil
}

// Info sums up the block.
func (b *Block) Info() *table.Info { return b.info.Load() }

// Headers returns the block's batches without their payloads.
func (b *Block) Headers() ([]line.Batch, error) {
	section, err := codec.ReadSection(b.file.reader, b.offset, b.headersBytes)
	if err != nil {
		return nil, err
	}
	headers, err := readHeaders(section)
	if err == nil && len(headers) != b.Info().Batches() {
		return nil, codec.Corrupt("batch headers differ from the directory")
	}
	return headers, err
}

// read decodes the block. Without values it decodes only the lines' times.
func (b *Block) read(values bool) (*contents, error) {
	headers, err := b.Headers()
	if err != nil {
		return nil, err
	}
	offset := b.offset + int64(b.headersBytes)
	next := func(size int) ([]byte, error) {
		start := offset
		offset += int64(size)
		return codec.ReadSection(b.file.reader, start, size)
	}
	head, err := next(b.headBytes)
	if err != nil {
		return nil, err
	}
	c, err := readStored(head, b.bodyBytes, values, next)
	if err != nil {
		return nil, err
	}
	if len(c.batches) != len(headers) || int64(c.lines) != b.Info().Lines {
		return nil, codec.Corrupt("block differs from the directory")
	}
	c.headers = headers
	return c, nil
}

// Read calls visit with each batch at the positions, which must be in the block, and its records.
func (b *Block) Read(positions []line.Pos, visit func(pos line.Pos, header *line.Batch, records []line.Record) error) error {
	c, err := b.contents.get(func() (*contents, error) { return b.read(true) })
	if err != nil {
		return err
	}
	for _, pos := range positions {
		number := int(pos - b.Info().First)
		records, err := c.records(number)
		if err != nil {
			return err
		}
		if err := visit(pos, &c.headers[number], records); err != nil {
			return err
		}
	}
	return nil
}

// isWide reports whether a range of time is so long that it may be mostly empty.
func isWide(first, last int64) bool { return uint64(last-first) > uint64(10*time.Minute) }

// Narrow replaces the one range of time that the directory gives with the spans
// that have lines, in the Info of the block and of its file. Otherwise a single
// line from next year would put the block in every search. Only the first call
// reads anything: the headers, and the rows' times if one batch has such a line.
func (b *Block) Narrow() error {
	info := *b.Info()
	if b.narrowed.Load() || !isWide(info.MinTime, info.MaxTime) {
		return nil
	}
	headers, err := b.Headers()
	if err != nil {
		return err
	}
	info.Spans = table.Spans{}
	var timed *contents
	for number, h := range headers {
		if !isWide(h.MinTime, h.MaxTime) {
			info.Cover(table.Span{First: h.MinTime, Last: h.MaxTime})
			continue
		}
		if timed == nil {
			timed, err = b.read(false)
			if err != nil {
				return err
			}
		}
		cover(&info, &h, timed.timesOf(number))
	}
	b.info.Store(&info)
	b.narrowed.Store(true)
	b.file.sumUp()
	return nil
}

// cover makes info's spans include the times of a batch's lines, and the one by which the batch is looked up.
func cover(info *table.Info, header *line.Batch, times []int64) {
	info.Cover(table.Span{First: header.MinTime, Last: header.MinTime})
	for _, t := range times {
		info.Cover(table.Span{First: t, Last: t})
	}
}
