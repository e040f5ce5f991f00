package scatter

import (
	"sync/atomic"
	"time"
)

const (
	// slowFor is how long a spell must last, for a shard or a node to be reported as slow.
	slowFor = 10 * time.Second
	// A spell ends once all rounds have been timely for wellAfter, or no search has confirmed it for forgetSlowAfter.
	wellAfter, forgetSlowAfter = 10 * time.Second, time.Minute
)

// spellRule says how many late rounds make a spell. Each adds weight to a score, up to most, and each timely one takes 1 off.
type spellRule struct{ weight, most int32 }

var (
	// A shard is slow if most of its rounds are late.
	shardRule = spellRule{weight: 1, most: 4}
	// A node is slow if a fifth are. A lossy link spares the rest.
	nodeRule = spellRule{weight: 4, most: 64}
)

// slowSpell times how long a shard or a node has kept being late. Lost updates do no harm.
type slowSpell struct {
	score atomic.Int32
	// since and latest are the spell's first and last late rounds. timelySince is the first timely one after those, or 0.
	since, latest, timelySince atomic.Int64
}

// observe notes whether a first round was late.
func (s *slowSpell) observe(rule spellRule, late bool, now Time) {
	switch score := s.score.Load(); {
	case late:
		if score == 0 || now-Time(s.latest.Load()) > forgetSlowAfter {
			s.since.Store(int64(now))
		}
		s.latest.Store(int64(now))
		s.timelySince.Store(0)
		s.score.Store(min(score+rule.weight, rule.most))
	case score == 0:
	case !s.timelySince.CompareAndSwap(0, int64(now)) && now-Time(s.timelySince.Load()) >= wellAfter:
		s.score.Store(0)
	default:
		s.score.Store(score - 1)
	}
}

func (s *slowSpell) lasting(rule spellRule, now Time) bool {
	latest := Time(s.latest.Load())
	return s.score.Load() > 2*rule.weight && latest-Time(s.since.Load()) >= slowFor && now-latest <= forgetSlowAfter
}
