package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/oracle"
	"github.com/shardlight/shardlight/tools/internal/report"
)

// require insists on those of the flags that the command has.
func require(cmd *cobra.Command, names ...string) error {
	for _, name := range names {
		if flag := cmd.Flag(name); flag != nil && !flag.Changed {
			return fmt.Errorf("--%s is required", name)
		}
	}
	return nil
}

// newPartCommand makes a command that is one process of a run over many machines.
func newPartCommand(o *options, use, short string, run func(*cobra.Command, drive.Store) (drive.Record, error)) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := require(cmd, "seed", "epoch", "start", "out"); err != nil {
				return err
			}
			store, err := o.connect(cmd.Context())
			if err != nil {
				return err
			}
			defer store.Close()
			record, err := drive.Timed(cmd.Context(), o.access, cmp.Or(o.clock, o.access.URLs[0]), func(lead time.Duration) (drive.Record, error) {
				o.lead = lead
				return run(cmd, store)
			})
			if len(record.Ledgers)+len(record.Jobs) == 0 {
				return err
			}
			return errors.Join(err, o.save(use, record))
		},
	}
	o.commonFlags(cmd.Flags())
	o.partFlags(cmd.Flags())
	return cmd
}

func newBackfillCommand() *cobra.Command {
	var o options
	cmd := newPartCommand(&o, "backfill", "Load one part of the history, as fast as the cluster takes it",
		func(cmd *cobra.Command, store drive.Store) (drive.Record, error) {
			return o.runBackfill(cmd.Context(), store, cmd.OutOrStdout())
		})
	o.backfillFlags(cmd.Flags())
	return cmd
}

// runBackfill records nothing unless it finishes. Run again, it sends the same
// keyed requests, and the cluster keeps one copy.
func (o *options) runBackfill(ctx context.Context, store drive.Store, out io.Writer) (drive.Record, error) {
	if o.backfill.Connections < 1 {
		return drive.Record{}, errors.New("--connections must be at least 1")
	}
	began := time.Now()
	o.backfill.Progress = func(lines int64) {
		elapsed := time.Since(began).Seconds()
		fmt.Fprintf(out, "backfill: %d lines in %.1f s, %.0f a second\n", lines, elapsed, float64(lines)/elapsed)
	}
	ledger, lines, err := o.backfill.Run(ctx, store, o.plan)
	if err != nil {
		return drive.Record{}, fmt.Errorf("backfill: %w", err)
	}
	o.backfill.Progress(lines)
	return drive.Record{Ledgers: []oracle.Ledger{ledger}}, nil
}

func newLiveCommand(o *options, use, short string) *cobra.Command {
	cmd := newPartCommand(o, use, short, func(cmd *cobra.Command, store drive.Store) (drive.Record, error) {
		plan := o.livePlan()
		plan.Start = plan.Start.Add(-o.lead)
		if late := time.Since(plan.Start); late > 10*time.Second {
			return drive.Record{}, fmt.Errorf("--start passed %v ago", late.Round(time.Second))
		}
		record, err := o.live.Run(cmd.Context(), store, plan)
		report.New(record, nil).Print(cmd.OutOrStdout())
		return record, err
	})
	o.scheduleFlags(cmd.Flags())
	o.liveFlags(cmd.Flags())
	return cmd
}

func newFeedCommand() *cobra.Command {
	return newLiveCommand(&options{live: drive.Live{Feed: true}}, "feed", "Send one part of the live logs")
}

func newSearchCommand() *cobra.Command {
	var o options
	cmd := newLiveCommand(&o, "search", "Run one part of the searches")
	o.searchFlags(cmd.Flags())
	o.faultFlags(cmd.Flags())
	return cmd
}
