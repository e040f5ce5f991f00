package admit

import "time"

const (
	// The share is a moving average over about excessSamples cheap searches, or fewer costly ones.
	excessSamples = 32
	// A share under endsAt counts as none. An overload ends excessLasts after a search was last strained.
	endsAt, excessLasts = 0.02, 2 * time.Second
	// Once an overload has gone on for lastingFrom, a search has lastingPatience of its patience.
	// While others are refused it has refusingPatience, or leastPatience from a share of quickFrom.
	lastingFrom, quickFrom                           = 750 * time.Millisecond, 0.25
	lastingPatience, refusingPatience, leastPatience = 0.5, 0.2, 0.05
)

// excess is the share of searches that have lately been refused because the nodes were full. Waiting gets a search
// through a passing queue, but not through a lasting one. So the larger the share, the sooner a search is refused.
type excess struct {
	share float64
	// These are times of strained searches in the present overload.
	first, last Time
}

func (e *excess) at(now Time) float64 {
	if now-e.last > excessLasts || e.share < endsAt {
		return 0
	}
	return e.share
}

func (e *excess) started(cost time.Duration) { e.share -= e.share * weightOf(cost) }

func (e *excess) refused(now Time, cost time.Duration) {
	share := e.at(now)
	e.strained(now)
	e.share = share + (1-share)*weightOf(cost)
}

// strained notes that a search was refused, or waited long for the nodes.
func (e *excess) strained(now Time) {
	longestGap := lastingFrom / 2
	if e.lasting(now) {
		longestGap = excessLasts
	}
	e.share = e.at(now)
	if e.share == 0 && now-e.last > longestGap {
		e.first = now
	}
	e.last = now
}

func weightOf(cost time.Duration) float64 {
	return min(float64(max(cost, leastCost))/float64(excessSamples*leastCost), quickFrom)
}

func (e *excess) lasting(now Time) bool {
	return e.last-e.first >= lastingFrom && now-e.last <= excessLasts
}

func (e *excess) shorten(patience time.Duration, severe bool, now Time) time.Duration {
	left := 1.0
	switch {
	case severe && e.lasting(now):
		left = leastPatience
	case e.lasting(now) && e.at(now) > 0:
		left = min(max(1-e.at(now)/quickFrom, leastPatience), refusingPatience)
	case e.lasting(now):
		left = lastingPatience
	}
	return time.Duration(float64(patience) * left)
}
