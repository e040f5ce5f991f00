package store

import (
	"errors"
	"io"

	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store/wal"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Scrub reads and checks every file now, at full speed. A Shared that is not
// Manual does the same by itself, slowly.
func (s *Store) Scrub() error { return s.scrub(func(int) error { return nil }) }

// scrub calls pace before reading so many bytes, and stops if it fails.
func (s *Store) scrub(pace func(bytes int) error) error {
	if err := s.scrubLog(); err != nil {
		return err
	}
	s.mu.Lock()
	err := s.usable()
	var files []*file
	if err == nil {
		files = s.view.files // not held: that would keep merged files on disk for hours
	}
	s.mu.Unlock()
	for _, f := range files {
		if err := s.verify(f, pace); err != nil {
			if err = s.readFailed(f, err); errors.Is(err, ErrDamaged) || !isDamage(err) {
				return err
			}
		}
	}
	return err
}

// verify reads f afresh, by its name.
func (s *Store) verify(f *file, pace func(bytes int) error) error {
	handle, err := s.shared.fs.Open(s.path(f.name()))
	if err != nil {
		return err
	}
	defer handle.Close()
	r := &pacedReader{ReaderAt: handle, pace: pace}
	seg, err := segment.Open(r, f.bytes)
	if err == nil {
		err = seg.Verify()
	}
	s.shared.metrics.scrubbedBytes.Add(float64(r.bytes))
	if r.stopped != nil {
		return r.stopped
	}
	return err
}

type pacedReader struct {
	io.ReaderAt
	pace    func(bytes int) error
	bytes   int64
	stopped error
}

func (r *pacedReader) ReadAt(p []byte, offset int64) (int, error) {
	r.stopped = r.pace(len(p))
	if r.stopped != nil {
		return 0, r.stopped
	}
	r.bytes += int64(len(p))
	return r.ReaderAt.ReadAt(p, offset)
}

// scrubLog checks the log. All of it is also in memory, so damage here costs
// only a rewrite.
func (s *Store) scrubLog() error {
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	if s.wal == nil || s.Damage() != nil {
		return nil
	}
	data, err := vfs.ReadFile(s.shared.fs, s.path(logName))
	var bodies [][]byte
	if err == nil {
		bodies, err = wal.Decode(data)
	}
	if err == nil && len(bodies) == s.wal.Records() {
		return nil
	}
	s.log.Warn("the log does not read back; rewriting it from memory", "error", err)
	s.dropLog()
	return s.commit()
}
