package agg

import (
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/query"
)

// Table sums cells. A cell is the lines of one group in one step of time, with their states. Nodes sum lines in
// a Table, and gateways sum the nodes' cells, or the rows of an earlier stage.
//
// Cells are numbered from 0. They lie in a few large lists, so the collector has little to do for a million of them.
type Table struct {
	// The table takes only the cells with From <= place < To, and if Only is set, only those of its keys.
	From, To Place
	Only     map[string]bool
	// Partitions, if set, has those of the only groups that it takes.
	Partitions *PartitionSet
	// Leading lets the table drop the groups that cannot lead.
	Leading Leading
	// Pause, if set, is called every so often during long work.
	Pause func()
	// Tracked, if set, lists cells by their numbers, which Keep brings up to date. One that is dropped becomes None.
	Tracked *[]int

	plan   *Plan
	cells  chunked[tableCell]
	keys   keyStore
	states []stateList
	// slots is a hash table, with open addressing. Each used slot has a slotHash above a cell's number plus one.
	slots      []uint64
	stateBytes int
	work       int
	// floor has been reached by Leading.Groups groups. trimmed is how many cells the last Trim left.
	floor   Floor
	trimmed int
	cutoff  Cutoff
	// blocks, if set, has the cell of each block of ceilings, plus one, or else 0.
	blocks []int32
	// gathered is the memory of the last result of States.
	gathered States
	// fetched only keeps the compiler from dropping the reads of fetch.
	fetched byte
}

type tableCell struct {
	step  int64
	lines uint64
	key   keyRef
	hash  uint32
}

// cellBytes is the memory of a tableCell and its share of the slots.
const cellBytes = 32 + 24

// NewTable returns an empty table that takes every cell.
func (p *Plan) NewTable() *Table {
	t := &Table{To: LastPlace, plan: p}
	for _, slot := range p.slots {
		t.states = append(t.states, slot.newList())
	}
	return t
}

// Blank returns an empty table that takes the same cells as t. It has no Pause.
func (t *Table) Blank() *Table {
	blank := t.plan.NewTable()
	blank.From, blank.To, blank.Only, blank.Partitions, blank.Leading = t.From, t.To, t.Only, t.Partitions, t.Leading
	return blank
}

// Len returns the number of cells.
func (t *Table) Len() int { return t.cells.length }

// Bytes is about the table's memory.
func (t *Table) Bytes() int { return t.Len()*cellBytes + t.keys.bytes + t.stateBytes }

// CellBytes is about the memory of one cell.
func (t *Table) CellBytes(cell int) int { return cellBytes + len(t.Key(cell)) + t.States(cell).Bytes() }

// All yields each cell, and pauses now and then.
func (t *Table) All(yield func(cell int) bool) {
	for cell := 0; cell < t.Len() && yield(cell); cell++ {
		t.spend()
	}
}

func (t *Table) spend() {
	const pauseEvery = 512
	t.work++
	if t.work%pauseEvery == 0 && t.Pause != nil {
		t.Pause()
	}
}

// Key returns that of a cell's group. It keeps some of the table's memory alive.
func (t *Table) Key(cell int) string { return t.keys.at(t.cells.at(cell).key) }

// Step returns that of a cell.
func (t *Table) Step(cell int) int64 { return t.cells.at(cell).step }

// Lines returns the number of a cell's lines.
func (t *Table) Lines(cell int) uint64 { return t.cells.at(cell).lines }

func slotHash(hash uint32, step int64) uint64 {
	return uint64(hash) ^ uint64(step)*0x9e3779b97f4a7c15>>32
}

// AddLines counts lines in a cell, and returns its number, or None if the table does not take it. It copies the key.
func (t *Table) AddLines(key string, step int64, lines uint64) int {
	return t.addHashed(hashOf(key), key, step, lines)
}

func hashOf(key string) uint32 { return uint32(xxh3.HashString(key)) }

// AddLinesOf is AddLines for each of some cells, and sets their numbers. It ignores their States.
// A large table's slots are not in the processor's cache, so it fetches several side by side.
func (t *Table) AddLinesOf(cells []EncodedCell, numbers []int) {
	var hashes [fetchAtOnce]uint32
	for some := range slices.Chunk(cells, fetchAtOnce) {
		for i := range some {
			hashes[i] = hashOf(some[i].Key)
		}
		for i := 0; i < len(some) && len(t.slots) > 0; i++ {
			t.fetched += byte(t.slots[slotHash(hashes[i], some[i].Step)&uint64(len(t.slots)-1)])
		}
		for i := range some {
			numbers[i] = t.addHashed(hashes[i], some[i].Key, some[i].Step, some[i].Lines)
		}
		numbers = numbers[len(some):]
	}
}

// Find returns the number of a cell, or None.
func (t *Table) Find(key string, step int64) int {
	if t.Len() == 0 {
		return None
	}
	return cellIn(*t.slotFor(slotHash(hashOf(key), step), key, step))
}

// cellIn returns None for a free slot.
func cellIn(slot uint64) int { return int(uint32(slot)) - 1 }

// slotFor returns the slot that has a cell, or else the free one that it belongs in.
func (t *Table) slotFor(own uint64, key string, step int64) *uint64 {
	mask := uint64(len(t.slots) - 1)
	at := own & mask
	for ; t.slots[at] != 0; at = (at + 1) & mask {
		if t.slots[at]>>32 != own {
			continue
		}
		if c := t.cells.at(cellIn(t.slots[at])); c.step == step && t.keys.at(c.key) == key {
			break
		}
	}
	return &t.slots[at]
}

func (t *Table) addHashed(hash uint32, key string, step int64, lines uint64) int {
	if place := placeOf(hash, step); place.Before(t.From) || !place.Before(t.To) {
		return None
	}
	if t.Only != nil && !t.Only[key] || t.Partitions != nil && !t.Partitions.hasKey(key) {
		return None
	}
	if 2*t.Len() >= len(t.slots) {
		t.growSlots()
	}
	own := slotHash(hash, step)
	slot := t.slotFor(own, key, step)
	if cell := cellIn(*slot); cell != None {
		t.cells.at(cell).lines += lines
		return cell
	}
	cell := t.Len()
	*slot = own<<32 | uint64(cell+1)
	t.cells.append(tableCell{step, lines, t.keys.add(key, hash), hash})
	for _, list := range t.states {
		t.stateBytes += list.add().Bytes()
	}
	return cell
}

// growSlots doubles the slots. It takes the old ones in order, and so writes the new ones nearly in order too.
func (t *Table) growSlots() {
	old := t.slots
	t.slots = make([]uint64, max(8, 2*len(old)))
	for _, slot := range old {
		if slot != 0 {
			t.putSlot(slot)
			t.spend()
		}
	}
}

// index makes the slots anew, with room for more cells.
func (t *Table) index() {
	t.slots = make([]uint64, max(8, 2<<bits.Len(uint(t.Len()))))
	for cell := range t.All {
		c := t.cells.at(cell)
		t.putSlot(slotHash(c.hash, c.step)<<32 | uint64(cell+1))
	}
}

func (t *Table) putSlot(slot uint64) {
	mask := uint64(len(t.slots) - 1)
	at := slot >> 32 & mask
	for t.slots[at] != 0 {
		at = (at + 1) & mask
	}
	t.slots[at] = slot
}

// Keep drops the cells for which wanted reports false.
func (t *Table) Keep(wanted func(cell int) bool) {
	keys, kept := keyStore{}, 0
	t.stateBytes = 0
	var moved []int32
	if t.Tracked != nil {
		moved = slices.Repeat([]int32{None}, t.Len())
	}
	for cell := range t.All {
		if !wanted(cell) {
			continue
		}
		if moved != nil {
			moved[cell] = int32(kept)
		}
		c := *t.cells.at(cell)
		c.key = keys.add(t.keys.at(c.key), c.hash)
		*t.cells.at(kept) = c
		for _, list := range t.states {
			list.move(cell, kept)
			t.stateBytes += list.state(kept).Bytes()
		}
		kept++
	}
	t.keys, t.blocks = keys, nil
	t.cells.truncate(kept)
	for _, list := range t.states {
		list.truncate(kept)
	}
	t.index()
	for i := 0; t.Tracked != nil && i < len(*t.Tracked); i++ {
		if cell := &(*t.Tracked)[i]; *cell != None {
			*cell = int(moved[*cell])
		}
	}
}

// State returns one of a cell's states, to be read before another cell is added.
func (t *Table) State(cell, slot int) State { return t.states[slot].state(cell) }

// States returns all of a cell's states, to be read before the table is used again.
func (t *Table) States(cell int) States {
	t.gathered = t.gathered[:0]
	for _, list := range t.states {
		t.gathered = append(t.gathered, list.state(cell))
	}
	return t.gathered
}

// Add gives one of a cell's states the value of some lines.
func (t *Table) Add(cell, slot int, v *Value, lines uint32) {
	t.Change(cell, slot, func(state State) { state.Add(v, lines) })
}

// bulkState is a State that has a quicker way to take many values than one by one.
type bulkState interface {
	addEach(values []*Value, indexes []uint16)
}

// AddEach is Add for one line of each of the values with these indexes. It passes over those that are nil.
func (t *Table) AddEach(cell, slot int, values []*Value, indexes []uint16) {
	t.Change(cell, slot, func(state State) {
		if bulk, ok := state.(bulkState); ok {
			bulk.addEach(values, indexes)
			return
		}
		for from, to := 0, 0; from < len(indexes); from = to {
			for to < len(indexes) && indexes[to] == indexes[from] {
				to++
			}
			if v := values[indexes[from]]; v != nil {
				state.Add(v, uint32(to-from))
			}
		}
	})
}

// Change lets a function change one of a cell's states.
func (t *Table) Change(cell, slot int, change func(State)) {
	state := t.State(cell, slot)
	before := state.Bytes()
	change(state)
	t.stateBytes += state.Bytes() - before
}

// RanksBelow reports whether the first function's result for one cell follows another result, with the highest first.
func (t *Table) RanksBelow(span time.Duration, cell int, other Result) bool {
	first := &t.plan.columns[0]
	if first.slot != None { // No percentile is above the maximum, which takes no walk through the bins.
		if h, ok := t.State(cell, first.slot).(*histogram); ok && other.Valid && h.extremes.valid && h.extremes.most < other.Number {
			return true
		}
	}
	return query.HighestFirst(first.resultOf(t.States(cell), t.Lines(cell), span), other) > 0
}

// Results returns the result of each function for the lines of some cells, which lie in a span of time.
func (t *Table) Results(span time.Duration, cells ...int32) []Result {
	if len(cells) == 1 {
		return t.plan.Results(t.States(int(cells[0])), t.Lines(int(cells[0])), span)
	}
	states, lines := t.plan.NewStates(), uint64(0)
	for _, cell := range cells {
		states.Absorb(t.States(int(cell)))
		lines += t.Lines(int(cell))
	}
	return t.plan.Results(states, lines, span)
}
