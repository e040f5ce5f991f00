package main

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

const (
	// So many matches' neighbours are asked for at once. While a shard is
	// missing, each request spends its time waiting for it, so there can be more.
	contextRequests, waitingContextRequests = 4, 32
	// minContextTimeout is the least time that a request is worth making with.
	minContextTimeout = 10 * time.Millisecond
)

// asStored returns the matches without what the query's stages did to them, since it is by
// their stored fields that they have neighbours. It takes up to half of the time that is left.
func (a *asker) asStored(ctx context.Context, matches []api.Line, deadline time.Time, summary *api.Summary) ([]api.Line, error) {
	if !a.hasStages {
		return matches, nil
	}
	if !deadline.IsZero() {
		deadline = deadline.Add(-time.Until(deadline) / 2)
	}
	found, err := a.fetchNeighbours(ctx, matches, contextFlags{}, deadline, summary)
	stored := slices.Clone(matches)
	for i, lines := range found {
		if len(lines) > 0 {
			stored[i] = lines[0]
		}
	}
	return stored, err
}

// fetchNeighbours gets the lines around each match by the deadline, and makes summary cover that.
// With a zero deadline it goes on while all shards answer, and for defaultReadTimeout after one has not.
func (a *asker) fetchNeighbours(ctx context.Context, matches []api.Line, around contextFlags, deadline time.Time, summary *api.Summary) ([][]api.Line, error) {
	return askInRounds(matches, deadline, summary, func(some []api.Line, timeout time.Duration) ([][]api.Line, []*api.Summary, error) {
		return a.askContexts(ctx, some, around, timeout)
	})
}

// askRound gets the lines around some matches, all at once, and a verdict for each.
type askRound func(matches []api.Line, timeout time.Duration) ([][]api.Line, []*api.Summary, error)

// askInRounds shares out the matches and the time for fetchNeighbours.
func askInRounds(matches []api.Line, deadline time.Time, summary *api.Summary, ask askRound) ([][]api.Line, error) {
	var neighbours [][]api.Line
	for len(neighbours) < len(matches) {
		left := matches[len(neighbours):]
		waiting := slices.ContainsFunc(summary.Missing, func(m api.Missing) bool { return !m.Doubt })
		if waiting && deadline.IsZero() {
			deadline = time.Now().Add(defaultReadTimeout)
		}
		atOnce, timeout := contextRequests, defaultReadTimeout
		if !deadline.IsZero() {
			timeout = time.Until(deadline)
		}
		if waiting {
			atOnce = waitingContextRequests
			timeout /= time.Duration((len(left) + atOnce - 1) / atOnce)
		}
		if timeout < minContextTimeout {
			addMissing(summary, unanswered(summary, "--timeout ran out before the lines around every match were fetched"))
			return append(neighbours, make([][]api.Line, len(left))...), nil
		}
		lines, verdicts, err := ask(left[:min(atOnce, len(left))], timeout)
		if err != nil {
			return nil, err
		}
		for _, verdict := range verdicts {
			if verdict.Status == api.Busy && !waiting {
				return nil, client.ErrBusy
			}
			addMissing(summary, verdict)
		}
		neighbours = append(neighbours, lines...)
	}
	return neighbours, nil
}

// askContexts makes a request for each match, all at once.
func (a *asker) askContexts(ctx context.Context, matches []api.Line, around contextFlags, timeout time.Duration) ([][]api.Line, []*api.Summary, error) {
	lines, verdicts := make([][]api.Line, len(matches)), make([]*api.Summary, len(matches))
	group, ctx := errgroup.WithContext(ctx)
	for i, match := range matches {
		group.Go(func() error {
			stream, err := a.client.Context(ctx, client.ContextRequest{
				ID: match.ID, Time: match.Time, Before: around.lines, After: around.lines, Query: around.scope(&match), Window: around.window, Timeout: timeout,
			})
			if err != nil {
				return err
			}
			lines[i], verdicts[i], err = stream.All()
			return err
		})
	}
	return lines, verdicts, group.Wait()
}
