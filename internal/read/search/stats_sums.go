package search

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// The highest sums of very many groups take two rounds. The first adds up the ceilings of the groups' partitions, as in
// agg/ceilings.go. The second sums the groups of the highest partitions. See journal/statistics-rankings.md.

const (
	// A shard with over manySums cells makes that worth trying.
	manySums = 32_000
	// The second round takes sparePartitions, and partitionsEach for each wanted group.
	sparePartitions, partitionsEach = 4096, 4
)

func (j *statsJob) mayRankBySums() bool {
	return j.plan.Top > 0 && j.plan.ForCeilings() != nil
}

// highestPartitions keeps those with the highest ceilings. No other has a ceiling above rest.
type highestPartitions struct {
	most int
	kept []partition
	rest float32
}

type partition struct {
	number  uint32
	ceiling float32
}

func (h *highestPartitions) add(cells *agg.Table) error {
	for number, ceiling := range cells.Ceilings {
		if ceiling > h.rest {
			h.kept = append(h.kept, partition{number, ceiling})
		}
		if len(h.kept) > 2*h.most {
			h.trim()
		}
	}
	h.trim()
	return nil
}

func (h *highestPartitions) trim() {
	if len(h.kept) > h.most {
		slices.SortFunc(h.kept, func(a, b partition) int { return cmp.Compare(b.ceiling, a.ceiling) })
		h.kept, h.rest = h.kept[:h.most], h.kept[h.most].ceiling
	}
}

// tableOfHighestSums fails with errManyCells unless its rows lie above the ceilings of all the partitions that it left out.
func (j *statsJob) tableOfHighestSums() (*statsTable, error) {
	var highest highestPartitions
	q := cellQuestion{plan: j.plan.ForCeilings(), request: j.request}
	q.request.Step, q.request.Page.Ceilings = 0, true
	q.begin = func() func(*agg.Table) error {
		highest = highestPartitions{most: sparePartitions + partitionsEach*j.plan.Top}
		return highest.add
	}
	ranked, err := j.call.sumCells(q)
	if err != nil {
		return nil, err
	}
	var list []byte
	for _, p := range highest.kept {
		list = binary.LittleEndian.AppendUint32(list, p.number)
	}
	requests := reservation{call: j.call}
	defer requests.release()
	if len(highest.kept) < j.plan.Top || len(list)*j.call.Shards > secondCountBytes || requests.grow(len(list)*j.call.Shards) != nil {
		return nil, errManyCells
	}
	t, err := j.summedTable(msg.CellPage{Partitions: string(list)}, false)
	if err != nil {
		return nil, err
	}
	t.trim()
	if len(t.rows) < j.plan.Top || t.rows[j.plan.Top-1].results[0].Number <= float64(highest.rest) {
		t.discard()
		return nil, errManyCells
	}
	summed := t.missing
	t.missing = func(shard line.ShardID) string { return cmp.Or(ranked.missing(shard), summed(shard)) }
	t.census, t.lacksGroups = agg.MergeCensuses(ranked.census, t.census), t.lacksGroups || ranked.lacksGroups
	return t, nil
}
