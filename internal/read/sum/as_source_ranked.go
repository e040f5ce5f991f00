package sum

import (
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// newRankedPage returns the strategy that makes one round of sorted lines for another cluster. The reply says where they stop, as a shard's does.
func (c *Call) newRankedPage(plan *query.Plan, reply *SourceCounts) strategy {
	s := c.newSorting(plan, plan.Ranking.Lines)
	s.ask.After, s.mostBytes = plan.Ranking.After, min(max(plan.Ranking.Bytes, 1), maxSourceBytes)
	s.conclude = func(stats *agg.Plan, merged *agg.Ranked) (*pass, error) {
		lines, _ := merged.Lines()
		reply.Counts, reply.Lines = &msg.Counts{States: merged.CellsByShard(stats), Next: agg.LastPlace}, len(lines)
		return nil, nil
	}
	return s
}
