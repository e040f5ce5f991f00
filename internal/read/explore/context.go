package explore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/read/search"
)

// serveContext serves /api/v1/context, as up to three pages of a search. Each cluster may have a line with the given key.
func serveContext(c *search.Call) error {
	q, queryErr := c.PlanWithNoRange("a line's context")
	key, keyErr := parseKey(c)
	before, beforeErr := number(c, "before", api.DefaultContextLines, 0, api.MaxContextLines)
	after, afterErr := number(c, "after", api.DefaultContextLines, 0, api.MaxContextLines)
	window, windowErr := c.Duration("window", api.DefaultContextWindow, math.MaxInt64)
	if err := cmp.Or(queryErr, keyErr, beforeErr, afterErr, windowErr); err != nil {
		return err
	}
	c.From = max(key.Time, math.MinInt64+int64(window)) - int64(window)
	c.To = min(key.Time, math.MaxInt64-1-int64(window)) + int64(window) + 1 // A range leaves its end out, and a window does not.
	pages := []search.Page{
		{Plan: q, Limit: int64(before), Start: key, End: line.FirstKey(c.From), Order: merge.Descending, Reverse: true},
		{Plan: q, Limit: int64(1 + c.Remotes()), Start: merge.Ascending.Previous(key), End: merge.Descending.Previous(key)},
		{Plan: q, Limit: int64(after), Start: key, End: line.FirstKey(c.To)},
	}
	pages = slices.DeleteFunc(pages, func(p search.Page) bool { return p.Limit == 0 })
	if err := c.AdmitPages(pages...); err != nil {
		return err
	}
	outcomes, err := c.Pages(pages...)
	if err != nil {
		return err
	}

	var lines int64
	missing := make([]string, c.Sources())
	for _, outcome := range outcomes {
		lines += outcome.Lines
		for shard, standing := range outcome.Shards {
			missing[shard] = cmp.Or(missing[shard], c.Reason(line.ShardID(shard), standing))
		}
	}
	summary := c.Fanout.Summary(c.From, func(shard line.ShardID) string { return missing[shard] })
	summary.Lines = lines
	return c.Finish(&summary)
}

func parseKey(c *search.Call) (line.Key, error) {
	idText, timeText := c.Form.Get("id"), c.Form.Get("time")
	if idText == "" || timeText == "" {
		return line.Key{}, errors.New("give the id and the time of a line, as a search returned them")
	}
	id, err := line.ParseID(idText)
	if err != nil {
		return line.Key{}, fmt.Errorf("id: %w", err)
	}
	t, err := time.Parse(time.RFC3339, timeText)
	key := line.Key{Time: t.UnixNano(), ID: id}
	if err != nil || !time.Unix(0, key.Time).Equal(t) {
		return line.Key{}, fmt.Errorf("time must be the line's, such as 2027-01-05T10:00:00.123456789Z, and is %q", timeText)
	}
	if key == line.MinKey || key == line.MaxKey {
		return line.Key{}, errors.New("no line has that id and time")
	}
	return key, nil
}
