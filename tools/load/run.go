package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/oracle"
	"github.com/shardlight/shardlight/tools/internal/report"
)

// lateness is how long before its batch a generated line's timestamp can lie.
const lateness = 12 * time.Minute

type runOptions struct {
	options
	phases []report.Phase
	settle time.Duration
}

func newRunCommand() *cobra.Command {
	var o runOptions
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Backfill, feed, search, check and report, all in this process",
		Long: "Run backfills an empty cluster, then feeds and searches it, then checks the answers.\n" +
			"If --out holds an earlier run's records, it skips the backfill and continues those logs.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd.Context(), cmd.OutOrStdout()) },
	}
	flags := cmd.Flags()
	o.commonFlags(flags)
	o.backfillFlags(flags)
	o.liveFlags(flags)
	o.searchFlags(flags)
	o.faultFlags(flags)
	phaseFlag(flags, &o.phases)
	flags.BoolVar(&o.live.Feed, "feed", true, "send live logs during the searches")
	flags.DurationVar(&o.settle, "settle", 2*time.Second, "the pause after the backfill")
	return cmd
}

func (o *runOptions) run(ctx context.Context, out io.Writer) error {
	store, err := o.connect(ctx)
	if err != nil {
		return err
	}
	defer store.Close()
	if o.out == "" {
		o.out, err = os.MkdirTemp("", "shardlight-load-")
		if err != nil {
			return err
		}
	}
	ledgers, err := o.history(ctx, store, out)
	if err != nil {
		return err
	}
	logs := o.plan.Logs
	fmt.Fprintf(out, "seed %d, %.0f lines a second, %v of history; records in %s\n", logs.Seed, logs.Rate, o.plan.History+o.skip, o.out)

	o.plan.Start = time.Now().Add(1200 * time.Millisecond).Truncate(time.Second)
	record, err := o.live.Run(ctx, store, o.livePlan())
	if err := errors.Join(err, o.save("run", record), ctx.Err()); err != nil {
		return err
	}
	answers := record.Answers()
	tallies, lines, err := oracle.Pass{}.Run(ctx, append(ledgers, record.Ledgers...), answers)
	if err != nil {
		return err
	}
	result := report.New(record, o.phases)
	result.Judge(answers, tallies, lines)
	result.Print(out)
	return errors.Join(result.Save(o.out), result.Err())
}

// history returns the ledgers of what the cluster holds, and sets the plan to follow on.
func (o *runOptions) history(ctx context.Context, store drive.Store, out io.Writer) ([]oracle.Ledger, error) {
	earlier, err := drive.ReadRecords(o.out)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if ledgers := earlier.Ledgers; len(ledgers) > 0 {
		first, end := ledgers[0].FirstSlot, ledgers[0].EndSlot
		for _, l := range ledgers {
			if l.Logs.HostName != gen.CanaryHost {
				first, end = min(first, l.FirstSlot), max(end, l.EndSlot)
			}
		}
		o.plan.Logs = ledgers[0].Logs
		o.plan.Epoch, o.plan.History = time.Unix(end, 0), time.Duration(end-first)*time.Second
		return ledgers, nil
	}

	o.plan.Logs.Seed = cmp.Or(o.plan.Logs.Seed, rand.Uint64N(1e9))
	o.plan.Epoch = time.Now().Truncate(time.Second)
	if err := o.requireEmpty(ctx, store); err != nil {
		return nil, err
	}
	record, err := o.runBackfill(ctx, store, out)
	if err != nil {
		return nil, err
	}
	time.Sleep(o.settle)
	return record.Ledgers, o.save("backfill", record)
}

// requireEmpty refuses lines that the oracle would know nothing of.
func (o *runOptions) requireEmpty(ctx context.Context, store drive.Store) error {
	reach := max(o.live.Searches.Window, o.plan.History) + o.plan.Logs.Shape.Spread() + lateness
	a := store.Ask(ctx, oracle.Question{
		Count: true, Timeout: 10 * time.Second,
		From: o.plan.Epoch.Add(-reach).UnixNano(), To: o.plan.Epoch.Add(o.plan.Duration).UnixNano(),
	}, 0)
	switch {
	case a.Status != oracle.Complete:
		return fmt.Errorf("the cluster is not ready: a count was %s: %s", a.Status, a.Detail)
	case a.Lines > 0:
		return fmt.Errorf("the cluster already has %d lines in the range to be searched: use an empty cluster, or the --out of the run that sent them", a.Lines)
	}
	return nil
}
