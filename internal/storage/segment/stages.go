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
	p.runStagesAt(c, wanted, rows, nil, func(i int, r *line.Record, ran *query.Pipeline) bool {
		visit(i, r, ran)
		return true
	})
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

// runStagesAt is runStages for records with their times, unless origins is nil. It stops once visit reports false, and returns how many rows it has been through.
func (p *Plan) runStagesAt(c table.Cursor, wanted query.Fields, rows []uint32, origins []table.Origin, visit func(int, *line.Record, *query.Pipeline) bool) int {
	pipeline := p.query.NewPipeline(p.pause)
	var datasets []line.Dataset
	if pipeline.NeedsDataset() {
		datasets = make([]line.Dataset, len(rows))
		c.DatasetsOf(rows, datasets)
	}
	return readRecords(c, p.query.Needs(wanted), rows, func(i int, record *line.Record) bool {
		if datasets != nil {
			pipeline.Dataset = p.datasets.Name(datasets[i])
		}
		if origins != nil {
			record.Time = origins[i].Time
		}
		return !pipeline.Run(record) || visit(i, record, pipeline)
	})
}

// readRecords visits the stored lines of some rows until that reports false, and returns how many it has visited. They have at least the wanted fields.
func readRecords(c table.Cursor, wanted query.Fields, rows []uint32, visit func(i int, r *line.Record) bool) int {
	lines := stagedRecords.Get().(*table.Records)
	lines.Wants = wanted.DependOn
	defer releaseStaged(lines)
	var record line.Record
	for i := range rows {
		if i%stagedAtOnce == 0 {
			lines.Read(c, rows[i:min(i+stagedAtOnce, len(rows))])
		}
		record.Fields = record.Fields[:0]
		lines.Get(i%stagedAtOnce, &record)
		if !visit(i, &record) {
			return i + 1
		}
	}
	return len(rows)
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
