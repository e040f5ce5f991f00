package admit

import "time"

const (
	// The share is a moving average over about excessSamples cheap searches, or fewer costly ones.
	excessSamples = 32
	// An overload ends when the share falls under endsAt, or excessLasts after its last refusal.
	endsAt, excessLasts = 0.02, 2 * time.Second
	// Once one has gone on for lastingFrom, patience shrinks with the share. From quickFrom, only leastPatience of it is left.
	lastingFrom, quickFrom, leastPatience = 750 * time.Millisecond, 0.25, 0.05
	// An overload is severe from when the share reaches severeFrom, until it has stayed below that for excessLasts.
	severeFrom = 0.5
)

// excess is the share of searches that have lately been refused because the nodes were full. Waiting gets a search
// through a passing queue, but not through a lasting one. So the larger the share, the sooner a search is refused.
type excess struct {
	share float64
	// These are times of refusals in the present overload.
	first, last, lastSevere Time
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
	if share == 0 {
		e.first = now
	}
	e.share, e.last = share+(1-share)*weightOf(cost), now
	if e.share >= severeFrom && e.lasting() {
		e.lastSevere = now
	}
}

func weightOf(cost time.Duration) float64 {
	return min(float64(max(cost, leastCost))/float64(excessSamples*leastCost), quickFrom)
}

func (e *excess) lasting() bool { return e.last-e.first >= lastingFrom }

func (e *excess) severe(now Time) bool { return e.lastSevere != 0 && now-e.lastSevere < excessLasts }

func (e *excess) shorten(patience time.Duration, now Time) time.Duration {
	left := 1.0
	switch {
	case e.severe(now):
		left = leastPatience
	case e.lasting():
		left = max(1-e.at(now)/quickFrom, leastPatience)
	}
	return time.Duration(float64(patience) * left)
}
