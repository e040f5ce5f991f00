package report

import (
	"time"

	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// Clocks says how the recording machines' clocks stood to the reference, in milliseconds.
type Clocks struct {
	// Least and Most are the extremes of the reference less a machine's clock.
	Least float64 `json:"least_offset_ms"`
	Most  float64 `json:"most_offset_ms"`
	// Doubt is the widest range that the check allowed for one live request's time.
	Doubt float64 `json:"widest_doubt_ms"`
}

func newClocks(record drive.Record) *Clocks {
	if len(record.Clocks) == 0 {
		return nil
	}
	least, most, doubt := time.Duration(oracle.Never), time.Duration(-oracle.Never), int64(0)
	for _, c := range record.Clocks {
		for _, r := range c.Readings {
			least, most = min(least, c.Lead+r.Offset()), max(most, c.Lead+r.Offset())
		}
	}
	at := func(c *oracle.Clock, t int64) {
		early, late := c.Bounds(t)
		doubt = max(doubt, late-early)
	}
	for _, a := range record.Answers() {
		at(a.Clock, a.Sent)
	}
	for _, l := range record.Ledgers {
		for t := l.Began; len(l.Live) > 0 && t < l.Ended; t += int64(100 * time.Millisecond) {
			at(l.Clock, t)
		}
	}
	return &Clocks{float64(least) / 1e6, float64(most) / 1e6, float64(doubt) / 1e6}
}
