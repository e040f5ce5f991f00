package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/display/term"
)

func init() { commands = append(commands, newFieldsCommand) }

func newFieldsCommand() *cobra.Command {
	var (
		shared  askFlags
		request client.FieldsRequest
	)
	cmd := &cobra.Command{
		Use:   "fields QUERY",
		Short: "List the names of fields, or one field's commonest values",
		Long:  "List the names of the fields in a range. With --field, list its commonest values among the lines that match.\n" + queryHelp,
		Example: `  shardlight fields --from 24h
  shardlight fields --field service level:error`,
		RunE: shared.run(func(ctx context.Context, a *asker) error {
			if request.Field == "" && a.query != "" {
				return errors.New("names are listed for a whole range, with no query; to list a field's values, give --field NAME")
			}
			if request.Limit < 1 {
				return errors.New("--limit must be at least 1")
			}
			request.Query = a.query
			return a.fields(ctx, request)
		}),
	}
	shared.register(cmd)
	registerRange(cmd, &request.From, &request.To)
	flags := cmd.Flags()
	flags.Var(oneField{&request.Field}, "field", "list the values of this `FIELD`")
	flags.StringVar(&request.Prefix, "prefix", "", "keep the names or values that start with this `TEXT`, in any case")
	flags.IntVar(&request.Limit, "limit", api.DefaultFieldsLimit, "list at most `N`")
	durationVar(flags, &request.Timeout, "timeout", "the deadline (default 2s)")
	return cmd
}

func (a *asker) fields(ctx context.Context, request client.FieldsRequest) error {
	fields, err := a.client.Fields(ctx, request)
	if err != nil {
		return err
	}
	switch {
	case request.Field == term.DatasetColumn && len(fields.Values) == 0 && fields.Summary.Status == api.Complete:
		return errors.New("no line has such a stored field: to list the lines' datasets, use count --by dataset")
	case a.printer.Format == term.JSON || fields.Summary.Status == api.Busy:
		err = a.printer.Value(fields)
	case request.Field == "":
		err = a.printer.Names(fields.Names)
	default:
		err = a.printer.Count(valueCount(fields, ""), 0, request.Field)
	}
	if err != nil {
		return err
	}
	err = a.conclude(&fields.Summary, fields.Total)
	if fields.Truncated {
		a.notices.Warn("there are more than these; --prefix narrows the list")
	}
	return err
}

// valueCount returns a field's values as buckets, each with a label before it.
func valueCount(fields *api.Fields, label string) *api.Count {
	count := &api.Count{Total: fields.Total}
	for _, v := range fields.Values {
		count.Buckets = append(count.Buckets, api.Bucket{Value: new(label + v.Value), Count: v.Count})
	}
	return count
}
