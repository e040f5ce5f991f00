package drive

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/tools/internal/oracle"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

// Live is everything that one process does between a plan's start and end.
type Live struct {
	Feed     bool
	Searches Searches
	Floods   Floods
	// Cluster, if set, runs on this machine. It is measured, and suffers the Faults.
	Cluster *procs.Cluster
	Faults  procs.Faults
}

// Run returns a record that is true even if the run failed or ctx ended.
func (l Live) Run(ctx context.Context, store Store, plan Plan) (Record, error) {
	var record Record
	var floods []*Job
	var canary Record
	group, ctx := errgroup.WithContext(ctx)
	if l.Feed {
		group.Go(func() error {
			ledger, err := Feed(ctx, store, plan)
			record.Ledgers = []oracle.Ledger{ledger}
			return err
		})
	}
	group.Go(func() (err error) {
		record.Jobs, err = l.Searches.Run(ctx, store, plan)
		return err
	})
	group.Go(func() error {
		floods = l.Floods.Run(ctx, store, plan)
		return nil
	})
	if l.Searches.Outage && plan.Part.Index == 0 {
		group.Go(func() (err error) {
			canary, err = runCanary(ctx, store, plan, l.Searches.Traffic)
			return err
		})
	}
	if l.Cluster != nil {
		group.Go(func() (err error) {
			record.Usage, record.Events, err = l.Cluster.Run(ctx, l.Faults, plan.Start, plan.Duration, plan.Logs.Seed)
			return err
		})
	}
	err := group.Wait()
	record.Jobs = append(record.Jobs, floods...)
	record.Add(canary)
	return record, err
}
