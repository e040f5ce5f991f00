package tally

import (
	"math"
	"math/bits"
)

// value is a field's value within one block: a pattern with one cell at most,
// or one of the special cases below.
type value struct {
	cell    uint64
	pattern uint32
}

const (
	noValue = math.MaxUint32 - iota // the count is not by a field
	absent                          // the line lacks the field
	spelled                         // cell is an index into Tally.spelled
)

type key struct {
	value
	time int64
}

type entry struct {
	key
	lines uint32 // 0 if the entry is free
}

// table is a hash table of counts. It is several times quicker than a map, which
// matters as it may be touched for every line.
type table struct {
	entries []entry
	used    []uint32
}

func (t *table) reset() {
	for _, at := range t.used {
		t.entries[at].lines = 0
	}
	t.used = t.used[:0]
	if t.entries == nil || len(t.entries) > 1<<14 {
		t.entries = make([]entry, 1<<8)
	}
}

func (t *table) add(k key, lines uint32) {
	hi, lo := bits.Mul64(k.cell^uint64(k.pattern)<<32^0x9e3779b97f4a7c15, uint64(k.time)^0xc2b2ae3d27d4eb4f)
	mask := uint64(len(t.entries) - 1)
	for at := (hi ^ lo) & mask; ; at = (at + 1) & mask {
		e := &t.entries[at]
		if e.lines == 0 {
			*e, t.used = entry{k, lines}, append(t.used, uint32(at))
			break
		}
		if e.key == k {
			e.lines += lines
			return
		}
	}
	if 4*len(t.used) > len(t.entries) {
		old := *t
		*t = table{make([]entry, 4*len(old.entries)), make([]uint32, 0, len(old.entries))}
		for _, at := range old.used {
			t.add(old.entries[at].key, old.entries[at].lines)
		}
	}
}
