// Package backoff gives the delays between the attempts at something that keeps failing.
package backoff

import "time"

// Policy is a delay that starts at Min, and doubles up to Max.
type Policy struct{ Min, Max time.Duration }

// Next returns the delay that follows another. The one that follows 0 is Min.
func (p Policy) Next(delay time.Duration) time.Duration { return min(max(2*delay, p.Min), p.Max) }

// Doubled returns Min, doubled so many times, up to Max.
func (p Policy) Doubled(times int) time.Duration {
	delay := p.Next(0)
	for ; times > 0 && delay < p.Max; times-- {
		delay = p.Next(delay)
	}
	return delay
}
