package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// A count that only goes by the dataset need not run that stage on each line. It counts each dataset of a
// table in turn, by the codes of the stored fields, and the dataset's name stands in where a line has no such field.

// onlyGoesByDataset reports whether the plan's one stage is dataset, and the count takes that field as a plain group alone.
func (p *Plan) onlyGoesByDataset(c *Counts) bool {
	if len(p.query.Stages) != 1 || p.datasets == nil || c.Sieve != nil {
		return false
	}
	if _, ok := p.query.Stages[0].(*query.Dataset); !ok {
		return false
	}
	if c.Stats == nil {
		return c.By == query.DatasetField
	}
	plain := query.Group{Field: query.DatasetField, Name: query.DatasetField}
	return slices.Contains(c.Stats.By, plain) &&
		!slices.ContainsFunc(c.Stats.By, func(g query.Group) bool { return g != plain && p.query.MayMake(g.Field) }) &&
		!slices.ContainsFunc(c.Stats.Functions, func(f query.Function) bool { return p.query.MayMake(f.Field) })
}

// datasetCounters are those that have yet to finish, one for each dataset of a table.
type datasetCounters []counter

// byDataset divides a counter that has not begun.
func (n *counter) byDataset() Counter {
	var each datasetCounters
	for share := range n.table.Info().Shares {
		if !n.plan.datasets.Has(share.Dataset) {
			continue
		}
		own := *n
		own.dataset = n.plan.datasets.Name(share.Dataset)
		if _, sole := n.plan.soleDataset(n.table.Info()); !sole {
			own.plan = n.plan.Within(Only(line.ListDatasets(own.dataset)))
		}
		each = append(each, own)
	}
	return &each
}

func (*datasetCounters) Close() {}

func (d *datasetCounters) Next() (done bool, err error) {
	if len(*d) > 0 {
		done, err = (*d)[0].Next()
	}
	if done {
		*d = slices.Delete(*d, 0, 1)
	}
	return len(*d) == 0, err
}
