package scatter

import (
	"sync/atomic"
	"time"
)

const (
	// slowFor is how long most rounds must have been late, for a shard or a node to be reported as slow.
	slowFor = 10 * time.Second
	// maxSlowScore is how many more timely rounds than late ones end a slow spell.
	maxSlowScore = 4
	// forgetSlowAfter ends a spell that no search has confirmed.
	forgetSlowAfter = time.Minute
)

// slowSpell times how long a shard or a node has mostly been late. Lost updates do no harm.
type slowSpell struct {
	score         atomic.Int32
	since, latest atomic.Int64
}

// observe notes whether a first round was late.
func (s *slowSpell) observe(late bool, now Time) {
	score := s.score.Load()
	if !late {
		if score > 0 {
			s.score.Store(score - 1)
		}
		return
	}
	if score == 0 || now-Time(s.latest.Load()) > forgetSlowAfter {
		s.since.Store(int64(now))
	}
	s.latest.Store(int64(now))
	s.score.Store(min(score+1, maxSlowScore))
}

func (s *slowSpell) lasting(now Time) bool {
	latest := Time(s.latest.Load())
	return s.score.Load() > maxSlowScore/2 && latest-Time(s.since.Load()) >= slowFor && now-latest <= forgetSlowAfter
}
