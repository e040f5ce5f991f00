package block

import (
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/query"
)

// assembly is a block under construction, in buffers that are used again. Both
// Build and Merge add to it group by group, and within a group part by part.
type assembly struct {
	names, patterns interner
	// shapes numbers the groups. A shape is a group's kin, then each part's name
	// and number of slots.
	shapes interner
	shape  []byte

	commons []Common
	groups  []Group
	parts   []Part
	choices []uint32
	columns []Column
	data    []byte

	// chosen maps a pattern to its latest index in choices, plus 1.
	chosen []uint32
}

func (a *assembly) reset() {
	a.names.reset()
	a.patterns.reset()
	a.shapes.reset()
	a.names.intern(query.MessageField)
	a.commons, a.groups, a.parts, a.choices = a.commons[:0], a.groups[:0], a.parts[:0], a.choices[:0]
	a.columns, a.data, a.chosen = a.columns[:0], a.data[:0], a.chosen[:0]
}

const shapeKinBytes, shapePartBytes = 2, 5

func (a *assembly) beginShape(kin uint16) { a.shape = append(a.shape[:0], byte(kin), byte(kin>>8)) }

func (a *assembly) addToShape(name uint32, slots uint8) {
	a.shape = append(a.shape, byte(name), byte(name>>8), byte(name>>16), byte(name>>24), slots)
}

func (a *assembly) endShape() uint32 { return a.shapes.intern(AsString(a.shape)) }

// addGroup adds the next group, and its parts with no choices or columns yet.
func (a *assembly) addGroup(shapeNumber uint32, lines int) *Group {
	shape := a.shapes.At(shapeNumber)
	g := Group{FirstPart: uint32(len(a.parts)), kin: uint16(shape[0]) | uint16(shape[1])<<8}
	if len(a.groups) > 0 {
		g.Start = a.groups[len(a.groups)-1].End
	}
	for shape = shape[shapeKinBytes:]; shape != ""; shape = shape[shapePartBytes:] {
		name := uint32(shape[0]) | uint32(shape[1])<<8 | uint32(shape[2])<<16 | uint32(shape[3])<<24
		a.parts = append(a.parts, Part{Name: name, Group: uint32(len(a.groups)), Slots: shape[4]})
	}
	g.End, g.EndPart = g.Start+uint32(lines), uint32(len(a.parts))
	a.groups = append(a.groups, g)
	return &a.groups[len(a.groups)-1]
}

func (a *assembly) beginPart(p *Part) {
	p.firstChoice, p.endChoice, p.firstColumn = uint32(len(a.choices)), uint32(len(a.choices)), uint32(len(a.columns))
}

// choose returns a pattern's index among the choices of the latest part.
func (a *assembly) choose(p *Part, pattern uint32) uint32 {
	for int(pattern) >= len(a.chosen) {
		a.chosen = append(a.chosen, 0)
	}
	if a.chosen[pattern] <= p.firstChoice {
		a.choices = append(a.choices, pattern)
		p.endChoice++
		a.chosen[pattern] = p.endChoice
	}
	return a.chosen[pattern] - 1 - p.firstChoice
}

// addColumn adds a column, and returns its planes for the caller to fill.
func (a *assembly) addColumn(sample uint64, varying uint8, lines int) []byte {
	start, size := len(a.data), lines*bits.OnesCount8(varying)
	a.columns = append(a.columns, Column{sample &^ byteMasks[varying], uint32(start), varying})
	a.data = slices.Grow(a.data, size)[:start+size]
	return a.data[start:]
}

// complete gives b a copy of what was assembled.
func (a *assembly) complete(b *Block, rows *Rows) {
	b.Names, b.Patterns = a.names.clone(), a.patterns.clone()
	b.Commons, b.Groups, b.Parts = slices.Clone(a.commons), slices.Clone(a.groups), slices.Clone(a.parts)
	b.choices, b.columns = slices.Clone(a.choices), slices.Clone(a.columns)
	b.setData(a.data)
	b.rows.Store(rows)
	b.finish()
}
