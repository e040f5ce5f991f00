package packed

import "github.com/shardlight/shardlight/internal/storage/segment/rowset"

// nextBlock returns the first block, from the given one on, in which live has an index, or -1 if
// there is none. It makes that block the current one, and sets masks to those indexes.
func (c *Cursor) nextBlock(live rowset.Set, from int, masks *Masks) int {
	lane := from * BlockLanes
	if lane+BlockLanes > len(live) || live[lane]|live[lane+1]|live[lane+2]|live[lane+3] == 0 {
		lane = live.NextWord(lane)
		if lane == len(live) {
			return -1
		}
		lane -= lane % BlockLanes
	}
	if rest := live[lane:]; len(rest) >= BlockLanes {
		*masks = Masks(rest)
	} else {
		*masks = Masks{}
		copy(masks[:], rest)
	}
	c.load(lane / BlockLanes)
	return lane / BlockLanes
}

// current returns the lanes of the current block, which are valid until others are read.
func (c *Cursor) current() block { return c.lanes.At(c.offset, 8*BlockLanes*c.width) }

func addMasks(out rowset.Set, number int, masks *Masks) {
	words := out[number*BlockLanes:]
	for i := range words[:min(len(words), BlockLanes)] {
		words[i] |= masks[i]
	}
}

// run is the values with low <= value <= high.
type run struct{ low, high uint64 }

// keepWithin keeps in the masks those of the current block's values that lie in the run.
// It reads the block only if its bounds leave that in doubt.
func (c *Cursor) keepWithin(r run, masks *Masks) {
	greatest := c.greatest()
	low, high := max(r.low, c.base)-c.base, min(r.high, greatest)-c.base
	switch {
	case greatest < r.low || r.high < c.base:
		*masks = Masks{}
	case r.low <= c.base && greatest <= r.high:
	case hasVectors && c.width <= vectorBits:
		keepBetween(&c.current()[0], c.width, 8*c.width, &masks[0], BlockLanes, int(low), int(high-low))
	case hasVectors && low == high:
		Lanes{c.current(), c.width, 8 * c.width}.KeepEqual(low, masks[:])
	default:
		*masks = c.current().between(low, high, *masks)
	}
}

// Between adds to out each index in live whose value has low <= value <= high.
func (c *Cursor) Between(low, high uint64, live, out rowset.Set) {
	if isSparse(live) {
		c.betweenSparse(low, high, live, out)
		return
	}
	var masks Masks
	defer c.beginPass(true)()
	p := pass{low: low, high: high}
	for number := c.nextBlock(live, 0, &masks); number >= 0; number = c.nextBlock(live, number+1, &masks) {
		c.keepWithin(run{low, high}, &masks)
		addMasks(out, number, &masks)
		if c.greatest() < 1<<vectorBits && c.prepare(&p, number+1, live, out) {
			number += passBetween(&p)
		}
	}
}

// Ones returns the mask of a lane's values that are 1, in an array that has only 0 and 1.
func (c *Cursor) Ones(number int) uint64 {
	lane, base := c.Lane(number)
	return -base | ^lane.Less(1)
}

// maxRuns bounds the runs of a set that In tests one by one.
const maxRuns = 24

// In adds to out each index in live whose value is in the set, which must have room for all of them.
// For each block it either compares with each of the set's runs, or looks each value up, whichever is less work.
func (c *Cursor) In(set, live, out rowset.Set) {
	if set.Empty() {
		return
	}
	runs, whole := runsOf(set), run{uint64(set.Next(0, 64*len(set))), uint64(set.Last())}
	// A pass that compares takes about as long as looking in this many of the set's pages. But each pass reads again what is not cached.
	const pagesPerPass = 3
	byVectors := hasVectors && len(set) <= maxPages*pageWords
	if len(runs) == 1 || byVectors && runs != nil && len(runs)*pagesPerPass <= len(set)/pageWords && c.SeemsCached() {
		for _, r := range runs {
			c.Between(r.low, r.high, live, out)
		}
		return
	}
	if byVectors {
		set, runs = Padded(set), nil
	}
	work, folded := workOf(runs), foldedSet{}
	if hasAVX512 || runs == nil || work >= blockValues/2 {
		folded = fold(set)
	}
	if folded.width > 0 {
		runs = nil
	}
	var masks Masks
	defer c.beginPass(!isSparse(live))()
	p := pass{low: whole.low, high: whole.high, set: &set[0], last: uint64(64*len(set) - 1)}
	for number := c.nextBlock(live, 0, &masks); number >= 0; number = c.nextBlock(live, number+1, &masks) {
		switch {
		case c.greatest() < whole.low || whole.high < c.base || c.width == 0 && !set.Has(int(c.base)):
		case c.width == 0:
			addMasks(out, number, &masks)
		case runs != nil && work < masks.Count():
			for _, r := range runs {
				within := masks
				c.keepWithin(r, &within)
				addMasks(out, number, &within)
			}
		default:
			lanes := Lanes{c.current(), c.width, 8 * c.width}
			folded.keep(lanes, c.base, masks[:])
			lanes.KeepIn(set, c.base, masks[:])
			addMasks(out, number, &masks)
		}
		if byVectors && c.prepare(&p, number+1, live, out) {
			number += passIn(&p)
		}
	}
}

// workOf returns how many values can be looked up in the time that it takes to compare a block with the runs.
func workOf(runs []run) (values int) {
	const forOneValue, forRange = 20, 40
	for _, r := range runs {
		if r.low == r.high {
			values += forOneValue
		} else {
			values += forRange
		}
	}
	return values
}

// runsOf returns the set's runs of consecutive numbers, or nil if there are over maxRuns.
func runsOf(set rowset.Set) (runs []run) {
	end := 64 * len(set)
	for from := set.Next(0, end); from < end; {
		if len(runs) == maxRuns {
			return nil
		}
		to := set.NextAbsent(from, end)
		runs = append(runs, run{uint64(from), uint64(to - 1)})
		from = set.Next(to, end)
	}
	return runs
}

// NextLane returns the lane of the first index, and the mask of the n indexes at the start that lie in it.
func NextLane(indexes []uint32) (lane int, mask uint64, n int) {
	first := indexes[0] / LaneValues
	for ; n < len(indexes) && indexes[n]/LaneValues == first; n++ {
		mask |= 1 << (indexes[n] % LaneValues)
	}
	return int(first), mask, n
}
