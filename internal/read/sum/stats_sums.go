package sum

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// The highest sums of very many groups take two rounds. The first adds up the ceilings of the groups' partitions, as in
// agg/ceilings.go. The second sums the groups of the highest partitions. See journal/queries/statistics-rankings.md.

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

func (h *highestPartitions) reset() { h.kept, h.rest = nil, 0 }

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

// byCeilings is the strategy that sums only the highest partitions. It does not suit unless its rows lie above the ceilings of all the others.
type byCeilings struct{ job *statsJob }

func (s byCeilings) first() (*pass, error) {
	highest := &highestPartitions{most: sparePartitions + partitionsEach*s.job.plan.Top}
	p := &pass{request: s.job.request, plan: s.job.plan.ForCeilings(), cells: highest}
	p.request.Step, p.request.Page.Ceilings = 0, true
	p.then = func(ranked outcome) (*pass, error) { return s.choose(highest, ranked) }
	return p, nil
}

func (s byCeilings) choose(highest *highestPartitions, ranked outcome) (*pass, error) {
	top := s.job.plan.Top
	if len(highest.kept) < top {
		return nil, errManyCells
	}
	var list []byte
	for _, p := range highest.kept {
		list = binary.LittleEndian.AppendUint32(list, p.number)
	}
	t := s.job.newTable()
	return t.ofCells(msg.CellPage{Partitions: string(list)}, func() (*pass, error) {
		t.trim()
		if len(t.rows) < top || t.rows[top-1].results[0].Number <= float64(highest.rest) {
			t.reset()
			return nil, errManyCells
		}
		t.census = agg.MergeCensuses(ranked.census, t.census)
		return nil, nil
	}), nil
}
