package segment

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// contender is a row that may be among the first lines. at is its index in a statsRows.
type contender struct {
	place string
	at    int
}

// addToRanked gives the rows to their groups' states, each of which is an agg.Ranked. It reads
// only what the stages need of each row, and then the whole lines of those that may be kept.
func (n *counter) addToRanked(c table.Cursor, some *statsRows) {
	stateOf := func(at int) *agg.Ranked { return some.cells[some.groupOf[at]].state(0).(*agg.Ranked) }
	contenders := n.contenders(c, some, stateOf)
	slices.SortFunc(contenders, func(a, b contender) int { return strings.Compare(a.place, b.place) })
	taken := make([]int, len(some.cells))
	var kept []contender
	var rows []uint32
	for _, each := range contenders {
		group := some.groupOf[each.at]
		taken[group]++
		if taken[group] > n.plan.query.Ranking.Lines {
			stateOf(each.at).LeaveOut(each.place)
		} else {
			kept, rows = append(kept, each), append(rows, some.rows[each.at])
		}
	}
	if len(rows) == 0 {
		return
	}
	datasets := make([]line.Dataset, len(some.rows))
	c.DatasetsOf(some.rows, datasets)
	n.plan.runStages(c, query.Fields{All: true}, rows, func(i int, r *line.Record, _ *query.Pipeline) {
		r.Time = some.origins[kept[i].at].Time
		cell := some.cells[some.groupOf[kept[i].at]]
		cell.table.Change(cell.number, 0, func(s agg.State) { s.(*agg.Ranked).AddLine(kept[i].place, datasets[kept[i].at], r) })
	})
}

func (n *counter) contenders(c table.Cursor, some *statsRows, stateOf func(at int) *agg.Ranked) (contenders []contender) {
	var place []byte
	n.plan.runStagesAt(c, query.Fields{}, some.rows, some.origins, func(i int, r *line.Record, pipeline *query.Pipeline) bool {
		place = pipeline.AppendOrder(place[:0], r)
		if stateOf(i).Beyond(scan.String(place)) {
			return true
		}
		id := keyOf(c, some.origins[i]).ID.Bytes()
		place = append(place, id[:]...)
		if scan.String(place) > n.plan.query.Ranking.After {
			contenders = append(contenders, contender{string(place), i})
		}
		return true
	})
	return contenders
}
