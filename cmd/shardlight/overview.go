package main

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/display/term"
)

func init() { commands = append(commands, newOverviewCommand) }

func newOverviewCommand() *cobra.Command {
	var (
		shared  askFlags
		request = client.OverviewRequest{Step: time.Minute}
	)
	cmd := &cobra.Command{
		Use:   "overview QUERY",
		Short: "Print the newest matches, their histogram, and some fields' commonest values",
		Long:  "Print the newest matches, their histogram, and some fields' commonest values, all from one request.\n" + queryHelp,
		Example: `  shardlight overview level:error
  shardlight overview --from 24h --step 1h --field service,region timeout`,
		RunE: shared.run(func(ctx context.Context, a *asker) error {
			if shared.output == term.CSV {
				return errors.New("an overview is several tables, so it has no csv: use search and count")
			}
			if request.Newest < 1 || request.Values < 1 {
				return errors.New("--newest and --values must be at least 1")
			}
			request.Query = a.query
			return a.overview(ctx, request)
		}),
	}
	shared.register(cmd)
	shared.registerFields(cmd)
	registerRange(cmd, &request.From, &request.To)
	flags := cmd.Flags()
	flags.IntVarP(&request.Newest, "newest", "n", 20, "print the newest `N` matches")
	durationVar(flags, &request.Step, "step", "the length of each bar of the histogram")
	flags.StringSliceVar(&request.Fields, "field", []string{"level", "service", "host"}, "list the commonest values of these `NAMES`")
	flags.IntVar(&request.Values, "values", 5, "list `N` values of each field")
	durationVar(flags, &request.Timeout, "timeout", "the deadline (default 2s)")
	return cmd
}

func (a *asker) overview(ctx context.Context, request client.OverviewRequest) error {
	o, err := a.client.Overview(ctx, request)
	if err != nil {
		return err
	}
	for _, l := range slices.Backward(o.Lines) {
		raw, err := json.Marshal(l)
		if err == nil {
			err = a.printer.Line(raw)
		}
		if err != nil {
			return err
		}
	}
	if err := a.printer.Value(api.Trailer{Summary: o.Summary}); err != nil {
		return err
	}
	// The verdict is that of the part which lacks the most shards.
	verdict := *o.Summary
	judge := func(part *api.Summary) {
		if len(part.Missing) > len(verdict.Missing) {
			verdict.Status, verdict.Answered, verdict.Missing, verdict.Clusters = part.Status, part.Answered, part.Missing, part.Clusters
		}
	}
	if o.Histogram != nil {
		judge(&o.Histogram.Summary)
		if err := a.printPart(api.Trailer{Histogram: o.Histogram}, o.Histogram, request.Step, ""); err != nil {
			return err
		}
	}
	leftOut := false
	for _, fields := range o.Values {
		if fields.Summary.Status == api.Busy {
			leftOut = true
		} else {
			judge(&fields.Summary)
		}
		if err := a.printPart(api.Trailer{Fields: fields}, valueCount(fields, fields.Field+"="), 0, fields.Field); err != nil {
			return err
		}
	}
	err = a.conclude(&verdict, int64(len(o.Lines)))
	if _, partial := errors.AsType[exitError](err); leftOut && (err == nil || partial) {
		return exitError{code: exitPartial, err: errors.New("the fields' values were left out, since the cluster is busy")}
	}
	return err
}

// printPart writes a record as it is in JSON, and otherwise as its count, unless that is empty.
func (a *asker) printPart(record api.Trailer, count *api.Count, step time.Duration, by string) error {
	if a.printer.Format == term.JSON || len(count.Buckets) == 0 {
		return a.printer.Value(record)
	}
	if err := a.printer.Break(); err != nil {
		return err
	}
	return a.printer.Count(count, step, by)
}
