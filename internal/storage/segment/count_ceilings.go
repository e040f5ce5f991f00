package segment

import (
	"math/bits"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// codedCeilings is the work that is left on the rows whose codes say all that their partitions' ceilings need. No key is spelled if its hash is kept.
type codedCeilings struct {
	// The rows before lane are done.
	rows rowset.Set
	lane int
	// hashes has those of the By field's entries.
	hashes []uint64
	// These three are memory to use again.
	partitions, codes []uint32
	numbers           []float64
}

// beginCeilings returns nil if no row has a value to sum.
func (n *counter) beginCeilings(c table.Cursor, rows rowset.Set) *codedCeilings {
	stats := n.counts.Stats
	in := stats.Inputs[0]
	if columnOrNone(c, stats.Fields[in.Field]) == noColumn {
		return nil
	}
	s := &codedCeilings{rows: append(rowset.Set(nil), rows...)}
	for i := 0; in.Condition != agg.None && i < len(rows); i++ {
		s.rows[i] &= n.met[in.Condition][i]
	}
	if column := columnOrNone(c, stats.Fields[0]); column != noColumn {
		s.hashes = hashesOfRows(c, column, s.rows)
	}
	return s
}

// addCodedCeilings takes some of those rows.
func (n *counter) addCodedCeilings(c table.Cursor) {
	s, by, summed := n.ceilings, n.columns[0].column, &n.columns[n.counts.Stats.Inputs[0].Field]
	s.partitions, s.codes = s.partitions[:0], s.codes[:0]
	var keys, codes packed.Values
	for rows := 0; s.lane < len(s.rows) && rows < rowsPerStep(n.table.Info()); s.lane++ {
		mask := s.rows[s.lane]
		if mask == 0 {
			continue
		}
		rows += bits.OnesCount64(mask)
		laneCodes(c, summed.column, s.lane, mask, &codes)
		if by != noColumn {
			laneCodes(c, by, s.lane, mask, &keys)
		}
		for ; mask != 0; mask &= mask - 1 {
			if bit := bits.TrailingZeros64(mask) & 63; codes[bit] != 0 {
				s.partitions, s.codes = append(s.partitions, uint32(keys[bit])), append(s.codes, uint32(codes[bit]))
			}
		}
	}
	for i, key := range s.partitions {
		s.partitions[i] = agg.AbsentPartition
		if key != 0 {
			s.partitions[i] = agg.PartitionOf(s.hashes[key-1])
		}
	}
	f, census, kept := summed.read(c, s.codes), n.counts.censusOf(0), s.partitions[:0]
	s.numbers = s.numbers[:0]
	for i, partition := range s.partitions {
		value := f.values[f.numbers[i]]
		census.Note(value)
		if number, ok := value.Number(); ok && number >= 0 {
			kept, s.numbers = append(kept, partition), append(s.numbers, number)
		}
	}
	n.counts.Cells.RaiseCeilings(kept, s.numbers)
	if s.lane == len(s.rows) {
		n.ceilings = nil
	}
}

// addCeilings is addValues for statistics that find ceilings.
func (n *counter) addCeilings(c table.Cursor, rows []uint32, fields []fieldValues, diverted bool) {
	in, origins := n.counts.Stats.Inputs[0], make([]table.Origin, len(rows))
	c.Origins(rows, origins)
	for i, row := range rows {
		value := fields[in.Field].values[fields[in.Field].numbers[i]]
		if value == nil || !n.meets(in, row) {
			continue
		}
		n.counts.censusOf(0).Note(value)
		number, ok := value.Number()
		if !ok || number < 0 {
			continue
		}
		partition, into := agg.AbsentPartition, n.counts.Cells
		if key := fields[0].values[fields[0].numbers[i]]; key != nil {
			partition = agg.PartitionOf(key.Hash())
		}
		if diverted {
			into = n.divertedCounts(c, origins[i].Batch).Cells
		}
		before := into.Bytes()
		into.RaiseCeilings([]uint32{partition}, []float64{number})
		if diverted {
			n.counts.DivertedBytes += into.Bytes() - before
		}
	}
}
