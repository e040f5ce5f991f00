package segment

import (
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// No index knows the fields that a query's stages make. So the stages run on each line that the
// rest of the query has matched, for which they read only the columns that they look at.

// filterInStages removes from live the rows that a where stage leaves out.
func (p *Plan) filterInStages(c table.Cursor, info *Info, live rowset.Set) {
	rows := listRows(live)
	clear(live)
	for chunk := range slices.Chunk(rows, rowsPerStep(info)) {
		p.runStages(c, query.Fields{}, chunk, func(i int, _ *line.Record, _ *query.Pipeline) { live.Add(int(chunk[i])) })
	}
}

// stagedVisitor takes a row that the stages have kept, by its index. The record is valid only during the call.
type stagedVisitor func(i int, r *line.Record, ran *query.Pipeline)

// runStages visits the rows that the stages keep. The record has at least the wanted fields, if the line does, but no time.
func (p *Plan) runStages(c table.Cursor, wanted query.Fields, rows []uint32, visit stagedVisitor) {
	p.runStagesAt(c, wanted, rows, nil, visit)
}

// The stages read stagedAtOnce lines at a time, which mostly stay in the processor's cache until they have run.
const stagedAtOnce = 1024

var stagedRecords = sync.Pool{New: func() any { return new(table.Records) }}

func releaseStaged(lines *table.Records) {
	const maxKeptBytes = 1 << 20
	if lines.Bytes() <= maxKeptBytes {
		lines.Reset()
		lines.Wants = nil
		stagedRecords.Put(lines)
	}
}

// runStagesAt is runStages for records with their times, unless origins is nil.
func (p *Plan) runStagesAt(c table.Cursor, wanted query.Fields, rows []uint32, origins []table.Origin, visit stagedVisitor) {
	lines := stagedRecords.Get().(*table.Records)
	lines.Wants = p.query.Needs(wanted).DependOn
	defer releaseStaged(lines)
	pipeline := p.query.NewPipeline(p.pause)
	var record line.Record
	var datasets []line.Dataset
	if pipeline.NeedsDataset() {
		datasets = make([]line.Dataset, len(rows))
		c.DatasetsOf(rows, datasets)
	}
	for i := range rows {
		if i%stagedAtOnce == 0 {
			lines.Read(c, rows[i:min(i+stagedAtOnce, len(rows))])
		}
		if datasets != nil {
			pipeline.Dataset = p.datasets.Name(datasets[i])
		}
		record.Fields = record.Fields[:0]
		lines.Get(i%stagedAtOnce, &record)
		if origins != nil {
			record.Time = origins[i].Time
		}
		if pipeline.Run(&record) {
			visit(i, &record, pipeline)
		}
	}
}

// readFields calls visit with each value that some matching rows have for the named fields, after the stages.
// It gives the row and the field by their indexes. A value is valid only during the call.
func (p *Plan) readFields(c table.Cursor, names []string, rows []uint32, visit func(i, field int, value string)) {
	if !slices.ContainsFunc(names, p.query.MayMake) {
		for field, name := range names {
			table.ReadField(c, name, rows, func(i int, value string) { visit(i, field, value) })
		}
		return
	}
	p.runStages(c, query.Fields{Names: names}, rows, func(i int, r *line.Record, _ *query.Pipeline) {
		for field, name := range names {
			if value, ok := query.ValueOf(r, name); ok {
				visit(i, field, value)
			}
		}
	})
}

// addStageFields gives a line that the scanner has found the fields that the stages make.
func (s *scanner) addStageFields(r *line.Record) (err error) {
	defer query.Catch(&err)
	if s.pipeline == nil {
		s.pipeline = s.plan.query.NewPipeline(s.plan.pause)
	}
	if s.pipeline.NeedsDataset() {
		dataset, err := s.Dataset()
		if err != nil {
			return err
		}
		s.pipeline.Dataset = s.plan.datasets.Name(dataset)
	}
	s.pipeline.Run(r)
	return nil
}
