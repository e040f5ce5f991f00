package search

import (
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
	if err := c.Range(); err != nil {
		return err
	}
	plan, err := c.resolve(plan)
	if err != nil {
		return err
	}
	var renderer serve.Renderer
	var text, labelled []byte
	datasets, clusters := c.Datasets, c.clusterNames()
	more, missing, err := c.sums().Sorted(plan, func(from *agg.RankedLine, l *line.Line) error {
		c.matched++
		if datasets.NameOf(from.Dataset()) == "" { // Only a remote has it.
			datasets = line.ListDatasets(c.datasetsRead()...)
		}
		text = renderer.Append(text[:0], from.Shard, datasets.NameOf(from.Dataset()), l.ID, &l.Record)
		if clusters == nil {
			return c.writeLine(text)
		}
		labelled = serve.AppendInCluster(labelled[:0], text, clusters[from.Cluster])
		return c.writeLine(labelled)
	})
	if err != nil {
		return err
	}
	summary := c.Fanout.Summary(c.From, missing)
	summary.Lines, summary.More, c.wantsAdvice = c.matched, more, true
	return c.Finish(&summary)
}
