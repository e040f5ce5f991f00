package drive

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
)

func TestMixesKeepTheirShareOfNewQueries(t *testing.T) {
	t.Parallel()
	epoch := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	const jobs = 10_000
	for _, shape := range []gen.Shape{gen.Container, gen.Mixed} {
		logs := gen.Workload(shape, 2000)
		logs.Senders = 100 // Small batches are quick to sample.
		for outage, leastPercent := range map[bool]int{false: 30, true: 35} {
			mix, err := NewMix(Plan{Logs: logs, Epoch: epoch, History: time.Hour}, Traffic{Outage: outage, Window: 30 * time.Minute})
			if err != nil {
				t.Fatal(err)
			}
			fresh := 0
			for i := range jobs {
				// Only the second half counts, as in a long run.
				if job := mix.Next(epoch.Add(time.Duration(i) * time.Millisecond)); job.New && i >= jobs/2 {
					fresh++
				}
			}
			percent := 100 * fresh / (jobs / 2)
			t.Logf("%s, outage %v: %d%% are new", shape, outage, percent)
			if percent < leastPercent {
				t.Errorf("%s, outage %v: %d%% are new, want %d%%", shape, outage, percent, leastPercent)
			}
		}
	}
}
