package rowset

import (
	"math/bits"
	"slices"
)

// Same reports whether two copies are laid out alike and are equal. Two that Freeze has made of equal sets are.
func (f Frozen) Same(other Frozen) bool {
	return f.SameCopy(other) || f.count == other.count &&
		slices.Equal(f.sparse, other.sparse) && slices.Equal(f.stretches, other.stretches) && slices.Equal(f.words, other.words)
}

// List returns the numbers in ascending order. The caller must not change them.
func (f Frozen) List() []uint32 {
	if f.words == nil && f.stretches == nil {
		return f.sparse
	}
	end := len(f.words)
	if f.stretches != nil {
		end = int(f.stretches[len(f.stretches)-1].to)
	}
	s := make(Set, end)
	f.AddTo(s)
	return s.AppendTo(make([]uint32, 0, f.count))
}

// Since returns the numbers that have come and gone since an earlier set, unless they are more than so many.
// Both were frozen with room for at most the numbers below n.
func (f Frozen) Since(earlier Frozen, most int, a *Arena, n int) (came, gone Frozen, ok bool) {
	if max(f.count-earlier.count, earlier.count-f.count) > most {
		return came, gone, false
	}
	d := difference{most: most}
	switch {
	case f.words == nil && f.stretches == nil && earlier.words == nil && earlier.stretches == nil:
		d.addLists(f.sparse, earlier.sparse)
	case f.sparse == nil && earlier.sparse == nil && len(f.words) == len(earlier.words) && slices.Equal(f.stretches, earlier.stretches):
		if f.stretches == nil {
			d.addWords(0, f.words, earlier.words)
		}
		done := 0
		for _, t := range f.stretches {
			if size := int(t.to - t.from); !t.full {
				d.addWords(int(t.from), f.words[done:done+size], earlier.words[done:])
				done += size
			}
		}
	default:
		defer a.Release(a.Mark())
		now, before := a.New(n), a.New(n)
		f.AddTo(now)
		earlier.AddTo(before)
		d.addWords(0, now, before)
	}
	return FreezeList(d.came), FreezeList(d.gone), !d.isFull()
}

// difference may stop once it is full.
type difference struct {
	came, gone []uint32
	most       int
}

func (d *difference) isFull() bool { return len(d.came)+len(d.gone) > d.most }

func (d *difference) addLists(now, before []uint32) {
	for len(now) > 0 && len(before) > 0 && !d.isFull() {
		switch {
		case now[0] == before[0]:
			now, before = now[1:], before[1:]
		case now[0] < before[0]:
			d.came, now = append(d.came, now[0]), now[1:]
		default:
			d.gone, before = append(d.gone, before[0]), before[1:]
		}
	}
	if !d.isFull() {
		d.came, d.gone = append(d.came, now...), append(d.gone, before...)
	}
}

// addWords takes the words of both sets from an index on.
func (d *difference) addWords(first int, now, before Set) {
	for i := 0; i < len(now) && !d.isFull(); {
		end := min(i+groupWords, len(now))
		if end-i == groupWords && [groupWords]uint64(now[i:]) == [groupWords]uint64(before[i:]) {
			i = end
		}
		for ; i < end; i++ {
			for changed := now[i] ^ before[i]; changed != 0; changed &= changed - 1 {
				number := uint32((first+i)<<6 + bits.TrailingZeros64(changed))
				if now[i]&changed&-changed != 0 {
					d.came = append(d.came, number)
				} else {
					d.gone = append(d.gone, number)
				}
			}
		}
	}
}
