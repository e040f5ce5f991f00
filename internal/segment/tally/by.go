package tally

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/rowset"
)

// countBy counts the set's lines by their values of a field that some have.
func (t *Tally) countBy(name uint32) error {
	t.batches = t.batches[:0]
	common := false
	for batch := range t.Headers {
		v := value{pattern: absent}
		for _, c := range t.CommonsOf(batch) {
			if c.Name == name {
				v.pattern, common = c.Pattern, true
			}
		}
		t.batches = append(t.batches, v)
	}
	if t.rows == nil && !slices.Contains(t.batches, value{pattern: absent}) && t.set.Count() == t.Lines {
		for batch, v := range t.batches {
			t.add(v, int(t.Spans[batch+1].Row-t.Spans[batch].Row))
		}
		return nil
	}
	for i := range t.Groups {
		g := &t.Groups[i]
		start, end := int(g.Start), int(g.End)
		if !t.set.AnyIn(start, end) {
			continue
		}
		var err error
		parts := t.Parts[g.FirstPart:g.EndPart]
		if at := slices.IndexFunc(parts, func(p block.Part) bool { return p.Name == name }); at >= 0 {
			err = t.countPart(&parts[at], start, end)
		} else if common {
			err = t.countCommon(start, end)
		} else {
			t.countRange(value{pattern: absent}, start, end)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// countCommon counts a group's lines by their batches' values. Within a group,
// the lines of one batch are side by side.
func (t *Tally) countCommon(start, end int) error {
	rows, err := t.Rows()
	if err != nil {
		return err
	}
	batch, run := 0, 0
	for place := range t.set.In(start, end) {
		row := uint32(rows.Row[place])
		if row >= t.Spans[batch+1].Row || t.rows != nil && !t.step.has(rows.Times[place]) {
			t.add(t.batches[batch], run)
			if batch, run = t.BatchOf(int(row)), 0; t.rows != nil && !t.step.has(rows.Times[place]) {
				t.step = t.spec.stepAt(rows.Times[place])
			}
		}
		run++
	}
	t.add(t.batches[batch], run)
	return nil
}

func (t *Tally) countPart(p *block.Part, start, end int) error {
	if err := t.LoadChoices(p); err != nil {
		return err
	}
	choices := t.Choices(p)
	if len(choices) == 1 && p.Slots == 0 {
		t.countRange(value{pattern: choices[0]}, start, end)
		return nil
	}
	cells, err := t.Cells(p)
	if err != nil {
		return err
	}
	if t.rows == nil && p.Slots <= 1 && t.set.CountIn(start, end) > cells.Lines/16 && t.countShorts(choices, &cells, start) {
		return nil
	}
	for place := range t.set.In(start, end) {
		v := value{pattern: choices[cells.Get(0, place-start)]}
		if p.Slots == 1 {
			v.cell = cells.Get(1, place-start)
		} else if p.Slots > 1 {
			t.reader.Reset()
			if v = t.number(t.reader.Value(&t.View, p, &cells, place-start)); t.tooLong() {
				return ErrTooLong
			}
		}
		t.countLine(v, place)
	}
	return nil
}

// countShorts counts a part in which a line's cell and choice fit 16 bits between
// them, as those of statuses and services do. It reports whether this is one.
func (t *Tally) countShorts(choices []uint32, cells *block.Cells, start int) bool {
	cellBits := 0
	if len(cells.Columns) > 1 {
		cellBits = bits.Len64(cells.Columns[1].Ceiling())
	}
	if cellBits+bits.Len(uint(len(choices)-1)) > 16 {
		return false
	}
	if t.byShort == nil {
		t.byShort = new([1 << 16]uint32)
	}
	t.shorts = cells.Shorts(t.shorts, min(cellBits, 1))
	if cellBits > 0 && len(choices) > 1 {
		t.chosen = cells.Shorts(t.chosen, 0)
		for i, choice := range t.chosen[:cells.Lines] {
			t.shorts[i] |= choice << (cellBits & 15)
		}
	}
	// The distinct numbers gather at the front, behind the line being read.
	shorts, counts, distinct := t.shorts, t.byShort, 0
	for place := range t.set.In(start, start+cells.Lines) {
		n := shorts[place-start]
		if counts[n]++; counts[n] == 1 {
			shorts[distinct] = n
			distinct++
		}
	}
	for _, n := range shorts[:distinct] {
		t.add(value{uint64(n) & rowset.Low(cellBits), choices[n>>cellBits]}, int(counts[n]))
		counts[n] = 0
	}
	return true
}

// number returns the value that stands for some text.
func (t *Tally) number(text string) value {
	n, ok := t.numbers[text]
	if !ok {
		if t.numbers == nil {
			t.numbers = map[string]uint64{}
		}
		n, t.spelled = uint64(len(t.spelled)), append(t.spelled, strings.Clone(text))
		t.numbers[t.spelled[n]], t.bytes = n, t.bytes+len(text)
	}
	return value{pattern: spelled, cell: n}
}
