package cold

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/base/contain"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// file is one segment's place in the cache.
type file struct {
	shard *Shard
	files catalog.Files
	about *catalog.Segment
	// used is the cache's clock at the last use.
	used atomic.Int64

	mu sync.RWMutex
	// handle is nil while the file is empty. has says which blocks it holds, and bytes is their size.
	handle *os.File
	has    []bool
	bytes  atomic.Int64
	misses int
	// download is the latest, or nil. A file has one at a time.
	download *segment.Download
	// source is nil until the segment has been opened.
	source  segment.Segment
	uncache func()
	// removed is set once the catalog has dropped the segment, which may have deleted lines.
	removed bool
}

// open may return a Download.
func (f *file) open() (segment.Segment, error) {
	f.used.Store(f.shard.cache.clock.Add(1))
	f.mu.RLock()
	source := f.source
	f.mu.RUnlock()
	if source != nil {
		return source, nil
	}
	source, err := segment.Open(f, f.about.Bytes)
	if err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.source == nil && f.handle != nil {
		f.source, f.uncache = source, segment.UseCache(source, f.shard.cache.pages)
	}
	return source, nil
}

// ReadAt may return a Download.
func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	end := offset + int64(len(p))
	if offset < 0 || end > f.about.Bytes {
		return 0, segment.ErrCorrupt
	}
	from, to := int(offset/blockBytes), blocksIn(end)
	for {
		f.mu.RLock()
		if f.holds(from, to) {
			n, err := f.handle.ReadAt(p, offset)
			f.mu.RUnlock()
			if err != nil {
				f.empty()
				return n, &Error{Err: err}
			}
			return n, nil
		}
		f.mu.RUnlock()
		if err := f.miss(from, to); err != nil {
			return 0, err
		}
	}
}

func blocksIn(bytes int64) int { return int((bytes + blockBytes - 1) / blockBytes) }

func (f *file) holds(from, to int) bool {
	return f.handle != nil && !slices.Contains(f.has[from:to], false)
}

// miss returns the Download to wait for, or nil if the blocks have come meanwhile.
func (f *file) miss(from, to int) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.removed:
		return &Error{Err: ErrOutOfDate}
	case f.holds(from, to):
		return nil
	case underWay(f.download):
		return f.download
	}
	f.misses++
	if all := blocksIn(f.about.Bytes); f.misses > smallMisses || all <= smallMisses {
		from, to = 0, all
	}
	var parts [][2]int
	for ; from < to; from += partBytes / blockBytes {
		if end := min(from+partBytes/blockBytes, to); !f.holds(from, end) {
			parts = append(parts, [2]int{from, end})
		}
	}
	f.download = start(f.shard.ctx, func(ctx context.Context) error {
		var group errgroup.Group
		for _, part := range parts {
			group.Go(func() error {
				return contain.Run(nil, func() error { return f.fetch(ctx, part[0], part[1]) })
			})
		}
		return f.shard.explain(f.about, group.Wait())
	})
	return f.download
}

func (f *file) fetch(ctx context.Context, from, to int) error {
	offset := int64(from) * blockBytes
	bytes := min(int64(to)*blockBytes, f.about.Bytes) - offset
	defer f.shard.cache.makeRoom(f)
	// Bytes that were garbled on their way must not wait in the cache for a later search. Damage that stays is the reader's to report.
	const downloads = 4
	var data []byte
	for range downloads {
		var err error
		data, err = request(ctx, f.shard.cache, bytes, func(ctx context.Context) ([]byte, error) {
			return f.files.Read(ctx, f.about, offset, bytes)
		})
		if err != nil {
			return err
		} else if page.AreSound(data, offset/page.Size) {
			break
		}
	}
	return f.keep(data, from)
}

func (f *file) keep(data []byte, from int) error {
	cache := f.shard.cache
	f.used.Store(cache.clock.Add(1))
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.removed {
		return nil
	}
	if f.handle == nil {
		handle, err := os.CreateTemp(cache.dir, "cache-*"+vfs.TempSuffix)
		if err != nil {
			return err
		}
		if err := os.Remove(handle.Name()); err != nil {
			return errors.Join(err, handle.Close())
		}
		f.handle, f.has = handle, make([]bool, blocksIn(f.about.Bytes))
	}
	if _, err := f.handle.WriteAt(data, int64(from)*blockBytes); err != nil {
		return err
	}
	for block := range slices.Chunk(data, blockBytes) {
		if !f.has[from] {
			f.bytes.Add(int64(len(block)))
			cache.bytes.Add(int64(len(block)))
		}
		f.has[from] = true
		from++
	}
	return nil
}

// empty drops every block. A search that is reading the segment downloads them again.
func (f *file) empty() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.handle != nil {
		_ = f.handle.Close() // Nothing in it is needed.
	}
	if f.source != nil {
		f.uncache()
	}
	f.shard.cache.bytes.Add(-f.bytes.Swap(0))
	f.handle, f.has, f.misses, f.source = nil, nil, 0, nil
}

func (f *file) remove() {
	f.mu.Lock()
	f.removed = true
	f.mu.Unlock()
	f.empty()
}
