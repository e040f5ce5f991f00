package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/display/term"
	"github.com/shardlight/shardlight/internal/model/line"
)

func newDeleteCommand() *cobra.Command {
	var (
		shared     askFlags
		request    api.DeleteRequest
		timeout    time.Duration
		valuesFile string
	)
	cmd := &cobra.Command{
		Use:   "delete QUERY",
		Short: "Delete the lines that match a query, for good",
		Long: "Without --yes, this counts the lines that match, and shows the newest few. With it, no answer and no new backup has\n" +
			"them once the command returns. They leave the disks in the background, and `shardlight status` says when they have.\n" +
			"Without --from, it covers every timestamp. With a range, it says how many matching lines lie outside it.\n" +
			"Lines that arrive later are untouched. A large delete goes in parts, and if it is interrupted, the same command finishes it.\n" +
			"In place of a query, --field and --values-file delete the lines that have any of up to 100,000 values.\n" +
			"The cluster keeps the query, encrypted, so that no backup or returning disk brings back a line that matches.",
		Example: `  shardlight admin delete '"hunter2"'
  shardlight admin delete customer:=4711 --from 2027-01-01 --to 2027-01-06 --yes
  shardlight admin delete --field customer --values-file erase.txt --yes`,
	}
	cmd.RunE = shared.run(func(ctx context.Context, a *asker) (err error) {
		given := cmd.Flags().Changed
		switch {
		case given("field") != given("values-file"), given("field") && (request.Field == "" || valuesFile == ""):
			return errors.New("--field and --values-file go together, and may not be empty")
		case a.query != "" && given("field"):
			return errors.New("give a query, or --field and --values-file, and not both")
		case a.query == "" && !given("field"):
			return errors.New("give a query; a delete has no default one, and * is every line")
		case given("from") && request.From == "", given("to") && request.To == "": // An unset variable must not widen a delete.
			return errors.New("--from and --to may not be empty; leave both out to cover every timestamp")
		case given("to") && !given("from"):
			return errors.New("--to needs --from; leave both out to cover every timestamp")
		}
		request.Query, request.Dataset, request.AllTime = a.query, shared.dataset, !given("from")
		if timeout != 0 {
			request.Timeout = timeout.String()
		}
		if valuesFile != "" {
			request.Values, err = readValues(valuesFile, cmd.InOrStdin())
			if err != nil {
				return err
			}
		}
		reply, err := a.client.Delete(ctx, request, func(deleted, left int64) {
			fmt.Fprintf(cmd.ErrOrStderr(), "Deleted %d lines so far, and about %d are left.\n", deleted, left)
		})
		if err != nil {
			return err
		}
		return a.showDelete(cmd.OutOrStdout(), reply, request)
	})
	shared.registerLocal(cmd)
	registerRange(cmd, &request.From, &request.To)
	flags := cmd.Flags()
	flags.Lookup("from").Usage = "start at this `TIME`, such as 07:40, '2027-01-06 07:40', or 2h before now (default: every timestamp)"
	flags.Lookup("to").Usage = "with --from, stop before this `TIME` (default now)"
	flags.Lookup("output").Usage = "write text, or json (the API's reply)"
	flags.StringVar(&request.Field, "field", "", "with --values-file, the `NAME` of the field that has those values")
	flags.StringVar(&valuesFile, "values-file", "", "delete the lines whose --field is exactly one of the lines of this `FILE`; - is standard input")
	flags.BoolVar(&request.Confirm, "yes", false, "go ahead; without it, only count the lines and show a few")
	flags.BoolVar(&request.ForgetQuery, "forget-query", false, "keep no copy of the query; the delete then misses lines that are only in a backup or on a disk that is away")
	durationVar(flags, &timeout, "timeout", "the deadline for counting the lines, and again for listing them (default 30s)")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if shared.output == term.CSV {
			return errors.New("--output is text or json")
		}
		return nil
	}
	return cmd
}

func readValues(path string, stdin io.Reader) (values []string, err error) {
	const maxBytes = 2 * api.MaxDeleteBytes // UTF-16 takes twice the room.
	data, err := readInput(path, stdin, maxBytes+1)
	switch {
	case err != nil:
		return nil, fmt.Errorf("nothing was deleted: %w", err)
	case len(data) > maxBytes:
		err = fmt.Errorf("it has over %d MiB", maxBytes>>20)
	default:
		values, err = client.ReadValues(data)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was deleted: %s: %w", path, err)
	}
	return values, nil
}

func (a *asker) showDelete(out io.Writer, reply *api.DeleteReply, request api.DeleteRequest) error {
	defer a.notices.Hints(reply.Hints)
	span := "at any time"
	if request.From != "" {
		defer a.notices.CheckClock(a.clock, reply.From, reply.To)
		span = fmt.Sprintf("from %s to %s", reply.From.In(a.printer.Zone).Format(time.RFC3339), reply.To.In(a.printer.Zone).Format(time.RFC3339))
	}
	if a.printer.Format == term.JSON {
		return errors.Join(a.printer.Value(reply), a.printer.Flush())
	}
	if err := a.showDeleted(out, reply, span, request.ForgetQuery); err != nil || reply.Outside == nil {
		return err
	}
	outside := fmt.Sprintf("%d matching lines lie outside that range, and stay. To cover every timestamp, leave out --from and --to.", *reply.Outside)
	switch *reply.Outside {
	case 0:
		outside = "0 matching lines lie outside that range."
	case 1:
		outside = strings.Replace(outside, "lines lie outside that range, and stay", "line lies outside that range, and stays", 1)
	}
	_, err := fmt.Fprintln(out, outside)
	return err
}

// showDeleted says what became of the lines in a span of time.
func (a *asker) showDeleted(out io.Writer, reply *api.DeleteReply, span string, forgetsQuery bool) error {
	lines, match := fmt.Sprintf("%d lines", reply.Lines), "match"
	if reply.Lines == 1 {
		lines, match = "1 line", "matches"
	}
	if len(reply.Datasets) > 0 && !slices.Equal(reply.Datasets, []string{line.DefaultDataset}) {
		span += ", in " + term.Safe(strings.Join(reply.Datasets, ", "))
	}
	switch {
	case reply.Lines == 0 && reply.Deleted:
		_, err := fmt.Fprintf(out, "0 lines match, %s. The delete is recorded.\n", span)
		return err
	case reply.Lines == 0 && forgetsQuery:
		_, err := fmt.Fprintf(out, "0 lines match, %s. Nothing was deleted. Only a delete that keeps its query can keep such lines from coming back from a backup.\n", span)
		return err
	case reply.Lines == 0:
		_, err := fmt.Fprintf(out, "0 lines match, %s. Nothing was deleted. To keep such lines from coming back from a backup, add --yes.\n", span)
		return err
	case reply.Deleted:
		_, err := fmt.Fprintf(out, "Deleted %s, %s. `shardlight status` says when no disk has them any more.\n", lines, span)
		return err
	}
	fmt.Fprintf(out, "%s %s, %s. The newest:\n", lines, match, span)
	for _, sample := range reply.Sample {
		if err := a.printer.Line(sample); err != nil {
			return err
		}
	}
	if err := a.printer.Flush(); err != nil {
		return err
	}
	next := "Nothing was deleted. To delete them for good, add --yes."
	if reply.Obstacle != "" {
		next = "Nothing was deleted, and " + term.Safe(reply.Obstacle) + "."
	}
	_, err := fmt.Fprintln(out, next)
	return err
}
