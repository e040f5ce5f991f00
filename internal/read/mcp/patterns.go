package mcp

import (
	"context"
	"fmt"
	"slices"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/shardlight/shardlight/api"
)

const (
	// leastPatternCost is about that of a pattern without its sample.
	leastPatternCost = 400
	// briefSampleCost has room for a sample's fields and a few hundred bytes of its message.
	briefSampleCost = 1200
)

// servePatterns gives up samples before patterns, since a sample can be fetched, and nobody asks for a pattern that they have not seen.
func servePatterns(ctx context.Context, c *call) (*sdk.CallToolResult, error) {
	c.setDefault("limit", min(c.budget/leastPatternCost, api.MaxPatterns))
	a := c.newAnswer()
	a.room *= 8 // Items may yet shrink.
	firstBare := api.MaxPatterns
	return c.serveTable(ctx, a, table{
		noun: "pattern", narrow: "Rarer patterns are absent, but total counts their lines. Narrow q, as with service:=NAME or -level:debug, or raise max_bytes and any limit.",
		thin: func() { firstBare = c.spareSamples(a) },
		remark: func(n int, hasMore bool) (says string) {
			hadAll := a.summary.Status == api.Complete && !hasMore // At its limit, the API leaves out new patterns for common ones.
			if hadAll && 0 < n && n < a.count && c.form.Has("compare") && membersOf(a.items[n-1])["change"] == nil {
				says = " Every new or surging pattern is here."
			}
			if firstBare < n {
				says += fmt.Sprintf(" The last %d have no sample: search for a pattern's query.", n-firstBare)
			}
			return says
		},
	})
}

// spareSamples shortens long samples. If that is not enough, it drops the last ones, but none in the first half of the budget.
// It returns the index from which they are dropped.
func (c *call) spareSamples(a *answer) int {
	const headCost = 3 << 10
	cost := totalCost(a.items)
	replace := func(i int, with func(sample map[string]any) item) {
		members := membersOf(a.items[i])
		sample := members["sample"]
		if brief, ok := sample.(item); ok {
			sample = brief.value
		}
		if sample, ok := sample.(map[string]any); ok {
			members["sample"] = with(sample)
			it := newItem(members, a.share)
			a.items[i], cost = it, cost+it.cost-a.items[i].cost
		}
	}
	for i := range a.items {
		replace(i, func(sample map[string]any) item { return newItem(sample, briefSampleCost) })
	}
	firstBare, costBefore := len(a.items), cost
	for i, it := range slices.Backward(a.items) {
		costBefore -= it.cost
		if cost <= c.budget-headCost || costBefore < c.budget/2 {
			break
		}
		firstBare = i
		replace(i, func(sample map[string]any) item {
			s := speller{}
			s.object(sample, false)
			return item{json: s.json, shortened: true}
		})
	}
	return firstBare
}
