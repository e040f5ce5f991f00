package store

import (
	"io"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// Most searches cover the last day. A segment that is older is rewritten once, in
// a denser form that is slower to search. Age is counted from the newest arrival,
// so a store needs no clock, and an idle one does no work.
const (
	denseAfter = 24 * time.Hour
	// A segment that expires within minDenseLife is not worth the work.
	minDenseLife = 6 * time.Hour
)

// nextToCompress returns the oldest segment that should become dense, or nil. The caller holds mu.
func (s *Store) nextToCompress(files []*file) *file {
	newest := s.newestArrival()
	for _, f := range files {
		age := newest - f.info.MaxArrival
		if f.source.Dense() || f.source.Old() || f.unwritable.Load() || age < int64(denseAfter) || s.expiresWithin(f, minDenseLife) {
			continue
		}
		// A dense segment is never merged, so it must be too large for that, or too old to be joined by new ones.
		if fullGain*f.info.Lines > segment.MaxLines || fullGain*f.info.TextBytes > segment.MaxTextBytes || age > s.maxArrivalSpan(f.info) {
			return f
		}
	}
	return nil
}

// expiresWithin reports whether all of a file's lines of some dataset do. The caller holds mu.
func (s *Store) expiresWithin(f *file, life time.Duration) bool {
	for share := range f.info.Shares {
		isBesideLines := share.Dataset == line.Receipts && len(f.info.Datasets) > 1
		if !isBesideLines && share.MaxArrival-int64(life) < s.horizonOf(share.Dataset) {
			return true
		}
	}
	return false
}

// compress replaces one segment with its dense form, if one is due and the disk has room. The caller holds mergeMu.
func (s *Store) compress(snap *Snapshot) (worked bool, err error) {
	s.mu.Lock()
	f := s.nextToCompress(snap.view.files)
	s.mu.Unlock()
	if f == nil {
		return false, nil
	}
	worked, err = s.replaceRun([]*file{f}, denseFormOf(f))
	f.unwritable.Store(wouldRecur(err))
	return worked, err
}

func denseFormOf(f *file) recipe {
	return recipe{
		write: func(_ segment.Format, w io.Writer, pause query.Pause) error { // It keeps its source's.
			return segment.WriteDense(w, pause, f.source)
		},
		digest: mergeOf([]*file{f}).digest,
	}
}
