package segment

import (
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A cluster keeps every delete, most of them in volumes. The tables that a volume has been applied to never open it,
// and nor do those whose batches its summary rules out. So the cost of a table does not grow with the deletes.

// isDone reports whether a volume has left nothing but tombstones in a source.
func (h *Hidden) isDone(r *deletion.Record, info *Info) bool {
	return r.IsVolume() && h.progress[r.ID()] >= info.Last
}

// mayConcern reports, without reading it, whether a record could take a line of a source that is not yet a tombstone.
func (h *Hidden) mayConcern(r *deletion.Record, info *Info) bool {
	return !h.isDone(r, info) && (lists(r, info) || r.HasQuery() && h.mayRule(r, info))
}

// mayRule reports whether a record's scope may have lines of a source, to which it has not been applied.
func (h *Hidden) mayRule(r *deletion.Record, info *Info) bool {
	scope := r.Scope()
	return h.progress[r.ID()] < info.Last && scope.From < scope.To && info.Spans.Overlaps(scope.From, scope.To-1)
}

// lists reports whether a record may list lines of a source.
func lists(r *deletion.Record, info *Info) bool {
	return slices.ContainsFunc(info.Spans.All(), func(span table.Span) bool { return r.Touches(span.First, span.Last) })
}

// concerning returns the records, none a volume, that may take lines of a table's batches from the one numbered first.
func (h *Hidden) concerning(c table.Cursor, info *Info, first int) deletion.Set {
	var batches []line.Batch
	earliest := int64(math.MaxInt64)
	read := func() []line.Batch {
		for number := first + len(batches); number < info.Batches(); number++ {
			batches = append(batches, c.Batch(uint32(number)))
			earliest = min(earliest, batches[len(batches)-1].Arrival)
		}
		return batches
	}
	set, err := h.set.Open(func(r *deletion.Record) bool {
		switch {
		case !h.mayConcern(r, info):
			return false
		case !r.IsVolume():
			return lists(r, info) || len(read()) > 0 && earliest < r.Scope().Before
		}
		done := h.progress[r.ID()]
		for i := range read() {
			if r.MayErase(&batches[i]) && c.Position(uint32(first+i)) > done {
				return true
			}
		}
		return false
	})
	if err != nil {
		query.Abandon(err)
	}
	return set
}
