package store

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// foresight is how far Growth looks. Long before a disk fills in a later month, its operator has been warned and can add more.
const foresight = 30 * 24 * time.Hour

// Growth returns how many more bytes the store will take, if every day brings what the one before now did.
// keptFor says how long a dataset's lines stay on the nodes. One that is kept for good has 0, and no forecast.
//
// The last day is not scaled up in a store that is younger. It leaves out the segments that have only older lines, as a load of old logs makes.
func (s *Store) Growth(now time.Time, keptFor func(line.Dataset) time.Duration) (bytes int64) {
	const day = 24 * time.Hour
	held := s.Holdings()
	lastDay, earlier := s.divideAt(now.Add(-day).UnixNano())
	for d, arrived := range lastDay {
		kept, daily := keptFor(d), arrived.bytes
		if kept <= day {
			continue
		}
		if old := earlier[d]; old.lines > 0 { // Segments shrink when they are a day old.
			daily = min(daily, arrived.lines*old.bytes/old.lines)
		}
		full := arrived.bytes + daily*float64(kept-day)/float64(day)
		bytes += int64(max(min(full-float64(held[d].Bytes), daily*float64(foresight/day)), 0))
	}
	return bytes
}

type amount struct{ lines, bytes float64 }

// divideAt returns how much each dataset has in the segments that have both a batch and a line from that time on, and in those that have no such batch.
func (s *Store) divideAt(since int64) (later, earlier map[line.Dataset]amount) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.view == nil {
		return nil, nil
	}
	later, earlier = map[line.Dataset]amount{}, map[line.Dataset]amount{}
	for _, f := range s.view.files {
		into := later
		if f.info.MaxArrival < since {
			into = earlier
		} else if f.info.MaxTime < since {
			continue
		}
		for share := range f.info.Shares {
			sum := into[share.Dataset]
			into[share.Dataset] = amount{sum.lines + float64(share.Lines), sum.bytes + float64(f.bytes)*weightOf(share, f.info)}
		}
	}
	return later, earlier
}
