package agg

import (
	"encoding/binary"
	"math"

	"github.com/shardlight/shardlight/internal/base/scan"
)

// Cells travel one after another. Their numbers are varints.
//
//	| 1, and the key after its size; or 0, for the key of the cell before | step, less that of the cell before | lines | states |

// AppendCells encodes the first cells of a list, up to a size, and returns how many. Neighbours with
// one place stay together. With atLeastOne, those of the first place are encoded whatever their size.
func (t *Table) AppendCells(dst []byte, cells []int32, maxBytes int, atLeastOne bool) (_ []byte, taken int) {
	var key string
	var step int64
	fitting := len(dst)
	for i, number := range cells {
		t.spend()
		if i%fetchAtOnce == 0 {
			t.fetch(cells[i:min(i+fetchAtOnce, len(cells))])
		}
		cell := int(number)
		if i > 0 && t.Key(cell) == key {
			dst = append(dst, 0)
		} else {
			dst = appendSized(append(dst, 1), t.Key(cell))
		}
		dst = binary.AppendUvarint(binary.AppendVarint(dst, t.Step(cell)-step), t.Lines(cell))
		dst = t.States(cell).Append(dst)
		key, step = t.Key(cell), t.Step(cell)
		if len(dst) > maxBytes && (taken > 0 || !atLeastOne) {
			break
		}
		if i+1 == len(cells) || t.Place(int(cells[i+1])) != t.Place(cell) {
			fitting, taken = len(dst), i+1
		}
	}
	return dst[:fitting], taken
}

const fetchAtOnce = 32

// fetch reads the memory of some cells, which lie far apart. Reads that do not depend on each other wait for it side by side.
func (t *Table) fetch(cells []int32) {
	var keys [fetchAtOnce]keyRef
	for i, cell := range cells {
		keys[i] = t.cells.at(int(cell)).key
	}
	for _, list := range t.states {
		list.fetch(cells)
	}
	for _, ref := range keys[:len(cells)] {
		if key := t.keys.at(ref); key != "" {
			t.fetched += key[0] + key[len(key)-1]
		}
	}
}

// Encode returns all the cells.
func (t *Table) Encode() []byte {
	cells := make([]int32, t.Len())
	for i := range cells {
		cells[i] = int32(i)
	}
	encoded, _ := t.AppendCells(nil, cells, math.MaxInt, true)
	return encoded
}

// EncodedCell is a cell that lies in its encoding.
type EncodedCell struct {
	Key    string
	Step   int64
	Lines  uint64
	States []byte
}

// CellReader reads encoded cells.
type CellReader struct {
	plan *Plan
	rest []byte
	// cell is the last one that was read.
	cell EncodedCell
}

// NewCellReader returns a reader at the first of some cells.
func (p *Plan) NewCellReader(encoded []byte) *CellReader { return &CellReader{plan: p, rest: encoded} }

// EachCell visits encoded cells, until that fails.
func (p *Plan) EachCell(encoded []byte, visit func(EncodedCell) error) error {
	for r := p.NewCellReader(encoded); len(r.rest) > 0; {
		if err := r.next(); err != nil {
			return err
		}
		if err := visit(r.cell); err != nil {
			return err
		}
	}
	return nil
}

// MergeUntil merges cells into a table until at most so many bytes are left. After a failure none are. prepare may change each cell first.
func (r *CellReader) MergeUntil(left int, into *Table, prepare func(EncodedCell) (EncodedCell, error)) (err error) {
	var room [fetchAtOnce]EncodedCell
	for len(r.rest) > left {
		cells := room[:0]
		for len(r.rest) > left && len(cells) < len(room) && err == nil {
			var cell EncodedCell
			if err = r.next(); err == nil {
				cell, err = prepare(r.cell)
			}
			cells = append(cells, cell)
		}
		if err == nil {
			err = into.mergeAll(cells)
		}
		if err != nil {
			r.rest = nil
		}
	}
	return err
}

func (r *CellReader) next() (err error) {
	c, encoded := &r.cell, r.rest[1:]
	if r.rest[0] != 0 {
		var key []byte
		key, encoded, _ = cutSized(encoded) // If that fails, there is no step.
		c.Key = scan.String(key)
	}
	distance, n := binary.Varint(encoded)
	if n <= 0 {
		return ErrMalformed
	}
	lines, m := binary.Uvarint(encoded[n:])
	if m <= 0 {
		return ErrMalformed
	}
	c.Step, c.Lines = c.Step+distance, lines
	c.States, r.rest, err = r.plan.cutStates(encoded[n+m:])
	return err
}

// Merge takes in a cell of a table with the same Plan.
func (t *Table) Merge(c EncodedCell) error {
	return t.mergeStates(t.AddLines(c.Key, c.Step, c.Lines), c.States)
}

// mergeAll is Merge for up to fetchAtOnce cells.
func (t *Table) mergeAll(cells []EncodedCell) error {
	var numbers [fetchAtOnce]int
	t.AddLinesOf(cells, numbers[:])
	for i := range cells {
		if err := t.mergeStates(numbers[i], cells[i].States); err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) mergeStates(cell int, encoded []byte) error {
	if cell == None || len(t.states) == 0 {
		return nil
	}
	states := t.States(cell)
	before := states.Bytes()
	err := states.Merge(encoded)
	t.stateBytes += states.Bytes() - before
	return err
}

// Absorb takes in the cells of a table with the same Plan.
func (t *Table) Absorb(other *Table) {
	t.cutoff.Raise(other.cutoff)
	if err := t.plan.EachCell(other.Encode(), t.Merge); err != nil {
		panic("agg: a table cannot read its own encoding: " + err.Error())
	}
}
