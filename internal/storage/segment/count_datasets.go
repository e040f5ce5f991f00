package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// A count that only goes by the dataset need not run that stage on each line. It counts each dataset of a
// table in turn, by the codes of the stored fields, and the dataset's name stands in where a line has no such field.
// A count by the cluster does the same, in the tables where no line has a field of that name.

// onlyGoesByItsStage reports whether the plan's one stage names the dataset or the cluster, and the count takes that field as a plain group alone.
func (p *Plan) onlyGoesByItsStage(c *Counts) bool {
	if len(p.query.Stages) != 1 || p.datasets == nil || c.Sieve != nil {
		return false
	}
	stage := p.query.Stages[0]
	if _, isCluster := stage.(*query.Cluster); !isCluster && !query.IsDatasetStage(stage) {
		return false
	}
	field := stage.Makes().Names[0]
	if c.Stats == nil {
		return c.By == field
	}
	plain := query.Group{Field: field, Name: field}
	return slices.Contains(c.Stats.By, plain) &&
		!slices.ContainsFunc(c.Stats.By, func(g query.Group) bool { return g != plain && p.query.MayMake(g.Field) }) &&
		!slices.ContainsFunc(c.Stats.Functions, func(f query.Function) bool { return p.query.MayMake(f.Field) })
}

// datasetCounters are those that have yet to finish, one for each dataset of a table.
type datasetCounters []counter

// withoutStage takes a counter that has not begun. It divides one that goes by the dataset.
func (n *counter) withoutStage() Counter {
	if cluster, ok := n.plan.query.Stages[0].(*query.Cluster); ok {
		n.implied = line.Field{Name: query.ClusterField, Value: cluster.Name}
		return n
	}
	var each datasetCounters
	for share := range n.table.Info().Shares {
		if !n.plan.datasets.Has(share.Dataset) {
			continue
		}
		own := *n
		own.implied = line.Field{Name: query.DatasetField, Value: n.plan.datasets.Name(share.Dataset)}
		if _, sole := n.plan.soleDataset(n.table.Info()); !sole {
			own.plan = n.plan.Within(Only(line.ListDatasets(own.implied.Value)))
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
