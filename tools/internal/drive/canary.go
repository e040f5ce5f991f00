package drive

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// runCanary saves about ten lines a second. After each save it at once asks for the outage's most popular
// page, which must show the line. That catches an answer which is shared with an earlier job, or cached.
func runCanary(ctx context.Context, store Store, plan Plan, traffic Traffic) (Record, error) {
	mix, err := NewMix(plan, traffic)
	if err != nil {
		return Record{}, err
	}
	plan.Logs, plan.Part = plan.Logs.Canary(), Part{}
	logs := gen.New(plan.Logs)
	var jobs []*Job
	var asking sync.WaitGroup
	ledger, err := feed(ctx, store, plan, func(sender int, slot int64) { // There is only one sender.
		saved := new(gen.Batch)
		logs.Append(saved, sender, slot)
		if len(saved.Records) == 0 {
			return
		}
		job := mix.panelJob(0, time.Unix(0, logs.Due(sender, slot)))
		job.Kind, job.Due = OwnLineKind, now()
		jobs = append(jobs, &job)
		asking.Go(func() {
			job.Run(ctx, store)
			requireLines(&job.Answers[linesAnswer], saved)
		})
	})
	asking.Wait()
	return Record{Ledgers: []oracle.Ledger{ledger}, Jobs: jobs}, err
}

// requireLines does not leave this to the oracle's pass, whose times are too coarse to tell that the save came first.
func requireLines(page *oracle.Answer, saved *gen.Batch) {
	for i := range saved.Records {
		if r := &saved.Records[i]; page.Flaw == "" && page.Lacks(oracle.StampOf(r)) {
			page.Flaw = fmt.Sprintf("the sender's own line is absent, though it was acknowledged just before: %.200q", r.Message)
		}
	}
}
