package pattern

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// comparison asks that a limb have a value. A list of them is alternatives, each
// of which ends with a comparison that is marked last and needs all of its own.
type comparison struct {
	limb
	value uint64
	// others are further values that will do: the same word in other letter cases.
	others []uint64
	last   bool
}

// addEverySlot is addAlternative for one word, at each slot in turn.
func (m *Matcher) addEverySlot(word []piece) (always bool) {
	w := &word[0]
	for i := range m.slots {
		// Most slots are ruled out here, without a call.
		if s := &m.slots[i]; (s.kind != kindNumber || s.spans(w.value)) && m.addAlternative(i, word) {
			return true
		}
	}
	return false
}

// spans reports whether a slot's base and width allow a value.
func (s *slot) spans(x uint64) bool { return x >= s.base && bits.Len64(x-s.base) <= s.width }

// addAlternative adds the comparisons for the slots from first on to be these
// folded words, unless no entry can pass them. It reports whether every entry does.
func (m *Matcher) addAlternative(first int, words []piece) (always bool) {
	start := len(m.comparisons)
	for i := range words {
		if !m.addComparisons(&m.slots[first+i], &words[i]) {
			m.comparisons = m.comparisons[:start]
			return false
		}
	}
	for i := range words {
		m.idElsewhere = m.idElsewhere || &words[i] == m.leaf.id && !m.slots[first+i].isHex()
	}
	added := m.comparisons[start:]
	if len(added) == 0 {
		return true
	}
	// The first nearly always decides, so it is one in the near area if there is any.
	if at := slices.IndexFunc(added, func(c comparison) bool { return c.area == near }); at > 0 {
		added[0], added[at] = added[at], added[0]
	}
	added[len(added)-1].last = true
	return false
}

// addComparisons adds what it takes for a slot to be a folded word, and reports whether it can be.
func (m *Matcher) addComparisons(s *slot, w *piece) bool {
	word := w.Word
	switch s.kind {
	case kindNumber:
		if !w.isNumber || len(word) != s.digits && (s.digits != 0 || len(word) > 1 && word[0] == '0') {
			return false
		}
		return m.addOneOf(s, []uint64{w.value})
	case kindWord:
		return m.addOneOf(s, m.wordNumbers(w))
	}
	if len(word) != s.digits || !w.isHex {
		return false
	}
	s.limbs(func(l limb, from int) {
		m.comparisons = slices.Grow(m.comparisons, 1)[:len(m.comparisons)+1]
		c := &m.comparisons[len(m.comparisons)-1]
		c.limb, c.value, c.others, c.last = l, w.hexLimb(from, l.width), nil, false
	})
	return true
}

func (m *Matcher) addOneOf(s *slot, values []uint64) (possible bool) {
	for _, x := range values {
		switch {
		case !s.spans(x):
		case s.width == 0:
			return true
		case possible:
			c := &m.comparisons[len(m.comparisons)-1]
			c.others = append(c.others, x-s.base)
		default:
			m.comparisons = append(m.comparisons, comparison{limb: limb{near, s.bit[near], s.width}, value: x - s.base})
			possible = true
		}
	}
	return possible
}

// wordNumbers returns the numbers of the slot words that fold to a word.
func (m *Matcher) wordNumbers(w *piece) []uint64 {
	if m.lastWord != w {
		m.lastWord, m.lastNumbers = w, m.findWordNumbers(w.Word)
	}
	return m.lastNumbers
}

func (m *Matcher) findWordNumbers(word string) []uint64 {
	numbers, known := m.words[word]
	if known {
		return numbers
	}
	// A short number is in many strings, and the slot words come last in its postings.
	const usualBytes = 64
	numbers, known = page.DerivedByName(m.file, page.SlotWordNumbers, word, usualBytes, page.Soon, func() ([]uint64, int) { return m.lookUpWord(word), usualBytes })
	if !known {
		numbers = m.lookUpWord(word)
	}
	if m.words == nil {
		m.words = map[string][]uint64{}
	}
	m.words[word] = numbers
	return numbers
}

func (m *Matcher) lookUpWord(word string) (numbers []uint64) {
	postings, exact := m.texts.Word(word)
	first := m.store.FirstWord
	m.texts.Runs(postings, func(from, to int) {
		for i := max(from, first); i < min(to, first+m.store.Words); i++ {
			if exact || strings.EqualFold(m.texts.Get(i), word) {
				numbers = append(numbers, uint64(i-first))
			}
		}
	})
	return numbers
}

// compareRun is compare for a run of blocks. It goes a comparison at a time, which is far quicker.
func (m *Matcher) compareRun(comparisons []comparison, first int, masks []uint64) {
	left, passed := m.left[:len(masks)], rowset.Set(m.part[:len(masks)])
	clear(passed)
	copy(left, masks)
	for i := 0; i < len(comparisons); i++ {
		c := &comparisons[i]
		m.narrow(c.limb, first, left, func(lanes packed.Lanes, masks []uint64) {
			if len(c.others) == 0 {
				lanes.KeepEqual(c.value, masks)
				return
			}
			for i, mask := range masks {
				masks[i] = c.passing(lanes.At(i), mask)
			}
		})
		if !c.last && rowset.Set(left).Empty() {
			for !comparisons[i].last {
				i++
			}
		}
		if comparisons[i].last {
			passed.Or(left)
			copy(left, masks)
		}
	}
	copy(masks, passed)
	m.file.Meter.Spend(len(comparisons) * (1 + len(masks)/4))
}

// passing returns those of a lane's values in the mask that pass the comparison.
func (c *comparison) passing(lane packed.Lane, mask uint64) uint64 {
	equal := lane.Equal(c.value, mask)
	for _, other := range c.others {
		equal |= lane.Equal(other, mask)
	}
	return equal
}

// leadingAreas returns the areas in which the comparisons read every block.
func leadingAreas(comparisons []comparison) (read [areas]bool) {
	for i := range comparisons {
		if i == 0 || comparisons[i-1].last {
			read[comparisons[i].area] = true
		}
	}
	return read
}

// waitingGroup is a group whose comparisons end at an index of the Matcher's list. They start where those of the one before end.
type waitingGroup struct {
	group
	end int
	// id is set if the index of grams tells which blocks to compare.
	id *piece
}

// compareSoon has the current group's wanted entries that pass the latest alternatives added to found, by the next compareWaiting.
// Most groups take less time to compare than their lanes take to arrive, so the lanes of several are loaded at once.
func (m *Matcher) compareSoon(from int) {
	const mostWaiting, mostBlocks = 8, 8
	g, leads := &m.group, true
	blocks := min(g.blocks(), mostBlocks)
	for i := from; i < len(m.comparisons); i++ {
		if c := &m.comparisons[i]; leads {
			stride := 8 * g.width[c.area]
			if data := m.areas[c.area].Peek(g.blockOffset(c.area, 0)+8*int64(c.bit), (blocks-1)*stride+8*c.width); data != nil {
				page.PrefetchEach(data, 8*c.width, stride, fullMasks[:blocks])
			}
		}
		leads = m.comparisons[i].last
	}
	m.waiting = append(m.waiting, waitingGroup{*g, len(m.comparisons), m.indexedID()})
	if len(m.waiting) == mostWaiting {
		m.compareWaiting()
	}
}

var fullMasks = [...]uint64{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}

// compareWaiting leaves no group the current one.
func (m *Matcher) compareWaiting() {
	from := 0
	for i := range m.waiting {
		comparisons := m.comparisons[from:m.waiting[i].end]
		m.group, from = m.waiting[i].group, m.waiting[i].end
		if !m.compareFew(comparisons) {
			m.eachRunWith(m.waiting[i].id, leadingAreas(comparisons), func(first int, masks []uint64) { m.compareRun(comparisons, first, masks) })
		}
	}
	m.group, m.waiting, m.comparisons = group{}, m.waiting[:0], m.comparisons[:0]
}

// compareFew compares the current group a block at a time, if it is so small that the vectors would not make up for their start. It reports whether it has.
func (m *Matcher) compareFew(comparisons []comparison) bool {
	const fewBlocks = 6
	g, blocks := &m.group, m.group.blocks()
	stride := 8 * g.width[near]
	if blocks > fewBlocks || blocks*stride > page.ShortBytes && blocks > 1 {
		return false
	}
	data, wanted := m.areas[near].At(g.offset, blocks*stride), m.wanted()
	for block := range blocks {
		first, lanes := g.first+block*packed.LaneValues, data[block*stride:]
		mask := wanted.WordAt(first) & rowset.Below(min(packed.LaneValues, g.first+g.entries-first))
		left, passed := mask, uint64(0)
		for i := 0; i < len(comparisons) && mask != 0; i++ {
			c := &comparisons[i]
			switch {
			case left == 0:
			case c.area == near:
				left = c.passing(lanes[8*c.bit:][:8*c.width], left)
			default:
				left = c.passing(m.lane(c.limb, block), left)
			}
			if c.last {
				passed, left = passed|left, mask
			}
		}
		if passed != 0 {
			m.found.AddWordAt(first, passed)
		}
	}
	m.file.Meter.Spend(blocks * len(comparisons))
	return true
}

// compare returns those of a block's entries in the mask that pass one of the alternatives.
func (m *Matcher) compare(comparisons []comparison, block int, mask uint64) (passed uint64) {
	left := mask
	for i := range comparisons {
		c := &comparisons[i]
		if left != 0 {
			left = c.passing(m.lane(c.limb, block), left)
		}
		if c.last {
			passed |= left
			left = mask
		}
	}
	m.file.Meter.Spend(len(comparisons))
	return passed
}
