package search

import (
	"fmt"
	"math"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
)

// hintAtRetention says so if the range reaches back to times whose lines may
// have been deleted. A request with no range, such as a tail or a delete of every timestamp, gets no hint.
func (c *Call) hintAtRetention(summary *api.Summary) {
	dataset, horizon := c.latestHorizon()
	hasRange := !summary.From.IsZero() && (c.From != math.MinInt64 || c.Form.Get("from") != "")
	if horizon == 0 || c.From >= horizon || !hasRange {
		return
	}
	of := ""
	if c.Datasets.Plain() != line.DefaultDataset {
		of = " of the dataset " + dataset
	}
	summary.Hints = append(summary.Hints, api.Hint{Message: fmt.Sprintf(
		"The range reaches past the retention%s: lines that arrived before %s may have been deleted.",
		of, time.Unix(0, horizon).UTC().Format(time.RFC3339))})
}

// latestHorizon returns the latest horizon among the call's datasets, or 0, and whose it is.
func (c *Call) latestHorizon() (dataset string, horizon int64) {
	m := c.service.cluster.Map()
	for name := range c.Datasets.All {
		if own := m.HorizonOf(line.DatasetNamed(name)); own > horizon {
			dataset, horizon = name, own
		}
	}
	return dataset, horizon
}
