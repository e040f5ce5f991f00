package backup

import (
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestOnlyBatchesThatOutlivedTheDeleteAreExempt(t *testing.T) {
	whole, _ := backupOf(t, "here", []int64{10, 30, 50}, []int64{20, 40})
	first, _ := backupOf(t, "here", []int64{10, 30, 50}, nil)
	second, _ := backupOf(t, "here", nil, []int64{20, 40})
	larger, _ := backupOf(t, "here", []int64{10, 30, 50}, []int64{20, 35, 40, 60})
	foreign, _ := backupOf(t, "there", []int64{10, 30, 50}, []int64{20, 40})
	all := map[int64]int64{10: 1000, 20: 1000, 30: 1000, 40: 1000, 50: 1000}
	for name, c := range map[string]struct {
		restored *Manifest
		// arrivals are the new ones, by the old. The delete's horizon is 1,000.
		arrivals map[int64]int64
		again    []*Manifest
		leftOut  []int64
	}{
		"the same backup":         {whole, all, []*Manifest{whole}, nil},
		"its parts":               {whole, all, []*Manifest{first, second}, nil},
		"one part":                {first, all, []*Manifest{first, second}, []int64{20, 40}},
		"more batches":            {whole, all, []*Manifest{larger}, []int64{35, 60}},
		"some had not expired":    {whole, map[int64]int64{10: 1000, 20: 1000}, []*Manifest{whole}, []int64{30, 40, 50}},
		"some were not written":   {whole, map[int64]int64{20: 1000, 40: 1000}, []*Manifest{whole}, []int64{10, 30, 50}},
		"one has expired again":   {whole, map[int64]int64{10: 1000, 20: 999}, []*Manifest{whole}, []int64{10, 20, 30, 40, 50}},
		"another cluster's lines": {whole, all, []*Manifest{foreign}, []int64{10, 20, 30, 40, 50}},
	} {
		restored := new(tally)
		for _, f := range c.restored.Files {
			_ = c.restored.eachPage(f, func(p *page, _ []byte) error { // backupOf has just written it
				reply := written{Revived: map[int]int64{}}
				for i, b := range p.batches {
					reply.Revived[i] = c.arrivals[b.Arrival]
				}
				restored.add(p, nil, reply)
				return nil
			})
		}
		here := &shardmap.Map{Cluster: "here", Version: 1, Shards: []shardmap.Shard{{}}}
		here.Inherit(shardmap.Lineage{Revived: c.restored.revived(restored, "here")}, 1)
		here, err := shardmap.Decode(here.Encode())
		if err != nil {
			t.Fatal(err)
		}
		r := &restore{info: clusterInfo{Cluster: "here", DeletedBefore: 1000, Lineage: &here.Lineage}}
		if err := r.findPurged(c.again, r.withKnown([]shardmap.Arrivals{{Cluster: "there", Until: 1000}})); err != nil {
			t.Fatal(err)
		}
		var got []int64
		for _, m := range c.again {
			_ = m.eachBatch(func(line.ShardID) bool { return true }, func(b *line.Batch) { // likewise
				if slices.ContainsFunc(r.purged[m], func(s shardmap.Arrivals) bool { return s.Has(0, b.Arrival) }) {
					got = append(got, b.Arrival)
				}
			})
		}
		slices.Sort(got)
		if !slices.Equal(got, c.leftOut) {
			t.Errorf("%s: left out %v, and not %v", name, got, c.leftOut)
		}
	}
}
