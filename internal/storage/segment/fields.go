package segment

import (
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Visible says which lines a listing of field names may take them from. The zero value is all.
type Visible struct {
	Hidden   *Hidden
	Datasets *Datasets
}

func (v Visible) equal(other Visible) bool {
	return v.Hidden == other.Hidden && v.Datasets.equal(other.Datasets)
}

func (s source) Fields(from, to int64, visible Visible, pause query.Pause, names *nameset.Set) Counter {
	return oneStep(func() error {
		if from >= to || !s.Info().Spans.Overlaps(from, to-1) {
			return nil
		}
		return table.Use(s.table, pause, func(c table.Cursor, sets *rowset.Arena) {
			span := table.Span{First: from, Last: to - 1}
			if !visible.Datasets.coversAllLines(s.Info()) || visible.Hidden.examine(s.table, c, sets).haveFields {
				visible.visitNames(s.table, c, sets, span, func(name string) { names.Add(name) })
			} else { // Only a receipt can have the tombstones' field here.
				c.Names(span, func(name string) bool { return name == deletion.TombstoneField || names.Add(name) })
			}
		})
	})
}

type oneStep func() error

func (step oneStep) Next() (done bool, err error) { return true, step() }

func (oneStep) Close() {}
