package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/query"
)

const (
	// maxContextMatches bounds -C, for which each match is a request to every shard.
	maxContextMatches = 200
	// contextRequests is how many of those are in flight.
	contextRequests = 4
)

type contextFlags struct {
	lines int
	same  []string
}

func (f *contextFlags) register(cmd *cobra.Command) {
	cmd.Flags().IntVarP(&f.lines, "context", "C", 0, "also print `N` lines before and after each match")
	cmd.Flags().StringSliceVar(&f.same, "same", []string{"host"}, "with -C, keep to lines that share these `FIELDS` with the match ('' for any line)")
}

// scope returns the query for the lines that count as a match's neighbours.
func (f *contextFlags) scope(match *api.Line) string {
	var filters []string
	for _, name := range f.same {
		if value, ok := match.Fields[name]; ok {
			filters = append(filters, query.Quote(name)+":="+query.Quote(value))
		}
	}
	return strings.Join(filters, " ")
}

// searchWithContext prints each match among its neighbours, as grep -C does.
func (a *asker) searchWithContext(ctx context.Context, request client.SearchRequest, around contextFlags) error {
	if request.Order == "desc" {
		return errors.New("-C prints lines oldest first, so it cannot take --order desc")
	}
	if request.Newest == 0 && request.Oldest == 0 || request.Oldest > maxContextMatches {
		request.Oldest = maxContextMatches + 1
	}
	request.Newest = min(request.Newest, maxContextMatches+1)
	matches, summary, err := a.client.SearchAll(ctx, request)
	if err != nil {
		return err
	}
	if len(matches) > maxContextMatches {
		return fmt.Errorf("-C takes at most %d matches: narrow the search, or add --newest 20", maxContextMatches)
	}

	neighbours := make([][]api.Line, len(matches))
	verdicts := make([]*api.Summary, len(matches))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(contextRequests)
	for i, match := range matches {
		group.Go(func() error {
			stream, err := a.client.Context(groupCtx, client.ContextRequest{
				ID: match.ID, Time: match.Time, Before: around.lines, After: around.lines,
				Query: around.scope(&match), Timeout: request.Timeout,
			})
			if err != nil {
				return err
			}
			neighbours[i], verdicts[i], err = stream.All()
			if err == nil && verdicts[i].Status == api.Busy {
				return client.ErrBusy
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, verdict := range verdicts {
		addMissing(summary, verdict.Missing)
	}
	summary.Lines, err = a.printBlocks(joinBlocks(matches, neighbours, around), matches)
	if err != nil {
		return err
	}
	if err := a.printer.Value(api.Trailer{Summary: summary}); err != nil {
		return err
	}
	return a.conclude(summary, summary.Lines)
}

// joinBlocks makes one block of the neighbourhoods that overlap in one scope.
func joinBlocks(matches []api.Line, neighbours [][]api.Line, around contextFlags) [][]api.Line {
	var blocks [][]api.Line
	latest := map[string]int{} // by scope, an index of blocks
	for i, match := range matches {
		lines := union(neighbours[i], []api.Line{match}) // a partial context may lack its match
		scope := around.scope(&match)
		if b, ok := latest[scope]; ok && compareLines(lines[0], blocks[b][len(blocks[b])-1]) <= 0 {
			blocks[b] = union(blocks[b], lines)
		} else {
			latest[scope], blocks = len(blocks), append(blocks, lines)
		}
	}
	return blocks
}

func compareLines(a, b api.Line) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID)) }

func union(a, b []api.Line) []api.Line {
	lines := append(a, b...)
	slices.SortFunc(lines, compareLines)
	return slices.CompactFunc(lines, func(a, b api.Line) bool { return a.ID == b.ID })
}

func (a *asker) printBlocks(blocks [][]api.Line, matches []api.Line) (printed int64, err error) {
	for i, block := range blocks {
		if i > 0 {
			if err := a.printer.Break(); err != nil {
				return 0, err
			}
		}
		for _, line := range block {
			raw, err := json.Marshal(line)
			if err != nil {
				return 0, err
			}
			_, isMatch := slices.BinarySearchFunc(matches, line, compareLines)
			if err := a.printer.ContextLine(raw, isMatch); err != nil {
				return 0, err
			}
			printed++
		}
	}
	return printed, nil
}

// addMissing makes summary cover another request, which missed some shards.
func addMissing(summary *api.Summary, missing []api.Missing) {
	for _, m := range missing {
		if i := slices.Index(summary.Answered, m.Shard); i >= 0 {
			summary.Status = api.Partial
			summary.Answered = slices.Delete(summary.Answered, i, i+1)
			summary.Missing = append(summary.Missing, m)
		}
	}
}
