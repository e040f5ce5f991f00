package main

import (
	"cmp"
	"context"
	"errors"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/query"
)

func init() { commands = append(commands, newSearchCommand) }

const (
	// defaultReadTimeout is the gateways' own default.
	defaultReadTimeout = 2 * time.Second
	// exportTimeout is the deadline of a search for every match: the longest there is.
	exportTimeout = time.Hour
)

func newSearchCommand() *cobra.Command { return searchCommandWith(new(askFlags)) }

func searchCommandWith(shared *askFlags) *cobra.Command {
	var (
		request client.SearchRequest
		around  contextFlags
		table   client.StatsRequest
	)
	cmd := &cobra.Command{
		Use:   "search QUERY",
		Short: "Print the lines that match a query",
		Long:  "Print the lines that match a query, oldest first, and say whether the answer is whole.\nA query with stats prints a table.\n" + queryHelp,
		Example: `  shardlight search --newest 500 level:error 88-4123
  shardlight search --newest 5 -C 10 '"connection reset"'
  shardlight search 'level:error | stats count(), p99(took_ms) by service | top 10'
  shardlight search 'service:api | sort by took desc | limit 5'
  shardlight search --compare 1d 'level:error | stats count() by service'
  shardlight search --from 24h -o csv --fields time,host,message status:500 > day.csv`,
	}
	cmd.RunE = shared.run(func(ctx context.Context, a *asker) error {
		request.Query = a.query
		for name, n := range map[string]int{"newest": request.Newest, "oldest": request.Oldest} {
			if n < 1 && cmd.Flags().Changed(name) {
				return errors.New("--" + name + " must be at least 1")
			}
		}
		if a.hasStats {
			return a.stats(ctx, cmd, request, table)
		}
		for _, name := range []string{"step", "compare", "zone"} {
			if cmd.Flags().Changed(name) {
				return cmp.Or(a.mistake, errors.New("--"+name+" needs a query with stats, as in: level:error | stats count()"))
			}
		}
		if around.lines != 0 && a.limited {
			return errors.New("--context needs lines in order of time: in place of sort and limit, give --newest or --oldest")
		}
		if around.lines != 0 {
			return a.searchWithContext(ctx, request, around)
		}
		return a.search(ctx, request)
	})
	shared.register(cmd)
	shared.registerFields(cmd)
	registerRange(cmd, &request.From, &request.To)
	around.register(cmd)
	flags := cmd.Flags()
	flags.IntVarP(&request.Newest, "newest", "n", 0, "keep only the newest `N` matches")
	flags.IntVar(&request.Oldest, "oldest", 0, "keep only the oldest `N` matches")
	flags.StringVar(&request.Order, "order", "", "`ORDER` of the output: asc (the default) or desc")
	durationVar(flags, &request.Timeout, "timeout", "the deadline (default 2s, or 1h for every match of a healthy cluster)")
	durationVar(flags, &table.Step, "step", "with stats, give rows for each interval of this length, as in 1m")
	durationVar(flags, &table.Compare, "compare", "with stats, also give the values of the range this much earlier, as in 1d")
	flags.StringVar(&table.Zone, "zone", "", "with stats, align steps to the days of a `PLACE`, such as America/New_York")
	flags.StringVar(&request.Cursor, "cursor", "", "continue from the `NEXT` of an earlier summary")
	flags.BoolVar(&request.Trace, "trace", false, "show what the answer waited for, and add each shard's attempts to the json summary")
	return cmd
}

func (a *asker) search(ctx context.Context, request client.SearchRequest) error {
	limited := request.Newest > 0 || request.Oldest > 0 || a.limited
	if !limited && request.Timeout == 0 && a.allShardsAnswer(ctx) {
		request.Timeout = exportTimeout
	}
	// Next to nothing stays in memory, so at its default pace the collector
	// would run every few thousand lines and take a third of the time.
	debug.SetGCPercent(1000)
	var lines, bytes atomic.Int64
	stopProgress := a.showProgress(&lines, &bytes)
	defer stopProgress()

	stream, err := a.client.Search(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	out := a.printer.Parallel()
	for stream.Next() && out.Line(stream.Raw(), !stream.Waiting()) == nil {
		lines.Add(1)
		bytes.Add(int64(len(stream.Raw())))
	}
	if err := out.Close(); err != nil {
		return err
	}
	stopProgress()
	summary, err := stream.Summary()
	if err != nil {
		return errors.Join(err, a.printer.Flush())
	}
	if err := a.printer.Record(stream.Raw()); err != nil {
		return err
	}
	err = a.conclude(summary, lines.Load())
	switch {
	case lines.Load() == 0 && request.From == "" && request.Cursor == "" && err == nil:
		a.notices.Tell("That was the last 30 minutes. For older lines add --from, as in --from 7d.")
	case summary.More && !a.hasLimit:
		a.notices.Warn("a sorted search stops at %d lines, and more match. End the query with a limit, up to: | limit %d", lines.Load(), query.MaxLimit)
		return exitError{code: exitPartial}
	case summary.More:
		a.notices.Tell("More lines match. To see more, end the query with a larger limit, up to: | limit %d", query.MaxLimit)
	case summary.Next == "":
	case limited:
		a.notices.Tell("More lines may match. For the next page add: --cursor %s", summary.Next)
	default:
		a.notices.Warn("the answer was cut short. Allow longer with --timeout 1h, or for the rest add: --cursor %s", summary.Next)
	}
	return err
}

// allShardsAnswer makes the cheapest search there is, with the default deadline.
// An export needs a long one, but should not spend it waiting for a dead shard.
// A failure says nothing of the shards, and the gateway may only have paused, so it is asked once more.
func (a *asker) allShardsAnswer(ctx context.Context) bool {
	cheapest := client.SearchRequest{From: "1ms", Newest: 1}
	_, summary, err := a.client.SearchAll(ctx, cheapest)
	if err != nil {
		_, summary, err = a.client.SearchAll(ctx, cheapest)
	}
	return err == nil && summary.Status != api.Partial
}

// showProgress reports on an export until stop is called. Lines that go to the
// terminal are their own progress.
func (a *asker) showProgress(lines, bytes *atomic.Int64) (stop func()) {
	if a.screen.Terminal {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		start := time.Now()
		for wait := time.Second; ; wait = 250 * time.Millisecond {
			select {
			case <-ctx.Done():
				return
			case <-time.After(wait):
				a.notices.Progress(lines.Load(), bytes.Load(), time.Since(start))
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
