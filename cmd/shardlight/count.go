package main

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

func init() { commands = append(commands, newCountCommand) }

func newCountCommand() *cobra.Command {
	var (
		shared  askFlags
		request client.CountRequest
	)
	cmd := &cobra.Command{
		Use:   "count QUERY",
		Short: "Count the lines that match a query, in all or by time and field",
		Long:  "Count the lines that match a query, exactly. On a terminal, --step and --by draw a histogram.\n" + queryHelp,
		Example: `  shardlight count level:error --step 1m
  shardlight count level:error --by service`,
		RunE: shared.run(func(ctx context.Context, a *asker) error {
			request.Query = a.query
			return a.count(ctx, request)
		}),
	}
	shared.register(cmd)
	registerRange(cmd, &request.From, &request.To)
	flags := cmd.Flags()
	durationVar(flags, &request.Step, "step", "count each interval of this length apart, as in 1m or 1d")
	flags.Var(oneField{&request.By}, "by", "count each value of this `FIELD` apart")
	durationVar(flags, &request.Timeout, "timeout", "the deadline (default 2s)")
	flags.BoolVar(&request.Trace, "trace", false, "show what the answer waited for, and add each shard's attempts to the json summary")
	return cmd
}

func (a *asker) count(ctx context.Context, request client.CountRequest) error {
	count, err := a.client.Count(ctx, request)
	if err != nil {
		return err
	}
	if count.Summary.Status == api.Busy {
		err = a.printer.Value(api.Trailer{Summary: &count.Summary}) // no number, which would read as zero
	} else {
		err = a.printer.Count(count, request.Step, request.By)
	}
	if err != nil {
		return err
	}
	err = a.conclude(&count.Summary, count.Total)
	if count.Truncated {
		a.notices.Warn("%s has too many values to list, so only the largest are shown", request.By)
		return cmp.Or[error](err, exitError{code: exitPartial})
	}
	return err
}

// oneField is a flag that names a field. It refuses a list, and being given twice.
type oneField struct{ name *string }

func (f oneField) Set(name string) error {
	if *f.name != "" || strings.Contains(name, ",") {
		return errors.New("give one field; for several, use stats: shardlight search 'QUERY | stats count() by a, b'")
	}
	*f.name = name
	return nil
}

func (f oneField) String() string { return *f.name }

func (oneField) Type() string { return "field" }
