package term

import (
	"time"

	"github.com/shardlight/shardlight/api"
)

// clockTolerance is how far the cluster's "now" may be from this machine's without a warning.
const clockTolerance = time.Minute

// ClockCheck is a range as it was asked for. If most of a cluster's clocks are wrong, "the last 30 minutes"
// are other minutes, and only the asker's clock can show that. The zero value checks nothing.
type ClockCheck struct {
	// From and To are as ParseBound returns them.
	From, To string
	Asked    time.Time
}

// clusterNow returns the time from which the cluster counted a relative end of the range that it searched.
func (c ClockCheck) clusterNow(from, to time.Time) (now time.Time, isRelative bool) {
	if c.To == "" || c.To == "now" {
		return to, true
	}
	if ago, ok := api.ParseDuration(c.To); ok {
		return to.Add(ago), true
	}
	ago, ok := api.ParseDuration(c.From)
	return from.Add(ago), ok
}

// CheckClock warns if the cluster counted the range that it searched from another time than this machine would.
func (n *Notices) CheckClock(c ClockCheck, from, to time.Time) {
	now, isRelative := c.clusterNow(from, to)
	if c.Asked.IsZero() || to.IsZero() || !isRelative {
		return
	}
	// The cluster read its clocks at some moment between the question and the answer.
	offset, direction := time.Until(now), "ahead of"
	if offset <= clockTolerance {
		offset, direction = c.Asked.Sub(now), "behind"
	}
	if offset > clockTolerance {
		n.Warn("the cluster's clocks are %v %s this machine's, so it searched from %s to %s. Set whichever is wrong, or give --from and --to as fixed times",
			offset.Round(time.Second), direction, from.UTC().Format(time.RFC3339), to.UTC().Format(time.RFC3339))
	}
}
