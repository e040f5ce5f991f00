package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/display/term"
	"github.com/shardlight/shardlight/internal/model/query"
)

const (
	// maxContextMatches bounds -C, for which each match is a request to every shard.
	maxContextMatches = 200
	// A query has room for maxScopeBytes of values. Of one that does not fit, it gets scopeStartBytes.
	maxScopeBytes, scopeStartBytes = 30_000, 200
)

type contextFlags struct {
	lines int
	same  []string
	// window is how far to look on each side of a match.
	window time.Duration
}

func (f *contextFlags) register(cmd *cobra.Command) {
	cmd.Flags().IntVarP(&f.lines, "context", "C", 0, "also print `N` lines before and after each match, within an hour of it or the range's length")
	cmd.Flags().StringSliceVar(&f.same, "same", []string{"host"}, "with -C, keep to lines that share these `FIELDS` with the match ('' for any line)")
}

// scope returns a query for the lines that count as a match's neighbours. If a value is too long for that, it also finds others.
func (f *contextFlags) scope(match *api.Line) string {
	var filters []string
	if match.Cluster != "" { // Two clusters may each have a host of one name.
		filters = append(filters, query.ClusterField+":="+query.Quote(match.Cluster))
	}
	for _, name := range f.same {
		value, ok := match.Fields[name]
		if !ok {
			continue
		}
		spelled, isQuoted := match.Quoted[name]
		if !isQuoted {
			spelled = query.Quote(value)
		}
		start, _, _ := strings.Cut(strings.ToValidUTF8(value[:min(len(value), scopeStartBytes)], ""), string(utf8.RuneError))
		switch {
		case len(spelled) <= maxScopeBytes/len(f.same):
			filters = append(filters, query.Quote(name)+":="+spelled)
		case start != "":
			filters = append(filters, query.Quote(name)+":"+query.Quote(start)+"*")
		default:
			filters = append(filters, query.Quote(name)+":*")
		}
	}
	return strings.Join(filters, " ")
}

// shares reports whether a line that scope finds has the match's values, and not only their starts.
func (f *contextFlags) shares(match, line *api.Line) bool {
	return !slices.ContainsFunc(f.same, func(name string) bool {
		value := match.Fields[name]
		return len(value) > scopeStartBytes && (line.Fields[name] != value || line.Quoted[name] != match.Quoted[name])
	})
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
	var deadline time.Time
	if request.Timeout > 0 {
		deadline = time.Now().Add(request.Timeout)
		request.Timeout -= request.Timeout / 3 // The rest is for the neighbours.
	}
	matches, summary, err := a.client.SearchAll(ctx, request)
	if err != nil {
		return err
	}
	if len(matches) > maxContextMatches {
		return fmt.Errorf("-C takes at most %d matches: narrow the search, or add --newest 20", maxContextMatches)
	}

	stored, err := a.asStored(ctx, matches, deadline, summary)
	if err != nil {
		return err
	}
	lacksDataset := func(l api.Line) bool { return l.Fields[term.DatasetColumn] == "" }
	if slices.Contains(around.same, term.DatasetColumn) && slices.ContainsFunc(stored, lacksDataset) {
		return errors.New("--same goes by stored fields: to keep to one dataset, name it with --dataset")
	}
	around.window = max(api.DefaultContextWindow, summary.To.Sub(summary.From).Truncate(time.Second))
	neighbours, err := a.fetchNeighbours(ctx, stored, around, deadline, summary)
	if err != nil {
		return err
	}
	summary.Lines, err = a.printBlocks(joinBlocks(stored, neighbours, around), matches)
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
		sharing := slices.DeleteFunc(neighbours[i], func(l api.Line) bool { return !around.shares(&match, &l) })
		lines := union(sharing, []api.Line{match}) // a partial context may lack its match
		scope := around.scope(&match)
		if b, ok := latest[scope]; ok && around.shares(&match, &blocks[b][0]) && compareLines(lines[0], blocks[b][len(blocks[b])-1]) <= 0 {
			blocks[b] = union(blocks[b], lines)
		} else {
			latest[scope], blocks = len(blocks), append(blocks, lines)
		}
	}
	return blocks
}

func compareLines(a, b api.Line) int {
	return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID), cmp.Compare(a.Cluster, b.Cluster))
}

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
			at, isMatch := slices.BinarySearchFunc(matches, line, compareLines)
			if isMatch {
				line = matches[at] // with the fields that stages made
			}
			raw, err := json.Marshal(line)
			if err != nil {
				return 0, err
			}
			if err := a.printer.ContextLine(raw, isMatch); err != nil {
				return 0, err
			}
			printed++
		}
	}
	return printed, nil
}
