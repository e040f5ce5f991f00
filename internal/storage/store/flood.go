package store

import (
	"time"

	"github.com/shardlight/shardlight/internal/base/gosched"
)

// This file keeps a flood of writes from slowing searches. journal/storage/replays.md has the measurements.

// leadFullness is how full a table may get before the last one is sealed, while the node is searched or short of memory.
// Live logs take longer to fill so much than a patient seal does to end.
const leadFullness = 0.25

// Behind reports whether writes have outrun the sealing, and that will pass.
// Senders should then be slowed, since a write that is refused costs far more to fetch later.
func (s *Store) Behind() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usable() == nil && s.isOutrun() && s.sealing.err == nil
}

// isOutrun reports whether too many lines are unsealed. Those have no index, so each search scans them. The caller holds mu.
func (s *Store) isOutrun() bool {
	if len(s.view.frozen) != 1 {
		return len(s.view.frozen) > 1
	}
	return s.active.fullness >= leadFullness && (s.shared.shortOfMemory.Load() || s.shared.searched.recent())
}

// noteIfOutrun hurries the background work while senders wait for it. The caller holds mu.
func (s *Store) noteIfOutrun() {
	if s.isOutrun() {
		s.shared.behind.note()
	}
}

// appendRun is appends that follow each other closely. Those of a backlog would keep a
// processor for tens of milliseconds, so they give way to searches as seals do. A lone append never waits.
type appendRun struct {
	// The turn has gone on from began, and its last append has ended.
	began, ended time.Time
	share        gosched.Share
}

// pause comes before an append, and end after it.
func (r *appendRun) pause() {
	if worked := r.worked(time.Now()); worked >= workFor {
		r.share.GiveWay(worked, 0)
		r.began = time.Now()
	}
}

func (r *appendRun) end() { r.ended = time.Now() }

// worked returns how long the turn has lasted. A rest starts a new run, which owes nothing.
func (r *appendRun) worked(now time.Time) time.Duration {
	if now.Sub(r.ended) >= workFor {
		*r = appendRun{began: now}
	}
	return now.Sub(r.began)
}
