package segment

import (
	"cmp"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

func keyOf(c table.Cursor, o table.Origin) line.Key {
	return line.Key{Time: o.Time, ID: line.ID{Batch: c.BatchID(o.Batch), Index: o.Index}}
}

// compareKeys reads the batches' IDs only for a tie between two of them.
func compareKeys(c table.Cursor, a, b table.Origin) int {
	if a.Time != b.Time || a.Batch == b.Batch {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Index, b.Index))
	}
	return keyOf(c, a).Compare(keyOf(c, b))
}

// addToEnds gives each group's state in one slot, which is an agg.End, the one row that it prefers.
func (n *counter) addToEnds(c table.Cursor, some *statsRows, slot int) {
	in := n.counts.Stats.Inputs[slot]
	best := make([]int, len(some.cells)) // each is an index in the rows, plus one
	for i, group := range some.groupOf {
		if _, taken := n.inputOf(some, in, i); !taken {
			continue
		}
		if best[group] == 0 || some.cells[group].state(slot).(*agg.End).Prefers(compareKeys(c, some.origins[i], some.origins[best[group]-1])) {
			best[group] = i + 1
		}
	}
	for group, after := range best {
		if after == 0 {
			continue
		}
		var text string
		if value, _ := n.inputOf(some, in, after-1); value != nil {
			text = value.Text
		}
		cell := some.cells[group]
		cell.table.Change(cell.number, slot, func(s agg.State) { s.(*agg.End).AddAt(keyOf(c, some.origins[after-1]), text) })
	}
}
