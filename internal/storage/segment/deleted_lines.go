package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Touching returns how many of the deletes may list lines of a source. While that and the set's horizon stay the same, so does CountDeleted.
func (h *Hidden) Touching(s Source) int { return during(h.set, s.Info()).Count() }

// CountDeleted returns how many of a source's rows, in each dataset, are lines that a delete lists or has erased. It runs no rule.
func (h *Hidden) CountDeleted(s Source) (map[line.Dataset]int64, error) {
	if _, isOld := s.(*oldSegment); isOld { // An erasure converts it.
		return nil, nil
	}
	lines := map[line.Dataset]int64{}
	tables, err := s.Tables()
	for i := 0; i < len(tables) && err == nil; i++ {
		err = table.Use(tables[i], nil, func(c table.Cursor, sets *rowset.Arena) {
			origins := make([]table.Origin, maxStepValues)
			for rows := range slices.Chunk(h.listedOrErased(c, sets, tables[i].Info()), len(origins)) {
				c.Origins(rows, origins[:len(rows)])
				for _, origin := range origins[:len(rows)] {
					lines[c.Batch(origin.Batch).Dataset]++
				}
			}
		})
	}
	delete(lines, line.Receipts) // They only look like tombstones.
	return lines, err
}

func (h *Hidden) listedOrErased(c table.Cursor, sets *rowset.Arena, info *Info) []uint32 {
	listed := h.deletedRows(h.concerning(c, info, 0), c, sets, info, 0)
	if !tombstones.mayMatch(c) {
		return listed
	}
	defer sets.Release(sets.Mark())
	rows := rowsOf(c, sets, info, table.PositionsOf(c, info))
	tombstones.filter(c, sets, rows)
	for _, row := range listed {
		rows.Add(int(row))
	}
	return listRows(rows)
}
