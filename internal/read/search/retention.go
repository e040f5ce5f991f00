package search

import (
	"fmt"
	"time"

	"github.com/shardlight/shardlight/api"
)

// hintAtRetention says so if the range reaches back to times whose lines may
// have been deleted. A request with no range, such as a tail, gets no hint.
func (c *Call) hintAtRetention(summary *api.Summary) {
	horizon := c.service.cluster.Map().Horizon
	if horizon == 0 || c.From >= horizon || summary.From.IsZero() {
		return
	}
	summary.Hints = append(summary.Hints, api.Hint{Message: fmt.Sprintf(
		"The range reaches past the retention: lines that arrived before %s may have been deleted.",
		time.Unix(0, horizon).UTC().Format(time.RFC3339))})
}
