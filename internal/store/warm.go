package store

import (
	"time"

	"github.com/shardlight/shardlight/internal/segment"
)

// warmFor is how far back, by arrival, a store readies blocks that it did not
// seal itself: after a restart, or after copying them from a peer.
const warmFor = time.Hour

func (s *Store) warmStep() (worked bool, err error) {
	snap, err := s.Snapshot()
	if err != nil {
		return false, err
	}
	defer snap.Release()
	var segments []*segment.Segment
	for _, f := range snap.view.files {
		segments = append(segments, f.source)
	}
	const usualStores = 3
	share, pause := s.host.cacheBytes*7/8/int64(max(usualStores, len(s.host.openStores()))), s.host.newPause(false)
	err = segment.Warm(segments, time.Now().Add(-warmFor).UnixNano(), share, func() bool {
		pause()
		select {
		case <-s.done:
			return false
		default:
			return true
		}
	})
	if err != nil {
		// A search or the scrub will meet the same, and knows which file to blame.
		s.log.Warn("cannot read the newest blocks ahead of searches", "error", err)
	}
	return false, nil
}
