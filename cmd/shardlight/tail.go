package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/display/term"
	"github.com/shardlight/shardlight/internal/read/explore"
)

func init() { commands = append(commands, newTailCommand) }

func newTailCommand() *cobra.Command {
	var (
		shared  askFlags
		backlog client.SearchRequest
		timeout time.Duration
	)
	cmd := &cobra.Command{
		Use:   "tail QUERY",
		Short: "Print matching lines as they arrive",
		Long: "Print matching lines as they arrive, whatever their timestamps, until interrupted.\n" +
			"It outlasts failures, never repeats a line, and warns of any that it skips.\n" + queryHelp,
		Example: "  shardlight tail --newest 20 level:error service:payments",
		RunE: shared.run(func(ctx context.Context, a *asker) error {
			if timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, timeout)
				defer cancel()
			}
			backlog.Query = a.query
			return (&follower{asker: a, backlog: backlog}).follow(ctx)
		}),
	}
	shared.register(cmd)
	shared.registerFields(cmd)
	cmd.Flags().IntVarP(&backlog.Newest, "newest", "n", 0, "first print the newest `N` lines up to now, and any already stored that are dated ahead")
	cmd.Flags().StringVar(&backlog.From, "from", "", "with --newest, look back to this `TIME` (default 30m)")
	durationVar(cmd.Flags(), &timeout, "timeout", "stop after this long")
	return cmd
}

// tailSilence is longer than a working gateway goes between checkpoints.
const tailSilence = 2 * time.Second

// lineName tells lines apart. An ID does so only within one cluster.
type lineName struct{ cluster, id string }

// follower prints one tail.
type follower struct {
	*asker
	backlog client.SearchRequest

	begun       bool
	heard       time.Time         // when the tail last had to wait for a round, and so had read all that was sent
	printed     time.Time         // when it finished printing the last round
	printing    time.Duration     // how long that took
	behind      bool              // the gateway had more lines waiting
	shown       map[lineName]bool // the backlog, which the tail may bring again
	missing     []api.Missing
	interrupted bool
	skipped     bool
}

func (f *follower) follow(ctx context.Context) error {
	asked := time.Now()
	err := f.client.Tail(ctx, client.TailRequest{Query: f.query}, func(round client.Round) error {
		came := time.Now()
		if came.Sub(f.printed) >= f.printing/4 {
			f.heard = came
		}
		defer func() { f.printed, f.printing, f.behind = time.Now(), time.Since(came), round.Behind }()
		if !f.begun {
			f.begun = true
			// After the tail has begun, so that no line falls between the two.
			if err := f.printBacklog(ctx); err != nil {
				return err
			}
			if f.backlog.Newest == 0 { // or else the backlog's summary had them
				f.notices.Hints(f.hints)
			}
			if waited := came.Sub(asked); waited > tailSilence {
				reason := fmt.Sprintf("the tail took %v to begin", waited.Round(time.Second))
				if err := f.announceOwnGap(reason, "what arrived meanwhile"); err != nil {
					return err
				}
			}
			f.notices.Tell("Following new lines. Press Ctrl-C to stop.")
		}
		return f.printRound(round)
	})
	timedOut := errors.Is(ctx.Err(), context.DeadlineExceeded)
	switch {
	case timedOut && !f.begun:
		return errors.New("--timeout ran out before the tail had begun")
	case !f.begun || ctx.Err() == nil || !errors.Is(err, context.Cause(ctx)):
		return errors.Join(err, f.printer.Flush())
	case f.skipped || f.interrupted || len(f.missing) > 0:
		return exitError{code: exitPartial}
	case f.behind || time.Since(f.heard) > tailSilence:
		f.notices.Warn("the tail ended behind, so the latest lines may be missing: the gateway was silent, or lines came faster than they were read")
		return exitError{code: exitPartial}
	}
	return nil
}

// everyShard stands for all of them in a gap.
const everyShard = -1

func (f *follower) announceOwnGap(reason, skipped string) error {
	f.skipped = true
	f.notices.Warn("GAP: %s, and skipped %s, which a search still finds", reason, skipped)
	return f.printer.Value(api.Trailer{Checkpoint: &api.Checkpoint{Gaps: []api.Gap{{Shard: everyShard, Reason: reason}}}})
}

// printBacklog prints the newest lines, or else says that it has not.
func (f *follower) printBacklog(ctx context.Context) error {
	if f.backlog.Newest == 0 {
		return nil
	}
	f.shown = map[lineName]bool{}
	summary, err := f.printStored(ctx, f.backlog)
	if err == nil {
		err = f.conclude(summary, summary.Lines)
	}
	if _, incomplete := errors.AsType[exitError](err); incomplete {
		f.skipped, err = true, nil
	}
	if err == nil && summary.Status != api.Busy {
		err = f.printDatedAhead(ctx, summary.To)
	}
	if err != nil && ctx.Err() != nil {
		f.skipped = true
		f.notices.Warn("the tail was stopped before it had printed the newest lines")
		return nil
	}
	return err
}

// printDatedAhead prints the lines that lie between the backlog and the tail.
func (f *follower) printDatedAhead(ctx context.Context, from time.Time) error {
	summary, err := f.printStored(ctx, client.SearchRequest{
		Query: f.query, From: client.Time(from), To: client.Time(from.Add(explore.BacklogAhead)), Oldest: explore.BacklogAheadLines,
	})
	if ctx.Err() != nil || err == nil && summary.Status == api.Complete && summary.Next == "" {
		return err
	}
	return f.announceOwnGap("the tail did not get all the stored lines that are dated ahead", "the rest")
}

func (f *follower) printStored(ctx context.Context, request client.SearchRequest) (*api.Summary, error) {
	if deadline, ok := ctx.Deadline(); ok { // so that a dead shard leaves time for the others' lines
		request.Timeout = min(max(time.Until(deadline)*9/10, time.Millisecond), defaultReadTimeout)
	}
	stream, err := f.client.Search(ctx, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for stream.Next() {
		line, err := stream.Line()
		if err := errors.Join(err, f.printer.Line(stream.Raw())); err != nil {
			return nil, err
		}
		f.shown[lineName{line.Cluster, line.ID}] = true
	}
	return stream.Summary()
}

func (f *follower) printRound(round client.Round) error {
	if round.Interrupted != nil {
		if !f.interrupted {
			f.notices.Warn("reconnecting, to resume where the tail stopped: %v", round.Interrupted)
		}
		f.interrupted = true
		return nil
	}
	for i, line := range round.Lines {
		if !f.shown[lineName{line.Cluster, line.ID}] {
			if err := f.printer.Line(round.Raw[i]); err != nil {
				return err
			}
		}
	}
	if len(round.Gaps) > 0 {
		if err := f.printer.Value(api.Trailer{Checkpoint: &api.Checkpoint{Gaps: round.Gaps}}); err != nil {
			return err
		}
	}
	if err := f.printer.Flush(); err != nil {
		return err
	}
	f.announce(round.Checkpoint)
	return nil
}

// announce tells of gaps, and of each change in what the tail can see.
func (f *follower) announce(checkpoint api.Checkpoint) {
	if len(checkpoint.Gaps) > 0 {
		f.skipped = true
		gaps := make([]api.Missing, len(checkpoint.Gaps))
		for i, gap := range checkpoint.Gaps {
			gaps[i] = api.Missing{Cluster: gap.Cluster, Shard: gap.Shard, Reason: gap.Reason}
		}
		f.notices.Warn("GAP: the tail skipped lines, which a search still finds:%s", term.DescribeMissing(gaps))
	}
	unchanged := slices.EqualFunc(f.missing, checkpoint.Missing, func(a, b api.Missing) bool { return a.Cluster == b.Cluster && a.Shard == b.Shard })
	switch {
	case unchanged && !f.interrupted:
	case len(checkpoint.Missing) > 0:
		f.notices.Warn("lines are held up for:%s", term.DescribeMissing(checkpoint.Missing))
	default:
		f.notices.Warn("following every shard again")
	}
	f.missing, f.interrupted = checkpoint.Missing, false
}
