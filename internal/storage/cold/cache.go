// Package cold reads the segments of an archive for searches, through a cache on the local disk.
//
// No read here blocks on the object store. One that misses starts a segment.Download, and returns that as its error.
// The caller decides how long to wait, and the download goes on without it, so that the next search finds the bytes.
package cold

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/base/contain"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

const (
	// blockBytes is the least that one request reads.
	blockBytes = 64 << 10
	// Opening a segment and ruling out an ID miss up to smallMisses times. Returning one line
	// takes hundreds of reads all over the file, so the miss after those downloads all the rest.
	smallMisses = 5
	// That takes requests of up to partBytes. A node has maxParts of them under way, and maxSmallReads of the others.
	partBytes, maxParts, maxSmallReads = 8 << 20, 16, 64
	// maxFiles bounds the file descriptors, and the segments' directories in memory.
	maxFiles = 512
	// maxDownload bounds the time of a download.
	maxDownload = time.Minute
)

// Cache keeps the blocks of a node's cold segments that were read last. It is safe for concurrent use.
//
// Each segment has a sparse file with no name. So a crash leaves nothing behind, and closing the file erases it.
type Cache struct {
	dir               string
	maxBytes          int64
	pages             *segment.Cache
	parts, smallReads *lane

	// Requests and Downloaded count the reads of the store, and their bytes.
	Requests, Downloaded atomic.Int64

	// heard is the Unix time at which some bytes last came, in nanoseconds.
	heard atomic.Int64

	mu    sync.Mutex
	files map[*file]struct{}
	bytes atomic.Int64
	clock atomic.Int64
}

// NewCache returns a cache of about maxBytes in a directory. A larger segment is kept alone. pages may be nil.
func NewCache(dir string, maxBytes int64, pages *segment.Cache) *Cache {
	return &Cache{
		dir: dir, maxBytes: maxBytes, pages: pages, files: map[*file]struct{}{},
		parts: newLane(maxParts, maxParts/4), smallReads: newLane(maxSmallReads, maxSmallReads),
	}
}

// Bytes returns how much the cache holds.
func (c *Cache) Bytes() int64 { return c.bytes.Load() }

// makeRoom is for a file that has grown. It empties those that were used least recently.
func (c *Cache) makeRoom(grown *file) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.files, grown)
	for len(c.files) > 0 && (c.bytes.Load() > c.maxBytes || len(c.files) >= maxFiles) {
		var oldest *file
		for f := range c.files {
			if oldest == nil || f.used.Load() < oldest.used.Load() {
				oldest = f
			}
		}
		delete(c.files, oldest)
		oldest.empty()
	}
	c.files[grown] = struct{}{}
}

// start runs work as a Download. That ends in time even if work does not, as on a shared directory that hangs.
func start(ctx context.Context, work func(context.Context) error) *segment.Download {
	d := &segment.Download{Done: make(chan struct{})}
	ctx, cancel := context.WithTimeout(ctx, maxDownload)
	outcome := make(chan error, 1)
	go func() {
		if bug := contain.Catch(func() { outcome <- work(ctx) }); bug != nil {
			bug.Log(nil)
			outcome <- &Error{Err: bug}
		}
	}()
	go func() {
		defer close(d.Done)
		defer cancel()
		select {
		case d.Err = <-outcome:
		case <-ctx.Done():
			d.Err = &Error{Err: ctx.Err()}
		}
	}()
	return d
}

func underWay(d *segment.Download) bool {
	if d == nil {
		return false
	}
	select {
	case <-d.Done:
		return false
	default:
		return true
	}
}
