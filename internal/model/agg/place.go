package agg

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// Hashes is how many hashes a group's key can have.
const Hashes = 1 << 32

// Place is a cell's position in an order that is the same on every member: by the hash of its group's key, and then
// by its step. A range of places is so an even sample of the groups. The zero Place is the first.
type Place struct {
	Hash uint64
	// step has its sign bit flipped.
	step uint64
}

// LastPlace follows that of every cell.
var LastPlace = Place{Hash: Hashes}

func placeOf(hash uint32, step int64) Place { return Place{uint64(hash), uint64(step) ^ 1<<63} }

// Before reports whether p comes before q.
func (p Place) Before(q Place) bool { return p.Hash < q.Hash || p.Hash == q.Hash && p.step < q.step }

// Walk lists the fields.
func (p *Place) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &p.Hash)
	pb.Uint(c, 2, &p.step)
}

// Place returns that of a cell.
func (t *Table) Place(cell int) Place {
	c := t.cells.at(cell)
	return placeOf(c.hash, c.step)
}

// Order lists the cells by their places.
func (t *Table) Order() []int32 {
	// Hashes are even, so a counting sort by their first bits leaves only short runs to compare.
	const runBits = 4
	shift := 32 - max(bits.Len(uint(t.Len()))-runBits, 0)
	ends := make([]int32, 1<<(32-shift)+1)
	for cell := range t.All {
		ends[t.cells.at(cell).hash>>shift+1]++
	}
	for i := 1; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	sorted := make([]uint64, t.Len()) // each is a hash above a cell
	for cell := range t.All {
		hash := t.cells.at(cell).hash
		sorted[ends[hash>>shift]] = uint64(hash)<<32 | uint64(cell)
		ends[hash>>shift]++
	}
	order := make([]int32, 0, t.Len())
	for _, end := range ends {
		run, first := sorted[len(order):end], len(order)
		slices.Sort(run)
		for i, each := range run {
			t.spend()
			order = append(order, int32(each))
			if i+1 == len(run) || run[i+1]>>32 != each>>32 {
				t.sortBySteps(order[first:])
				first = len(order)
			}
		}
	}
	return order
}

// sortBySteps uses a counting sort where the cells are many and their steps are close together, as in a chart.
func (t *Table) sortBySteps(cells []int32) {
	const fewCells, stepsPerCell = 32, 16
	byStep := func(a, b int32) int { return cmp.Compare(t.Step(int(a)), t.Step(int(b))) }
	if len(cells) <= fewCells {
		slices.SortFunc(cells, byStep)
		return
	}
	first, last := t.Step(int(cells[0])), t.Step(int(cells[0]))
	for _, cell := range cells {
		first, last = min(first, t.Step(int(cell))), max(last, t.Step(int(cell)))
	}
	if uint64(last-first) > uint64(stepsPerCell*len(cells)) {
		slices.SortFunc(cells, byStep)
		return
	}
	starts := make([]int32, last-first+2)
	for _, cell := range cells {
		starts[t.Step(int(cell))-first+1]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	for _, cell := range slices.Clone(cells) {
		at := &starts[t.Step(int(cell))-first]
		cells[*at] = cell
		*at++
	}
}

// Groups yields the cells of each group.
func (t *Table) Groups(yield func(cells []int32) bool) {
	for order := t.Order(); len(order) > 0; {
		first, own := t.cells.at(int(order[0])), 1
		for i := 1; i < len(order) && t.cells.at(int(order[i])).hash == first.hash; i++ {
			if t.Key(int(order[i])) == t.keys.at(first.key) {
				order[own], order[i] = order[i], order[own]
				own++
			}
		}
		if !yield(order[:own]) {
			return
		}
		order = order[own:]
	}
}

// Narrow lowers To, so that about two thirds of the cells are left. It never drops them all, and reports whether the range has shrunk.
func (t *Table) Narrow() bool {
	first, cut := t.samplePlaces()
	if cut == first {
		cut.step++
	}
	return first.Before(cut) && t.narrowTo(cut)
}

// NarrowByGroup is Narrow, but keeps all of a group's steps or none.
func (t *Table) NarrowByGroup() bool {
	first, cut := t.samplePlaces()
	return t.narrowTo(Place{Hash: max(cut.Hash, first.Hash+1)})
}

// samplePlaces returns the first place of a sample of the cells, and one that follows about two thirds of them.
func (t *Table) samplePlaces() (first, cut Place) {
	if t.Len() == 0 {
		return t.To, t.To
	}
	var sample [96]Place
	for i := range sample {
		sample[i] = t.Place(i * t.Len() / len(sample))
	}
	slices.SortFunc(sample[:], func(a, b Place) int { return cmp.Or(cmp.Compare(a.Hash, b.Hash), cmp.Compare(a.step, b.step)) })
	return sample[0], sample[len(sample)*2/3]
}

func (t *Table) narrowTo(to Place) bool {
	if !to.Before(t.To) {
		return false
	}
	t.To = to
	t.Keep(func(cell int) bool { return t.Place(cell).Before(to) })
	return true
}
