package query

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// DatasetField is the field that a Dataset stage makes.
const DatasetField = "dataset"

// Dataset gives a line the name of its dataset as a field, unless it has a field of that name.
type Dataset struct{ keepsLines }

func init() { registerLineStage(func() LineStage { return new(Dataset) }) }

func (*Dataset) kind() string { return "dataset" }
func (*Dataset) walk(*codec)  {}

func (*Dataset) Reads() Fields  { return Fields{Names: []string{DatasetField}} }
func (*Dataset) Makes() Fields  { return Fields{Names: []string{DatasetField}} }
func (*Dataset) String() string { return "dataset" }

func (*Dataset) start(p *Pipeline) func(*line.Record) bool {
	p.needsDataset = true
	return func(r *line.Record) bool {
		if p.find(r, DatasetField) < 0 {
			p.set(r, DatasetField, p.Dataset)
		}
		return true
	}
}

// IsDatasetStage reports whether a stage is a Dataset.
func IsDatasetStage(s LineStage) bool {
	_, ok := s.(*Dataset)
	return ok
}

// NeedsDataset reports whether Dataset must be set before each Run.
func (p *Pipeline) NeedsDataset() bool { return p.needsDataset }

// NameDatasets adds a Dataset stage, unless a stage names that field already.
func (p *Plan) NameDatasets() (added bool) {
	if slices.ContainsFunc(p.Stages, func(s LineStage) bool { return slices.Contains(s.Makes().Names, DatasetField) }) {
		return false
	}
	p.Stages = append(slices.Clip(p.Stages), new(Dataset))
	return true
}
