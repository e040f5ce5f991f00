package admit

import "time"

const (
	// The share is a moving average over about excessSamples cheap searches, or fewer costly ones, and is forgotten excessLasts after a refusal.
	excessSamples, excessLasts = 32, 2 * time.Second
	// Once quickFrom of the searches are refused, the others have only leastPatience of their patience.
	quickFrom, leastPatience = 0.25, 0.05
)

// excess is the share of searches that have lately been refused because the nodes were full. Waiting gets a search
// through a passing queue, but not through a lasting one. So the larger the share, the sooner a search is refused.
type excess struct {
	share       float64
	lastRefusal Time
}

func (e *excess) at(now Time) float64 {
	if now-e.lastRefusal > excessLasts {
		return 0
	}
	return e.share
}

func (e *excess) started(cost time.Duration) { e.share -= e.share * weightOf(cost) }

func weightOf(cost time.Duration) float64 {
	return min(float64(max(cost, leastCost))/float64(excessSamples*leastCost), quickFrom)
}

func (e *excess) refused(now Time, cost time.Duration) {
	share := e.at(now)
	e.share, e.lastRefusal = share+(1-share)*weightOf(cost), now
}

func (e *excess) shorten(patience time.Duration, now Time) time.Duration {
	return time.Duration(float64(patience) * max(1-e.at(now)/quickFrom, leastPatience))
}
