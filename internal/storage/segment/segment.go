package segment

import (
	"errors"
	"fmt"
	"io"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/columnar"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	v1 "github.com/shardlight/shardlight/internal/storage/segment/v1"
)

// A merge should make no segment of more than MaxLines, or of more than
// MaxTextBytes of Info.TextBytes. Write then takes up to about 700 MB of memory.
const (
	MaxLines     = 1 << 20
	MaxTextBytes = 192 << 20
)

// Segment is an open segment file. It keeps a few kilobytes in memory.
type Segment interface {
	Source
	// Verify reads every byte of the file, and checks it against its checksum.
	Verify() error
	// Old reports whether the file is in an earlier format, which is slow to search.
	Old() bool
	// Dense reports whether WriteDense wrote the file.
	Dense() bool
}

// Cache keeps the parts of segments that searches come back to.
type Cache = page.Cache

// NewCache returns a cache of up to about so many bytes.
func NewCache(bytes int) *Cache { return page.NewCache(bytes) }

// NewDenseCache is NewCache, for dense segments too.
func NewDenseCache(bytes int) *Cache { return page.NewDenseCache(bytes) }

// UseCache gives a segment that has just been opened a cache, which may be nil.
// release frees what the cache then holds of the segment.
func UseCache(s Segment, c *Cache) (release func()) {
	current, ok := s.(segment)
	if !ok {
		return func() {}
	}
	current.file.UseCache(c)
	return current.file.Uncache
}

// Open reads a segment's directory. The caller closes r after the last use.
func Open(r io.ReaderAt, size int64) (Segment, error) {
	trailer, err := columnar.ReadTrailer(r, size)
	if err != nil {
		return nil, err
	}
	if trailer.Version == v1.Version {
		return openOld(r, size, trailer)
	}
	if trailer.Version < columnar.OldestVersion || trailer.Version > columnar.Version {
		return nil, fmt.Errorf("segment has version %d, and this release reads only up to %d", trailer.Version, columnar.Version)
	}
	file, err := columnar.Open(r, size, trailer)
	if err != nil {
		return nil, err
	}
	return segment{source{file}, file, new(readAhead)}, nil
}

type segment struct {
	source
	file  *columnar.Segment
	ahead *readAhead
}

func (s segment) Verify() error { return s.file.Verify() }

func (segment) Old() bool { return false }

func (s segment) Dense() bool { return s.file.Dense() }

// WriteDense writes a segment that is neither old nor dense again, in less room. That
// takes a small part of Write's time, and slows each search. w and pause are as for Write.
func WriteDense(w io.Writer, pause query.Pause, s Segment) error {
	current, ok := s.(segment)
	if !ok {
		return errors.New("a segment of an earlier format cannot be made dense")
	}
	return current.file.WriteDense(w, pause)
}

// ErrTooLarge is Write's error for several sources that must be written apart. A single memory table never gives it.
var ErrTooLarge = columnar.ErrTooLarge

// Digest reads every line of some sources, and returns a hash that any segment of just their batches has too. pause is as for Write.
func Digest(pause query.Pause, sources ...Source) (sum uint64, err error) {
	tables, err := tablesOf(sources)
	if err != nil {
		return 0, err
	}
	for _, t := range tables {
		digest, err := table.Digest(t, pause)
		if err != nil {
			return 0, err
		}
		sum += digest
	}
	return sum, nil
}

// BuildingBytes returns the most memory that the calls of Write and Digest now under way have outside the heap.
func BuildingBytes() int { return intern.ArenaBytes() }

func tablesOf(sources []Source) (tables []table.Table, err error) {
	for _, s := range sources {
		more, err := s.Tables()
		if err != nil {
			return nil, err
		}
		tables = append(tables, more...)
	}
	return tables, nil
}
