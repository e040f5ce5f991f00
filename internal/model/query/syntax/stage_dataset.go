package syntax

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

func init() {
	stages["dataset"] = stageSyntax{shape: regexp.MustCompile(`^dataset` + stageEnd), parse: func(_ *parser, q *Query, _ int) error {
		q.Stages = append(q.Stages, new(query.Dataset))
		return nil
	}}
}

// implyDataset puts a dataset stage before a first stats that takes that field. start is where the stats begins.
func (p *parser) implyDataset(q *Query, start int) {
	if slices.Contains(q.Aggregate.Reads().Names, query.DatasetField) && q.NameDatasets() {
		q.implied = " | dataset"
		p.mentions = slices.DeleteFunc(p.mentions, func(m mention) bool { return m.Name == query.DatasetField && m.Start > start })
	}
}

// refuseDatasetFilter refuses a filter that seems to spare a dataset. It reads a field that lines lack, and so would spare none.
func (q *Query) refuseDatasetFilter(taker, advice string) error {
	var use Use
	for _, condition := range q.Conditions() {
		use.gather(q, condition, query.DatasetField, false)
	}
	if !use.Negated {
		return nil
	}
	return q.errorAt(max(0, strings.Index(q.Source, query.DatasetField)), "a line's dataset is not one of its fields, so %s cannot spare one by a filter: %s", taker, advice)
}
