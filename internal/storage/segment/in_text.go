package segment

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// newBoundedNode returns an OR of the lines that the index shows to match, and of those doubtful ones that match once they are read.
func newBoundedNode(q *query.Node) *node {
	sure, doubtful := q.Bounds()
	read := &node{op: query.And, children: []*node{newNode(doubtful), {op: query.InText, whole: q}}}
	return &node{op: query.Or, children: []*node{newNode(sure), read}, cost: costExpression}
}

// keepMatching removes from live the rows that a filter does not match, by reading them whole.
// Most match for one of a few reasons, so the first matches let the index settle the rows that are like them.
func keepMatching(c table.Cursor, sets *rowset.Arena, filter *query.Node, live rowset.Set) {
	const atOnce, mostReasons = 32, 8
	var lines table.Records
	var record line.Record
	var rows []uint32
	unread, failed := sets.Clone(live), sets.New(64*len(live))
	end, reasons := 64*len(live), 0
	for next := unread.Next(0, end); next < end; next = unread.Next(next, end) {
		for rows = rows[:0]; next < end && len(rows) < atOnce; next = unread.Next(next+1, end) {
			rows = append(rows, uint32(next))
		}
		lines.Read(c, rows)
		var alike *query.Node
		for i, row := range rows {
			record.Fields = record.Fields[:0]
			lines.Get(i, &record)
			if !filter.MatchLine(&record, c.Meter()) {
				failed.Add(int(row))
			} else if alike == nil && next < end && reasons < mostReasons {
				alike, reasons = filter.Alike(&record), reasons+1
			}
		}
		if alike != nil {
			settled := sets.Clone(unread)
			newNode(alike).filter(c, sets, settled)
			unread.AndNot(settled)
		}
	}
	live.AndNot(failed)
}
