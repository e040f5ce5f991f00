package client

import (
	"context"
	"time"

	"github.com/shardlight/shardlight/api"
)

// PatternsRequest asks what kinds of line match a query. See SearchRequest for the fields that they share.
type PatternsRequest struct {
	Query, From, To string
	// Compare, if set, also counts the range that lies this much earlier, and puts the new and the surging first.
	Compare time.Duration
	// Step, if set, gives each pattern a trend, with a count for each interval of that length.
	Step time.Duration
	// Limit is the most patterns to list. By default, and at most, it is api.MaxPatterns.
	Limit   int
	Timeout time.Duration
	Trace   bool
}

// Patterns divides the matching lines by the pattern of their messages.
func (c *Client) Patterns(ctx context.Context, r PatternsRequest) (*api.Patterns, error) {
	f := queryForm(r.Query, r.From, r.To).duration("compare", r.Compare).duration("step", r.Step).number("limit", r.Limit).flag("trace", r.Trace)
	var patterns api.Patterns
	if err := c.readObject(ctx, c.post(f, "/api/v1/patterns", r.Timeout), &patterns, &patterns.Summary); err != nil {
		return nil, err
	}
	return &patterns, nil
}
