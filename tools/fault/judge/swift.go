package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// checkSwift checks that 99.9% of the jobs beside a sick machine were complete, and that 99% kept to the limit.
func (j *judge) checkSwift(sick history.Span) {
	var waits []time.Duration
	failed, example := 0, ""
	for _, job := range j.spans[history.Job] {
		if job.From < sick.From || job.From > sick.To {
			continue
		}
		waits = append(waits, job.Length()-j.stalled(job.Period))
		if job.What != "" {
			failed, example = failed+1, cmp.Or(example, ": "+job.What)
		}
	}
	j.checkWaits(sick, "jobs", waits, failed, "complete"+example)
}

// checkSwiftWrites is checkSwift for acknowledgements.
func (j *judge) checkSwiftWrites(sick history.Span) {
	var waits []time.Duration
	failed := 0
	for _, w := range j.Writes {
		if w.From < sick.From || w.From > sick.To {
			continue
		}
		waits = append(waits, w.Length()-j.stalled(w.Period))
		if !w.OK() {
			failed++
		}
	}
	j.checkWaits(sick, "writes", waits, failed, "saved")
}

// checkWaits takes the waits for some requests, of which so many did not have the outcome.
func (j *judge) checkWaits(sick history.Span, requests string, waits []time.Duration, failed int, outcome string) {
	if len(waits) == 0 {
		j.violate(Swift, sick.Period, "%s: there were no %s", sick.What, requests)
		return
	}
	slices.Sort(waits)
	percentile := func(p int) time.Duration { return waits[(len(waits)*p-1)/100].Round(time.Millisecond) }
	figures := fmt.Sprintf("%s: %d %s, p50 %v, p99 %v, worst %v, %d not %s",
		sick.What, len(waits), requests, percentile(50), percentile(99), percentile(100), failed, outcome)
	j.report.Figures = append(j.report.Figures, figures)
	if failed*1000 > len(waits) || percentile(99) > sick.Limit {
		j.violate(Swift, sick.Period, "%s", figures)
	}
}
