package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// WorthExcerpting reports whether so many of a source's lines can be taken with Excerpt, for less than EachBatch would cost.
func WorthExcerpting(s Source, lines int64) bool {
	const leastShare = 16 // An excerpt reads all of its source.
	_, current := s.(segment)
	return current && lines > 0 && lines*leastShare >= s.Info().Lines
}

// Excerpt is table.Excerpt, for a source that is WorthExcerpting. Its result is only for Write and Digest.
func Excerpt(s Source, positions []line.Pos, first line.Pos, edit func(number int, b *line.Batch), pause query.Pause) (Source, error) {
	t, err := table.Excerpt(s.(segment).table, positions, first, edit, pause)
	return source{t}, err
}

// DeletedLines is how many of a batch's lines are tombstones, and how many more have yet to become so.
type DeletedLines struct{ Erased, Unerased int }

// BatchesIn returns, by position, the batches that have deleted lines, in a source that is WorthExcerpting.
func (h *Hidden) BatchesIn(s Source, pause query.Pause) (map[line.Pos]DeletedLines, error) {
	t, batches := s.(segment).table, map[line.Pos]DeletedLines{}
	if len(h.Set()) == 0 {
		return batches, nil
	}
	return batches, table.Use(t, pause, func(c table.Cursor, sets *rowset.Arena) {
		hidden, lines := h.examine(t, c, sets).rows, int(t.Info().Lines)
		erased := tombstonesIn(c, sets, lines)
		origins := make([]table.Origin, rowsBetweenPauses)
		for rows := range slices.Chunk(hidden, len(origins)) {
			c.Origins(rows, origins[:len(rows)])
			for i, row := range rows {
				pos := c.Position(origins[i].Batch)
				count := batches[pos]
				if erased.Has(int(row)) {
					count.Erased++
				} else {
					count.Unerased++
				}
				batches[pos] = count
			}
		}
	})
}

// tombstonesIn returns the rows that are tombstones or receipts.
func tombstonesIn(c table.Cursor, sets *rowset.Arena, lines int) rowset.Set {
	rows := sets.New(lines)
	if tombstones.mayMatch(c) {
		rows.AddRange(0, lines)
		tombstones.filter(c, sets, rows)
	}
	return rows
}

// Erased returns a segment with a tombstone for each hidden line, or nil if only Reload can give that. The result is only for Write and Digest.
func (h *Hidden) Erased(s Segment, pause query.Pause) (Source, error) {
	current, ok := s.(segment)
	if info := s.Info(); !ok || info.Lines > MaxLines || info.TextBytes > MaxTextBytes {
		return nil, nil
	}
	var rows []uint32
	err := table.Use(current.table, pause, func(c table.Cursor, sets *rowset.Arena) {
		hidden := slices.Clone(h.rows(current.table, c, sets))
		done := tombstonesIn(c, sets, int(s.Info().Lines))
		rows = slices.DeleteFunc(hidden, func(row uint32) bool { return done.Has(int(row)) })
	})
	if err != nil {
		return nil, err
	}
	t, err := table.Erased(current.table, rows, pause)
	return source{t}, err
}
