package v1

import (
	"sort"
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
	windows  atomic.Pointer[[]window]
}

// window is some of a block's batches, which are decoded together.
type window struct {
	indexes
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
		return nil, codec.Unreadable("batch headers differ from the directory")
	}
	return headers, err
}

func (b *Block) readLayout() (*layout, error) {
	head, err := codec.ReadSection(b.file.reader, b.offset+int64(b.headersBytes), b.headBytes)
	if err != nil {
		return nil, err
	}
	l, err := readLayout(head, b.bodyBytes)
	if err == nil && (len(l.batches) != b.Info().Batches() || int64(l.lines) != b.Info().Lines) {
		return nil, codec.Unreadable("block differs from the directory")
	}
	return l, err
}

// readTimes decodes the block as far as the lines' times, and returns the sections that follow.
func (b *Block) readTimes() (*layout, sectionSource, error) {
	l, err := b.readLayout()
	if err != nil {
		return nil, nil, err
	}
	offset := b.offset + int64(b.headersBytes+b.headBytes)
	next := func(size int) ([]byte, error) {
		start := offset
		offset += int64(size)
		return codec.ReadSection(b.file.reader, start, size)
	}
	return l, next, l.readTimes(next)
}

func (b *Block) readWindow(batches indexes) (*contents, error) {
	l, next, err := b.readTimes()
	if err != nil {
		return nil, err
	}
	l.headers, err = b.Headers()
	if err != nil {
		return nil, err
	}
	return l.contents, l.readValues(batches, next)
}

// windowOf returns the window that has a batch.
func (b *Block) windowOf(number int) (*window, error) {
	if b.windows.Load() == nil {
		l, _, err := b.readTimes()
		if err != nil {
			return nil, err
		}
		b.divide(l.windows(windowBytes))
	}
	windows := *b.windows.Load()
	return &windows[sort.Search(len(windows), func(i int) bool { return windows[i].first > number })-1], nil
}

func (b *Block) divide(parts []indexes) {
	windows := make([]window, len(parts))
	for i, part := range parts {
		windows[i].indexes = part
	}
	b.windows.CompareAndSwap(nil, &windows)
}

// Read calls visit with each batch at the positions, which must be in the block, and its records.
func (b *Block) Read(positions []line.Pos, visit func(pos line.Pos, header *line.Batch, records []line.Record) error) error {
	var c *contents
	var held indexes
	for _, pos := range positions {
		number := int(pos - b.Info().First)
		if !held.has(number) {
			w, err := b.windowOf(number)
			if err != nil {
				return err
			}
			held = w.indexes
			c, err = w.contents.get(func() (*contents, error) { return b.readWindow(w.indexes) })
			if err != nil {
				return err
			}
		}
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
	var timed *layout
	for number, h := range headers {
		if !isWide(h.MinTime, h.MaxTime) {
			info.Cover(table.Span{First: h.MinTime, Last: h.MaxTime})
			continue
		}
		if timed == nil {
			timed, _, err = b.readTimes()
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
