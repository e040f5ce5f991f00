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

// BatchesIn returns the positions of those that have deleted lines, erased or not, in a source that is WorthExcerpting.
func (h *Hidden) BatchesIn(s Source, pause query.Pause) (map[line.Pos]bool, error) {
	t, positions := s.(segment).table, map[line.Pos]bool{}
	if len(h.Set()) == 0 {
		return positions, nil
	}
	return positions, table.Use(t, pause, func(c table.Cursor, sets *rowset.Arena) {
		origins := make([]table.Origin, rowsBetweenPauses)
		for rows := range slices.Chunk(h.examine(t, c, sets).rows, len(origins)) {
			c.Origins(rows, origins[:len(rows)])
			for _, o := range origins[:len(rows)] {
				positions[c.Position(o.Batch)] = true
			}
		}
	})
}
