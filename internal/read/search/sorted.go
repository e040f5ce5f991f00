package search

import (
	"cmp"
	"errors"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/serve"
)

// searchSorted serves a search whose plan sorts its lines.
func searchSorted(c *Call, plan *query.Plan) error {
	for _, name := range []string{"newest", "oldest", "order", "cursor"} {
		if c.Form.Get(name) != "" {
			return errors.New("a query with sort takes no " + name + ": for more lines or fewer, end it with a stage such as | limit 100")
		}
	}
	if err := cmp.Or(c.refuseRemotes("a query with sort"), c.Range()); err != nil {
		return err
	}
	plan, err := c.resolve(plan)
	if err != nil {
		return err
	}
	var renderer serve.Renderer
	var text []byte
	more, missing, err := c.sums().Sorted(plan, func(from *agg.RankedLine, l *line.Line) error {
		c.matched++
		text = renderer.Append(text[:0], from.Shard, c.Datasets.NameOf(from.Dataset()), l.ID, &l.Record)
		return c.writeLine(text)
	})
	if err != nil {
		return err
	}
	summary := c.Fanout.Summary(c.From, missing)
	summary.Lines, summary.More, c.wantsAdvice = c.matched, more, true
	return c.Finish(&summary)
}
