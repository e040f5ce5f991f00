package segment

import (
	"io"

	"github.com/shardlight/shardlight/internal/storage/segment/columnar"
)

// Worker is a goroutine's share of the processors. An error from either method
// means that the work is no longer wanted.
type Worker interface {
	// Pause is the query.Pause of the goroutine's matches.
	Pause() error
	// WaitForDisk calls read, which blocks, and lets other work have the processor meanwhile.
	WaitForDisk(read func()) error
}

// Scheduler runs one search. Its Worker is the goroutine that steps the search.
type Scheduler interface {
	Worker
	// Offer asks for help, which is called on another goroutine if a processor is
	// idle, and perhaps never. Any goroutine may offer. long says that the search has very many sources.
	Offer(help func(Worker), long bool)
	// Await returns once done is closed, and lets other work have the processor meanwhile.
	Await(done <-chan struct{}) error
}

// cachedFile is a file that can tell whether a read has to wait for the disk.
type cachedFile interface {
	io.ReaderAt
	// TryReadAt fills p and reports true, if it can without waiting.
	TryReadAt(p []byte, offset int64) bool
}

// onWorker returns a source that tells w, which may be nil, when it waits for the disk.
func onWorker(s Source, w Worker) Source { return Union{}.onWorker(s, w) }

// onWorker also keeps a long search from taking over the cache.
func (u Union) onWorker(s Source, w Worker) Source {
	if remote, ok := s.(*Remote); ok {
		return remote.onWorker(w)
	}
	seg, ok := s.(segment)
	if !ok || w == nil {
		return s
	}
	file, ok := seg.file.Reader().(cachedFile)
	if !ok {
		return s
	}
	own := &workerSource{reader: workerReader{file, w}}
	own.through = seg.file.Through(&own.reader, len(u.Sources) >= longSources)
	own.table = &own.through
	return &own.source
}

// workerSource has all that a source on a worker needs, in one allocation. A search takes dozens.
type workerSource struct {
	source
	through columnar.Through
	reader  workerReader
}

type workerReader struct {
	file   cachedFile
	worker Worker
}

func (r *workerReader) ReadAt(p []byte, offset int64) (int, error) {
	if r.file.TryReadAt(p, offset) {
		return len(p), nil
	}
	var n int
	var readErr error
	if err := r.worker.WaitForDisk(func() { n, readErr = r.file.ReadAt(p, offset) }); err != nil {
		return 0, err
	}
	return n, readErr
}
