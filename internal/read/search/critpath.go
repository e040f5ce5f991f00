package search

import (
	"fmt"
	"log/slog"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// startAside starts a Fanout beside the call's own, whose rounds are on the same critical path.
func (c *Call) startAside(budget scatter.Budget, reason critpath.Reason) *fanout.Fanout {
	f := c.start(budget, false)
	if c.permit != nil {
		f.Expect(c.permit.search.Expected)
	}
	f.Record(c.path, reason)
	return f
}

// addTimes gives a summary the call's time so far, and divides that if it is traced.
func (c *Call) addTimes(stats *api.Stats, traced bool) {
	if c.path == nil {
		return
	}
	c.path.Spent(critpath.Merging, fanout.Now())
	stats.ElapsedMS = critpath.Milliseconds(c.path.Parts().Total())
	if traced {
		stats.Path = c.path.Report()
	}
}

// pathAttr describes a critical path for the log: its parts in milliseconds, and where each of its rounds went.
func pathAttr(r *critpath.Recorder) slog.Attr {
	if r == nil {
		return slog.Attr{}
	}
	path := r.Report()
	var attrs []slog.Attr
	for _, part := range path.Parts {
		attrs = append(attrs, slog.Float64(part.Name+"_ms", part.MS))
	}
	rounds := make([]string, len(path.Rounds))
	for i, round := range path.Rounds {
		var text strings.Builder
		fmt.Fprintf(&text, "%g ms: shard %d on %s", round.MS, round.Shard, round.Node)
		if round.Relay != "" {
			text.WriteString(" through " + round.Relay)
		}
		if round.Reason != "" {
			text.WriteString(", for " + round.Reason)
		}
		rounds[i] = text.String()
	}
	return slog.GroupAttrs("path", append(attrs, slog.Any("rounds", rounds))...)
}
