package scatter

import (
	"os"
	"slices"
	"sync"
	"time"
)

// trigger picks a rival hedging rule, for measurement: replies (relative, but timing whole replies), none, naive (10 ms, no
// budget), fixed (10 ms) or percentile (the 97th of recent rounds).
var trigger = os.Getenv("SHARDLIGHT_HEDGE_TRIGGER")

const fixedDelay = 10 * time.Millisecond

// recent holds the last rounds of all searches, for the percentile rule.
type recent struct {
	mu         sync.Mutex
	rounds     []time.Duration
	percentile time.Duration
}

func (r *recent) observe(took time.Duration, shards int) {
	if trigger != "percentile" {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.rounds = append(r.rounds, took); len(r.rounds) >= 50*shards {
		slices.Sort(r.rounds)
		r.percentile, r.rounds = r.rounds[len(r.rounds)*97/100], r.rounds[:0]
	}
}

func (s *Scatter) rivalHedge(sh *shard, now Time) (next Time) {
	delay, fleet := fixedDelay, s.config.Fleet
	if trigger == "none" || sh.hedges == maxHedges || sh.inFlight() == 0 {
		return s.config.Budget.Deadline()
	}
	fleet.recent.mu.Lock()
	if fleet.recent.percentile != 0 {
		delay = fleet.recent.percentile
	}
	fleet.recent.mu.Unlock()
	if due := max(sh.since, sh.launched) + delay; now < due {
		return due
	}
	if node := s.choose(sh, true, now); node != nil && (trigger == "naive" || fleet.spend(len(s.shards), true)) {
		sh.hedges++
		s.launch(sh, node, now)
	}
	return now + delay
}
