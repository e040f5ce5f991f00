package segment

import (
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// grid adds up the lines of a count with few steps and values, as a page's histogram is. It takes no hash and no
// allocation for a cell, and each table has mostly the same cells. What does not fit it goes to Counts.Buckets.
type grid struct {
	// start is that of the first step. steps is 0 if the count has no grid.
	start, step int64
	steps       int
	// lines has a row of steps for each of the values, whose Time is 0.
	values []Bucket
	lines  []uint64
}

const maxGridSteps, maxGridValues, usualGridValues = 256, 64, 5

// AllowRows lets a count of one Union, with this range and no Stats, give Rows in place of Buckets.
func (c *Counts) AllowRows(from, to int64) { c.grid = newGrid(from, to, c.Step) }

func newGrid(from, to, step int64) grid {
	switch {
	case step == 0:
		return grid{steps: 1}
	case step < 0 || from >= to || from < math.MinInt64/4 || to > math.MaxInt64/4 || step > math.MaxInt64/4:
		return grid{}
	}
	start := table.StepStart(from, step)
	if steps := (to-1-start)/step + 1; steps <= maxGridSteps {
		return grid{start: start, step: step, steps: int(steps)}
	}
	return grid{}
}

// rowOf returns the lines of a value by step, or nil if there is no room for it. It copies the value, if that is new.
func (g *grid) rowOf(b Bucket) []uint64 {
	at := slices.Index(g.values, b)
	if at < 0 {
		if g.steps == 0 || len(g.values) == maxGridValues || len(b.Value) > shortValue {
			return nil
		}
		if g.values == nil {
			g.values, g.lines = make([]Bucket, 0, usualGridValues), make([]uint64, 0, usualGridValues*g.steps)
		}
		at, b.Value = len(g.values), strings.Clone(b.Value)
		g.values, g.lines = append(g.values, b), append(g.lines, make([]uint64, g.steps)...)
	}
	return g.row(at)
}

func (g *grid) row(at int) []uint64 { return g.lines[at*g.steps:][:g.steps] }

// addCells adds the cells of one value.
func (c *Counts) addCells(b Bucket, cells []cell) {
	if row := c.grid.rowOf(b); row != nil {
		for _, cell := range cells {
			row[(cell.time-c.grid.start)/max(c.grid.step, 1)] += uint64(cell.lines)
		}
		return
	}
	b.Value = c.own(b.Value)
	for _, cell := range cells {
		b.Time = cell.time
		add(&c.Buckets, b, uint64(cell.lines))
	}
}

// absorbGrid adds that of a count of other sources.
func (c *Counts) absorbGrid(other *grid) {
	for at, b := range other.values {
		row := c.grid.rowOf(b)
		if row == nil {
			other.addRowTo(&c.Buckets, at)
			continue
		}
		for step, lines := range other.row(at) {
			row[step] += lines
		}
	}
}

func (g *grid) addRowTo(buckets *map[Bucket]uint64, at int) {
	b := g.values[at]
	for step, lines := range g.row(at) {
		if lines > 0 {
			b.Time = g.start + int64(step)*g.step
			add(buckets, b, lines)
		}
	}
}

// settleGrid moves the grid to the buckets, if there are any, since one value may be in both.
func (c *Counts) settleGrid() {
	if len(c.Buckets) == 0 {
		return
	}
	for at := range c.grid.values {
		c.grid.addRowTo(&c.Buckets, at)
	}
	c.grid = grid{}
}

// Rows yields each value that a finished count has kept out of Buckets, with the start of its first step, and its lines in each step.
func (c *Counts) Rows() iter.Seq2[Bucket, []uint64] {
	return func(yield func(Bucket, []uint64) bool) {
		for at, b := range c.grid.values {
			b.Time = c.grid.start
			if !yield(b, c.grid.row(at)) {
				return
			}
		}
	}
}
