package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

func init() { commands = append(commands, newPatternsCommand) }

// patternsTimeout is longer than a search's, since a shard may have to read every message.
const patternsTimeout = 10 * time.Second

func newPatternsCommand() *cobra.Command {
	var (
		shared  askFlags
		request client.PatternsRequest
		queries bool
	)
	cmd := &cobra.Command{
		Use:   "patterns QUERY",
		Short: "List the kinds of line that match a query, and which are new",
		Long:  "Count the lines that match a query by the pattern of their messages, exactly. <_> is a part that varies.\n" + queryHelp,
		Example: `  shardlight patterns level:error
  shardlight patterns --from 10m --compare 1h --step 1m service:payments`,
		RunE: shared.run(func(ctx context.Context, a *asker) error {
			if request.Limit < 1 || request.Limit > api.MaxPatterns {
				return fmt.Errorf("--limit must be from 1 to %d", api.MaxPatterns)
			}
			request.Query, request.Timeout = a.query, cmp.Or(request.Timeout, patternsTimeout)
			return a.patterns(ctx, request, queries)
		}),
	}
	shared.register(cmd)
	registerRange(cmd, &request.From, &request.To)
	flags := cmd.Flags()
	durationVar(flags, &request.Compare, "compare", "also count the range this much earlier, and put the new and the surging first")
	durationVar(flags, &request.Step, "step", "show each pattern's trend, in intervals of this length")
	flags.IntVar(&request.Limit, "limit", api.MaxPatterns, "list at most `N`")
	flags.BoolVar(&queries, "queries", false, "print the query for each pattern's lines in place of the pattern")
	durationVar(flags, &request.Timeout, "timeout", "the deadline (default 10s)")
	flags.BoolVar(&request.Trace, "trace", false, "show what the answer waited for, and add each shard's attempts to the json summary")
	return cmd
}

func (a *asker) patterns(ctx context.Context, request client.PatternsRequest, queries bool) error {
	patterns, err := a.client.Patterns(ctx, request)
	if err != nil {
		return err
	}
	if patterns.Summary.Status == api.Busy {
		err = a.printer.Value(api.Trailer{Summary: &patterns.Summary})
	} else {
		err = a.printer.Patterns(patterns, request.Compare > 0, queries)
	}
	if err != nil {
		return err
	}
	err = a.concludeWith(&patterns.Summary, int64(len(patterns.Patterns)), "pattern")
	if patterns.Truncated {
		a.notices.Warn("there are more patterns, which have %d of the %d lines; a narrower query lists them", patterns.Unlisted, patterns.Total)
	}
	return err
}
