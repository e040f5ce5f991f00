package client

import (
	"context"
	"time"

	"github.com/shardlight/shardlight/api"
)

// StatsRequest asks for the table of a query with a stats stage. See SearchRequest for the fields that they share.
type StatsRequest struct {
	Query, From, To string
	// Step, if set, gives rows for each interval of that length.
	Step time.Duration
	// Zone, such as America/New_York, aligns the steps to that place's days.
	Zone string
	// Compare, if set, gives each row a Before, from the range that lies so much earlier.
	Compare time.Duration
	Timeout time.Duration
	Trace   bool
}

// Stats computes statistics. A query with no stats stage means count().
func (c *Client) Stats(ctx context.Context, r StatsRequest) (*api.Statistics, error) {
	f := queryForm(r.Query, r.From, r.To).duration("step", r.Step).text("zone", r.Zone).duration("compare", r.Compare).flag("trace", r.Trace)
	var stats api.Statistics
	if err := c.readObject(ctx, c.post(f, "/api/v1/stats", r.Timeout), &stats, &stats.Summary); err != nil {
		return nil, err
	}
	return &stats, nil
}
