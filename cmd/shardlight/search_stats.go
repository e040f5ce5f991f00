package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/display/term"
)

// stats prints the table of a search whose query has a stats stage.
func (a *asker) stats(ctx context.Context, cmd *cobra.Command, search client.SearchRequest, table client.StatsRequest) error {
	for _, name := range []string{"newest", "oldest", "order", "cursor", "context", "fields"} {
		if cmd.Flags().Changed(name) {
			return fmt.Errorf("--%s is for lines, and a query with stats gives a table; for fewer rows, end it with | top 10", name)
		}
	}
	table.Query, table.From, table.To, table.Timeout, table.Trace = search.Query, search.From, search.To, search.Timeout, search.Trace
	if zone, err := time.LoadLocation(table.Zone); err == nil && table.Zone != "" && !cmd.Flags().Changed("utc") {
		a.printer.Zone = zone // The gateway judges the name.
	}
	stats, err := a.client.Stats(ctx, table)
	if err != nil {
		return err
	}
	if stats.Summary.Status == api.Busy {
		err = a.printer.Value(api.Trailer{Summary: &stats.Summary})
	} else {
		err = a.printer.Statistics(stats, table.Step)
	}
	if err != nil {
		return err
	}
	err = a.concludeWith(&stats.Summary, int64(len(stats.Rows)), "row")
	for _, function := range stats.Functions {
		if share, ok := stats.Error[function]; ok {
			a.notices.Tell("%s is right to within %g%%.", term.Safe(function), 100*share)
		}
	}
	if stats.Truncated {
		a.notices.Warn("there are too many groups, so some rows are left out")
		return cmp.Or[error](err, exitError{code: exitPartial})
	}
	return err
}
