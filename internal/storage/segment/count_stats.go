package segment

import (
	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// fieldValues is one field's values for some rows. Rows with the same number have the same value, and 0 stands for none.
type fieldValues struct {
	numbers []uint32
	values  []*agg.Value // by number
}

// addStats takes some of the rows that are left, and adds them to their buckets' counts and states.
func (n *counter) addStats(c table.Cursor) {
	switch {
	case n.tallies != nil:
		n.addCoded(c)
	case len(n.coded) > 0:
		rows := n.takeRows(&n.coded)
		n.addValues(c, rows, n.valuesByCode(c, rows), false)
	case len(n.rare) > 0:
		rows := n.takeRows(&n.rare)
		n.addValues(c, rows, n.valuesByText(c, rows), false)
	case len(n.diverted) > 0:
		rows := n.takeRows(&n.diverted)
		n.addValues(c, rows, n.valuesByText(c, rows), true)
	}
}

// valuesByCode reads rows that have each field in its own column, if at all.
func (n *counter) valuesByCode(c table.Cursor, rows []uint32) []fieldValues {
	if n.columns == nil {
		for field := range n.counts.Stats.Fields {
			n.columns = append(n.columns, newCodedColumn(c, n.counts.Stats, field))
		}
	}
	fields := make([]fieldValues, len(n.columns))
	for i := range fields {
		fields[i] = n.columns[i].read(c, rows)
	}
	return fields
}

// valuesByText reads any rows.
func (n *counter) valuesByText(c table.Cursor, rows []uint32) []fieldValues {
	names := n.counts.fields()
	fields, texts := make([]fieldValues, len(names)), make([]intern.Table, len(names))
	for i := range fields {
		fields[i].numbers = make([]uint32, len(rows))
	}
	n.plan.readFields(c, names, rows, func(i, field int, text string) {
		number, _ := texts[field].Add(agg.GroupOf(names[field], text))
		fields[field].numbers[i] = uint32(number + 1)
	})
	for i := range fields {
		values := make([]agg.Value, texts[i].Len())
		fields[i].values = make([]*agg.Value, 1, 1+len(values))
		for k := range values {
			values[k].Text = texts[i].At(k)
			fields[i].values = append(fields[i].values, &values[k])
		}
	}
	return fields
}

// addRare takes some of the rows of a count by one field that no code describes, and looks up each of their buckets once.
func (n *counter) addRare(c table.Cursor) {
	rows := n.takeRows(&n.rare)
	counts, f, groups := n.counts, n.valuesByText(c, rows)[0], newGroups(len(rows))
	groups.divide(f.numbers, len(f.values))
	origins := make([]table.Origin, len(rows))
	if counts.Step != 0 {
		c.Origins(rows, origins)
		groups.divideBy(func(i int) int64 { return table.StepStart(origins[i].Time, counts.Step) })
	}
	for group, lines := range groups.sizes() {
		first := groups.first[group]
		value := f.values[f.numbers[first]]
		b := Bucket{Time: table.StepStart(origins[first].Time, counts.Step), Absent: value == nil}
		if value != nil {
			if counts.sifts(value.Text, uint32(lines)) {
				continue
			}
			b.Value = counts.own(value.Text)
		}
		add(&counts.Buckets, b, lines)
	}
}

// addValues divides rows into the groups that share a bucket, so that each bucket is looked up once.
func (n *counter) addValues(c table.Cursor, rows []uint32, fields []fieldValues, diverted bool) {
	counts, stats := n.counts, n.counts.Stats
	groups := newGroups(len(rows))
	for _, f := range fields[:len(stats.By)] {
		groups.divide(f.numbers, len(f.values))
	}
	var origins []table.Origin
	if counts.Step != 0 || diverted {
		origins = make([]table.Origin, len(rows))
		c.Origins(rows, origins)
		groups.divideBy(func(i int) int64 { return table.StepStart(origins[i].Time, counts.Step) })
	}
	bytes := &counts.StateBytes
	if diverted {
		bytes = &counts.DivertedBytes
		groups.divideBy(func(i int) int64 { return int64(origins[i].Batch) })
	}

	states := make([]agg.States, len(groups.first))
	var key []byte
	for group, lines := range groups.sizes() {
		first := groups.first[group]
		key = key[:0]
		for _, f := range fields[:len(stats.By)] {
			key = agg.AppendKey(key, f.values[f.numbers[first]])
		}
		if !diverted && counts.sifts(scan.String(key), uint32(lines)) {
			continue
		}
		b := Bucket{Value: string(key)}
		if counts.Step != 0 {
			b.Time = table.StepStart(origins[first].Time, counts.Step)
		}
		all := &counts.States
		if diverted {
			share := n.divertedCounts(c, origins[first].Batch)
			counts.addDiverted(share, b, lines)
			all = &share.States
		} else {
			b.Value = counts.own(b.Value)
			add(&counts.Buckets, b, lines)
		}
		var isNew bool
		states[group], isNew = counts.statesOf(all, b)
		if !isNew {
			*bytes -= states[group].Bytes()
		}
	}
	n.addToStates(groups.of, states, fields)
	for _, s := range states {
		*bytes += s.Bytes()
	}
}

// addToStates gives each row's values to the states of its group, if it has any.
func (n *counter) addToStates(groupOf []uint32, states []agg.States, fields []fieldValues) {
	for slot, input := range n.counts.Stats.Inputs {
		f, census := fields[input], n.counts.censusOf(slot)
		for i, number := range f.numbers {
			if number != 0 && states[groupOf[i]] != nil {
				states[groupOf[i]][slot].Add(f.values[number], 1)
				census.Note(f.values[number])
			}
		}
	}
}
