package alerting

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestARunThatAShortOutageMissedWaitsForSenders(t *testing.T) {
	known.Bug(t, "bug-alert-short-outage-outruns-shipper.md", func(t *testing.T) {
		inWorld(t, 1, strings.Replace(storm, "over: 1m, every: 10s, for: 1m", "over: 70s, every: 1m", 1), func(w *world) {
			var due time.Time
			w.do(func() { due = alert.LatestRun(w.settings.Alerts()[0], time.Now()).Add(2 * time.Minute) })
			time.Sleep(time.Until(due) - 20*time.Second)
			w.kills[0]()
			time.Sleep(50 * time.Second)
			w.start(0)
			time.Sleep(8 * time.Second)
			w.do(func() { w.storms["pay"] = []time.Time{due.Add(-15 * time.Second), due.Add(55 * time.Second)} })
			w.after(time.Minute, "pay", firing, resolved)
		})
	})
}
