package text

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/base/find"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// A word keeps its settings and places if those list minPlacedStrings. Fewer strings cost little to read.
const minPlacedStrings = 12

// finishedWords is what a wordIndex has gathered.
type finishedWords struct {
	*wordIndex
	// keys has the vocabulary's key of each entry, from entry 1 on. order has those that are left, sorted.
	keys  intern.List
	order []uint32
	// touched is how many of those are in the processor's cache.
	touched int
	// lists has the postings of each entry.
	lists intern.List

	// The rest is memory for take.
	parts                           []part
	runs                            []placedRun
	plain                           []run
	packer                          placePacker
	settings, table, placed, joined []byte
}

// part is a word's loose list in one setting.
type part struct {
	gapAfter
	key  *wordKey
	list []byte
}

func (x *wordIndex) finish() *finishedWords {
	x.slots = nil
	x.long.Free()
	f := &finishedWords{wordIndex: x}
	var s setting
	for number := uint32(1); int(number) < x.count; number++ {
		x.meter.Spend(16)
		e := x.entry(number)
		if e.open.to != 0 {
			x.closed.add(x.appendPostings(make([]posting, 0, 2), number, e.open))
		}
		word := x.textOf(&e.key)
		if e.key.flags()&keyIsSetting != 0 {
			word = x.settingOf(&e.key, &s)
		}
		f.keys.Text = append(intern.Grow(f.keys.Text, 1+len(word)), hexMark...)
		start := len(f.keys.Text)
		if e.key.flags()&keyIsSetting != 0 {
			f.keys.Text = find.AppendLower(f.keys.Text, word)
		} else {
			f.keys.Text = append(f.keys.Text, word...)
		}
		if !isHex(intern.String(f.keys.Text[start:])) {
			f.keys.Text = slices.Delete(f.keys.Text, start-len(hexMark), start)
		}
		f.keys.End()
	}
	f.lists = x.closed.finish(x.count, x.meter)
	f.order = NewSorter(x.meter).Order(&f.keys)
	return f
}

// next returns the least key that is left. There must be one.
func (f *finishedWords) next() string { return f.keys.At(int(f.order[0])) }

// touch waits for the memory of the next few entries at once.
func (f *finishedWords) touch() {
	const entriesAtOnce = 64
	var sum uint64
	f.touched = min(entriesAtOnce, len(f.order))
	for _, i := range f.order[:f.touched] {
		e := f.entry(i + 1)
		sum += e.key[0] + e.key[3] + uint64(f.keys.Text[f.keys.Ends[i]-1]) + uint64(f.lists.Text[f.lists.Ends[i+1]-1])
	}
	intern.Keep(sum)
}

// take returns the postings of the next key, which are valid until the next call. If the key is an ID, plain has those with no place.
func (f *finishedWords) take(plain []byte) (postings []byte, isDivided bool) {
	f.parts = f.parts[:0]
	listBytes := 0
	for key := f.next(); len(f.order) > 0 && f.next() == key; f.order, f.touched = f.order[1:], f.touched-1 {
		if f.touched == 0 {
			f.touch()
		}
		f.meter.Spend(64)
		number := f.order[0] + 1
		k, list := &f.entry(number).key, intern.Bytes(f.lists.At(int(number)))
		if k.flags()&keyIsSetting == 0 {
			plain = list
			continue
		}
		f.parts, listBytes = append(f.parts, part{key: k, list: list}), listBytes+len(list)
	}
	const mostBytesOfRun = 8
	switch {
	case len(f.parts) == 0:
		return plain, false
	case listBytes < minPlacedStrings*mostBytesOfRun && f.gatherFew():
		return f.joinPlainly(plain), false
	}
	return f.divide(plain), true
}

// gatherFew sets the runs to those of all the parts, and reports whether they list too few strings to keep their places.
func (f *finishedWords) gatherFew() bool {
	f.runs = f.runs[:0]
	for _, p := range f.parts {
		f.runs = appendLoose(f.runs, p.list, math.MaxUint32)
	}
	var strings uint32
	for _, r := range f.runs {
		strings += r.to - r.from
	}
	return strings < minPlacedStrings
}

// joinPlainly returns the strings of the runs and of some plain postings, as plain postings.
func (f *finishedWords) joinPlainly(plain []byte) []byte {
	f.plain = f.plain[:0]
	for at, end := 0, 0; at < len(plain); {
		var from int
		from, end, at = nextRun(plain, at, end)
		f.plain = append(f.plain, run{uint32(from), uint32(end)})
	}
	for _, r := range f.runs {
		f.plain = append(f.plain, r.run)
	}
	slices.SortFunc(f.plain, func(a, b run) int { return cmp.Compare(a.from, b.from) })
	f.joined = appendRuns(f.joined[:0], f.plain)
	return f.joined
}

// divide returns the table of the parts, their lists, and the plain postings.
func (f *finishedWords) divide(plain []byte) []byte {
	var s setting
	for i := range f.parts {
		f.settingOf(f.parts[i].key, &s)
		f.parts[i].gapAfter = s.gapAfter
	}
	slices.SortStableFunc(f.parts, func(a, b part) int { return a.compare(&b.gapAfter) })
	f.table, f.placed, f.settings = f.table[:0], f.placed[:0], f.settings[:0]
	groupStart := 0
	for i := range f.parts {
		p, start := &f.parts[i], len(f.placed)
		form := f.appendList(p.list)
		s.spelled = f.settingOf(p.key, &s)
		s.letters = caseOf(s.spelled)
		f.settings = s.appendTo(f.settings, len(f.placed)-start, form)
		if i+1 == len(f.parts) || p.compare(&f.parts[i+1].gapAfter) != 0 {
			f.table = p.appendGroup(f.table, f.settings, len(f.placed)-groupStart)
			f.settings, groupStart = f.settings[:0], len(f.placed)
		}
	}
	f.joined = codec.AppendInt(codec.AppendInt(f.joined[:0], len(f.table)), len(plain))
	f.joined = append(append(append(f.joined, f.table...), f.placed...), plain...)
	return f.joined
}

// appendList adds a loose list to those of the word, and packs it if it is long.
func (f *finishedWords) appendList(list []byte) listForm {
	const leastBytesOfRun = 2
	f.meter.Spend(2 * len(list))
	if len(list) >= minPackedRuns*leastBytesOfRun {
		f.runs = appendLoose(f.runs[:0], list, math.MaxUint32)
		if len(f.runs) >= minPackedRuns {
			f.placed = f.packer.appendList(f.placed, f.runs)
			return packedPlaces
		}
	}
	f.placed = append(f.placed, list...)
	return loosePlaces
}
