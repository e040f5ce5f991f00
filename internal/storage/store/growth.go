package store

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Growth returns how many more bytes the store will take, if every day brings what the one before now did.
// keptFor says how long a dataset's lines stay on the nodes. One that is kept for good has 0, and no forecast.
//
// The last day is not scaled up in a store that is younger, where it may be little but a first load of old logs.
func (s *Store) Growth(now time.Time, keptFor func(line.Dataset) time.Duration) (bytes int64) {
	const day = 24 * time.Hour
	held, lastDay := s.Holdings(), s.arrivedSince(now.Add(-day).UnixNano())
	for d, arrived := range lastDay {
		if kept := keptFor(d); kept > day {
			bytes += max(int64(arrived*float64(kept)/float64(day))-held[d].Bytes, 0)
		}
	}
	return bytes
}

// arrivedSince returns each dataset's bytes in the segments that have a batch from that time on.
func (s *Store) arrivedSince(since int64) map[line.Dataset]float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.view == nil {
		return nil
	}
	bytes := map[line.Dataset]float64{}
	for _, f := range s.view.files {
		if f.info.MaxArrival < since {
			continue
		}
		for share := range f.info.Shares {
			bytes[share.Dataset] += float64(f.bytes) * weightOf(share, f.info)
		}
	}
	return bytes
}
