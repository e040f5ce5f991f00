package control

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/known"
)

// Control is down for an hour, in which a line is saved. Then the line is lost, and every machine starts with its clock 50 minutes behind.
func TestADoubtOutlastsItsLinesThoughEveryClockIsSetBackIntoTheOutage(t *testing.T) {
	known.Bug(t, "bug-slow-clocks-end-a-doubt.md", func(t *testing.T) {
		outage := time.Now().Add(-10 * time.Minute)
		d := lossAfterOutage(outage)
		movePresent(d, outage.Add(time.Hour+day-time.Minute).UnixNano())
		if !d.read().Shards[0].InDoubt() {
			t.Error("the doubt has ended, and the lost line had a minute to live")
		}
	})
}
