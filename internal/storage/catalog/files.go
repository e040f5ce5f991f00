package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/storage/objstore"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// blockBytes is the least that one request reads of a segment.
const blockBytes = 256 << 10

// Files reads one shard's segments. It is safe for concurrent use.
type Files struct {
	store  objstore.Store
	folder string
}

func (f Files) segments() string        { return f.folder + "/segments" }
func (f Files) path(name string) string { return f.segments() + "/" + name }

// IsDamage reports whether an error from reading a segment says that its bytes are wrong or gone.
func IsDamage(err error) bool {
	return errors.Is(err, objstore.ErrAbsent) || errors.Is(err, objstore.ErrShort) || errors.Is(err, segment.ErrCorrupt)
}

// Read returns a part of a segment's bytes.
func (f Files) Read(ctx context.Context, s *Segment, offset, length int64) ([]byte, error) {
	return f.store.Read(ctx, f.path(s.Name), offset, length)
}

// Load downloads a whole segment, and checks every byte.
func (f Files) Load(ctx context.Context, s *Segment) (source segment.Segment, err error) {
	data, err := f.store.Read(ctx, f.path(s.Name), 0, s.Bytes)
	if err == nil {
		source, err = segment.Open(bytes.NewReader(data), s.Bytes)
	}
	if err == nil {
		err = source.Verify()
	}
	return source, f.naming(s, err)
}

// Open returns a segment that downloads its blocks as they are read, until ctx ends, and keeps them in memory.
func (f Files) Open(ctx context.Context, s *Segment) (segment.Segment, error) {
	download := func(offset int64) ([]byte, error) {
		if offset >= s.Bytes {
			return nil, io.EOF
		}
		return f.store.Read(ctx, f.path(s.Name), offset, min(blockBytes, s.Bytes-offset))
	}
	source, err := segment.Open(&blockReader{download: download, blocks: map[int64][]byte{}}, s.Bytes)
	return source, f.naming(s, err)
}

func (f Files) naming(s *Segment, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", f.path(s.Name), err)
	}
	return nil
}

// Entries lists the batches of a segment's source, without those that are masked.
func (s *Segment) Entries(source segment.Source) (entries []segment.Entry, err error) {
	for next := source.Info().First; next <= source.Info().Last; next = entries[len(entries)-1].Pos + 1 {
		entries, err = source.Entries(entries, next, math.MaxInt32)
		if err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(entries, s.Masks), nil
}

// MayRepeat reports whether any of a segment's batches may be unmasked in another.
func (s *Segment) MayRepeat() bool { return len(s.Masked) > 0 || s.Damaged }

// Masks reports whether one of a segment's batches is masked.
func (s *Segment) Masks(e segment.Entry) bool {
	_, masked := slices.BinarySearch(s.Masked, e.Pos)
	return masked
}

type blockReader struct {
	download func(offset int64) ([]byte, error)
	mu       sync.Mutex
	blocks   map[int64][]byte // by offset
}

func (r *blockReader) ReadAt(p []byte, offset int64) (n int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for n < len(p) {
		at := offset + int64(n)
		start := at - at%blockBytes
		if r.blocks[start] == nil {
			block, err := r.download(start)
			if err != nil {
				return n, err
			}
			r.blocks[start] = block
		}
		if at-start >= int64(len(r.blocks[start])) {
			return n, io.EOF
		}
		n += copy(p[n:], r.blocks[start][at-start:])
	}
	return n, nil
}
