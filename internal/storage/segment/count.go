package segment

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// counter counts one table. Its first step tallies the matches by code, and
// the later ones spell those codes, and take the rows that no code describes.
type counter struct {
	table  table.Table
	plan   *Plan
	span   table.Span
	counts *Counts
	// implied, unless it is zero, is the field that the plan's one stage gives every match which lacks it. See count_datasets.go.
	implied line.Field

	// likelyRows, unless it is 0, is about how many rows fill a step. See count_step.go.
	likelyRows int

	tallied bool
	// found has all the matches.
	found  rowset.Frozen
	column int
	cells  []cell
	// Of the matches whose codes say all that the count's Stats need, tallies has the sums.
	// If they make too many groups for that, coded lists them, read has those whose codes have been read, and columns spells the codes.
	tallies *codedStats
	coded   []uint32
	read    codedRows
	columns []codedColumn
	// wanted and keys are memory that addValues uses again.
	wanted []agg.EncodedCell
	keys   []byte
	// ceilings takes the place of tallies and coded if the Stats find those.
	ceilings *codedCeilings
	// leadFilter serves Cells that have a Leading.
	leadFilter leadFilter
	// rare are the matches that have a field among their rare ones or from a stage, and diverted those in diverted batches.
	rare, diverted []uint32
	// met has, for each condition of the Stats, the matches that meet it.
	met []rowset.Set
	// listed has the place in counts.Diverted of each diverted batch.
	listed map[uint32]int
	// spelling is memory for addCells.
	spelling struct {
		codes  [16]uint32
		values [16]string
		text   []byte
	}
}

func (s source) Count(p *Plan, from, to int64, c *Counts) Counter {
	if c.Templates != nil {
		return s.countTemplates(p, from, to, c)
	}
	n := c.closed
	if n == nil {
		n = new(counter)
	}
	*n, c.closed = counter{table: s.table, plan: p, span: table.Span{First: from, Last: to - 1}, counts: c}, nil
	n.tallied = from >= to || s.Info().Lines == 0 || !s.Info().Spans.Overlaps(from, to-1) || c.OnlyDiverted && s.Info().Diverted == 0 && p.rehoming == nil
	if !n.tallied && p.onlyGoesByItsStage(c) {
		return n.withoutStage()
	}
	return n
}

func (n *counter) Close() { n.counts.closed = n }

func (n *counter) finished() bool {
	return n.tallied && n.tallies == nil && n.ceilings == nil && len(n.cells)+len(n.coded)+len(n.read.rows)+len(n.rare)+len(n.diverted) == 0
}

func (n *counter) Next() (done bool, err error) {
	if n.finished() {
		return true, nil
	}
	err = table.Use(n.table, n.plan.pause, func(c table.Cursor, sets *rowset.Arena) {
		if !n.tallied {
			n.tally(c, sets)
			n.tallied = true
		}
		switch {
		case n.counts.Stats != nil:
			n.addStats(c)
		case len(n.cells) > 0:
			n.addCells(c)
		case len(n.rare) > 0:
			n.addRare(c)
		case len(n.diverted) > 0:
			n.addDiverted(c)
		}
	})
	return err == nil && n.finished(), err
}

// noColumn stands for the column of a count that has no field, or whose field has none.
const noColumn = -1

func (n *counter) tally(c table.Cursor, sets *rowset.Arena) {
	found := n.plan.match(n.table, c, sets, n.span, true)
	if n.counts.Stats == nil {
		var apart rowset.Frozen
		found, apart = n.plan.ownRows(n.table, c, sets, found, n.counts.Folded, n.counts.Omitted)
		n.diverted = apart.List()
	}
	if found.Count() == 0 || n.counts.OnlyDiverted {
		return
	}
	n.found = found
	asked := tallyKey{step: n.counts.Step, by: n.counts.By}
	if n.counts.Stats == nil && n.counts.Sieve == nil && arraysBefore(c, asked.by) == nil && n.tallyFrozen(c, asked) {
		return
	}
	lines := int(n.table.Info().Lines)
	rows := found.Thaw(sets, lines)
	if n.counts.Stats != nil {
		n.counts.Lines += uint64(found.Count())
		n.meetConditions(c, sets, rows)
	}
	setAside := func(find func(live, out rowset.Set)) []uint32 {
		aside := sets.New(lines)
		find(rows, aside)
		if aside.Empty() {
			return nil
		}
		rows = sets.Clone(rows)
		rows.AndNot(aside)
		return aside.AppendTo(nil)
	}
	if n.counts.Stats != nil && n.plan.mayDivert(n.table, c) {
		kept, apart := n.plan.divide(n.table, c, sets, rows, n.counts.Folded, n.counts.Omitted)
		rows = kept
		n.diverted = setAside(apart)
	}
	n.column = noColumn
	fields := n.counts.fields()
	if n.implied.Name == query.ClusterField && columnOrNone(c, query.ClusterField) != noColumn { // The stage replaces those values.
		n.implied = line.Field{}
	}
	if n.implied.Name == "" && slices.ContainsFunc(fields, n.plan.query.MayMake) || n.counts.Stats != nil && slices.Contains(n.plan.conditions, nil) {
		n.rare = listRows(rows)
		return
	}
	for _, name := range fields {
		if arrays := arraysBefore(c, name); arrays != nil && n.counts.entersArrays() {
			n.rare = append(n.rare, setAside(func(live, out rowset.Set) {
				copy(out, live)
				arrays.filter(c, sets, out)
			})...)
		}
		if name != query.MessageField && table.MayBeRare(c.Columns(), name) {
			n.rare = append(n.rare, setAside(func(live, out rowset.Set) { c.WithRare(name, live, out) })...)
		}
	}
	if n.counts.Stats != nil {
		n.beginStats(c, sets, rows)
		slices.Sort(n.rare)
		return
	}
	if by := n.counts.By; by != "" {
		if column, ok := table.ColumnOf(c, by); ok {
			n.column = column
		}
	}
	if n.counts.Sieve != nil && n.column != noColumn {
		n.cells = n.siftedCells(c, sets, rows)
		return
	}
	n.cells = n.cellsOf(c, sets, rows, asked, n.column)
}

// addCells spells the codes of some cells, and adds those cells to the count.
func (n *counter) addCells(c table.Cursor) {
	if n.addCellsByDictionary(c) {
		return
	}
	if n.counts.Buckets == nil && n.counts.Step > 0 && n.counts.grid.steps == 0 {
		// The other tables will mostly have the same few values, at the range's other steps.
		const usualSteps, usualValues = 64, 4
		steps := min(uint64(n.span.Last-n.span.First)/uint64(n.counts.Step), usualSteps)
		n.counts.expect(int(steps) * min(int(n.cells[len(n.cells)-1].code-n.cells[0].code)+1, usualValues, len(n.cells)/2))
	}
	codes, values := &n.spelling.codes, &n.spelling.values
	atOnce := table.FewAtOnce(c, min(len(codes), n.mostRows()))
	for spelled, bytes := 0, 0; len(n.cells) > 0 && spelled < maxStepValues && bytes < maxMadeBytes; {
		distinct := codes[:0]
		for i := 0; i < len(n.cells) && len(distinct) < atOnce; i++ {
			if i == 0 || n.cells[i].code != n.cells[i-1].code {
				distinct = append(distinct, n.cells[i].code)
			}
		}
		if n.column != noColumn {
			n.spelling.text = n.spelling.text[:0]
			c.Values(n.column, distinct, values[:len(distinct)], &n.spelling.text)
		}
		for i, code := range distinct {
			b := Bucket{Value: n.implied.Value, Absent: code == 0 && n.counts.By != "" && n.implied.Name == ""}
			if code != 0 {
				b.Value = agg.GroupOf(n.counts.By, values[i])
			}
			count := 1
			for count < len(n.cells) && n.cells[count].code == code {
				count++
			}
			n.counts.addCells(b, n.cells[:count])
			n.cells, spelled = n.cells[count:], spelled+count
			bytes += len(b.Value)
		}
	}
}

// addCellsByDictionary is addCells for a count with no steps, if the column's values are at hand. It reports whether that is so.
func (n *counter) addCellsByDictionary(c table.Cursor) bool {
	dictionaries, ok := c.(table.Dictionaries)
	if !ok || n.column == noColumn || n.counts.Step != 0 || n.implied.Name != "" || agg.FoldsCase(n.counts.By) {
		return false
	}
	values := dictionaries.Dictionary(n.column)
	if values == nil {
		return false
	}
	some := n.cells[:min(len(n.cells), maxStepValues)]
	n.cells = n.cells[len(some):]
	if some[0].code == 0 {
		add(&n.counts.Buckets, Bucket{Absent: true}, uint64(some[0].lines))
		some = some[1:]
	}
	n.counts.sums.add(values, some)
	n.counts.settleIfDue()
	return true
}

func listRows(rows rowset.Set) []uint32 { return rows.AppendTo(make([]uint32, 0, rows.Count())) }

// addDiverted takes some of the rows of diverted batches.
func (n *counter) addDiverted(c table.Cursor) {
	rows := n.nextRows(n.diverted)
	origins, buckets := make([]table.Origin, len(rows)), make([]Bucket, len(rows))
	c.Origins(rows, origins)
	for i, o := range origins {
		buckets[i] = Bucket{Time: table.StepStart(o.Time, n.counts.Step), Absent: n.counts.By != ""}
	}
	taken := n.readFields(c, rows, func(i, _ int, value string) {
		buckets[i].Value, buckets[i].Absent = strings.Clone(agg.GroupOf(n.counts.By, value)), false
	})
	n.diverted = n.diverted[taken:]
	for i, o := range origins[:taken] {
		n.counts.addDiverted(n.divertedCounts(c, o.Batch), buckets[i], 1)
	}
}

func (n *counter) divertedCounts(c table.Cursor, batch uint32) *DivertedCounts {
	place, ok := n.listed[batch]
	if !ok {
		if n.listed == nil {
			n.listed = map[uint32]int{}
		}
		b := n.plan.batch(c, batch)
		place = len(n.counts.Diverted)
		n.listed[batch] = place
		n.counts.Diverted = append(n.counts.Diverted, DivertedCounts{BatchRef: b.BatchRef, Home: b.Home})
		if n.counts.Stats != nil {
			const tableBytes = 512
			n.counts.Diverted[place].Cells = n.counts.Stats.NewTable()
			n.counts.DivertedBytes += tableBytes
		}
	}
	return &n.counts.Diverted[place]
}
