package shardmap

import "time"

// Every acknowledgement keeps its lines for a retention, even if a replica had them already. A copy that
// arrived within the grace stands for a retry, which then costs nothing. The horizon trails by as much
// more, so that copy lasts for as long as the retry's would have had to. An earlier one is replaced.

// The grace is a sixteenth of the retention, and at most an hour.
const graceShare, maxGrace = 16, time.Hour

func grace(retention time.Duration) int64 { return int64(min(retention/graceShare, maxGrace)) }

// HorizonAt returns the horizon that a retention gives at a time, in Unix nanoseconds.
func HorizonAt(present int64, retention time.Duration) int64 {
	return present - int64(retention) - grace(retention)
}

// StandsSince returns the earliest arrival of a copy that may stand for a batch with this arrival.
// With no retention, that is any copy which has not expired.
func (m *Map) StandsSince(arrival int64) int64 {
	if m.Retention() == 0 {
		return m.Horizon
	}
	return max(m.Horizon, arrival-grace(m.Retention()))
}
