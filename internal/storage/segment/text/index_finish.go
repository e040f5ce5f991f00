package text

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/shardlight/shardlight/internal/base/find"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// A word keeps its settings and places if those list minPlacedStrings. Fewer strings cost little to read.
const minPlacedStrings = 32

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
	plain                           []run
	settings, table, placed, joined []byte
}

// part is a word's list in one setting.
type part struct {
	gapAfter
	*wordEntry
}

func (x *wordIndex) finish() *finishedWords {
	x.slots = nil
	x.long.Free()
	f := &finishedWords{wordIndex: x}
	const usualKeyBytes = 10
	f.keys = intern.List{Text: make([]byte, 0, usualKeyBytes*x.count), Ends: make([]uint32, 0, x.count)}
	var s setting
	for number := uint32(1); int(number) < x.count; number++ {
		x.meter.Spend(32)
		e := x.entry(number)
		if e.key.flags()&keyIsSetting != 0 {
			f.addKey(x.settingOf(&e.key, &s), true)
		} else {
			x.closed.add(x.appendPostings(make([]posting, 0, 2), number, e.open))
			f.addKey(x.textOf(&e.key), false)
		}
	}
	f.lists = x.closed.finish(x.count, x.meter)
	f.order = NewSorter(x.meter).Order(&f.keys)
	return f
}

func (f *finishedWords) addKey(word []byte, isSpelled bool) {
	text, isHex := intern.Grow(f.keys.Text, 1+len(word)), true
	for i := 0; i < len(word) && isHex; i++ {
		isHex = isDigit(word[i]) || word[i]|0x20-'a' <= 'f'-'a'
	}
	if isHex {
		text = append(text, hexMark...)
	}
	if isSpelled {
		f.keys.Text = find.AppendLower(text, word)
	} else {
		f.keys.Text = append(text, word...)
	}
	f.keys.End()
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
		sum += e.key[0] + uint64(e.closedTo) + uint64(f.keys.Ends[i]) + uint64(f.lists.Ends[i+1])
	}
	var wanted [2 * entriesAtOnce]uintptr
	for k, i := range f.order[:f.touched] {
		wanted[2*k] = uintptr(unsafe.Pointer(&f.keys.Text[f.keys.Ends[i]-1]))
		if e := f.entry(i + 1); e.key.flags()&keyIsSetting != 0 {
			wanted[2*k+1] = uintptr(unsafe.Pointer(&f.places.at(e.list().buffer)[0]))
		} else {
			wanted[2*k+1] = uintptr(unsafe.Pointer(&f.lists.Text[f.lists.Ends[i+1]-1]))
		}
	}
	intern.PrefetchAll(wanted[:2*f.touched])
	intern.Keep(sum)
}

// take returns the postings of the next key, which are valid until the next call. If the key is an ID, plain has those with no place.
func (f *finishedWords) take(plain []byte) (postings []byte, isDivided bool) {
	f.parts = f.parts[:0]
	for key := f.next(); len(f.order) > 0 && f.next() == key; f.order, f.touched = f.order[1:], f.touched-1 {
		if f.touched == 0 {
			f.touch()
		}
		f.meter.Spend(64)
		if e := f.entry(f.order[0] + 1); e.key.flags()&keyIsSetting != 0 {
			f.parts = append(f.parts, part{wordEntry: e})
		} else {
			plain = intern.Bytes(f.lists.At(int(f.order[0] + 1)))
		}
	}
	switch {
	case len(f.parts) == 0:
		return plain, false
	case f.gatherFew():
		return f.joinPlainly(plain), false
	}
	return f.divide(plain), true
}

// gatherFew reports whether the parts list too few strings to keep their places. If so, it has gathered their runs.
func (f *finishedWords) gatherFew() bool {
	var strings uint32
	f.plain = f.plain[:0]
	for _, p := range f.parts {
		if p.list().runs >= minPlacedStrings {
			return false
		}
		for _, r := range f.places.waiting(p.list()) {
			f.plain, strings = append(f.plain, run{r.from(), r.to()}), strings+1+r.more()
		}
		if strings >= minPlacedStrings {
			return false
		}
	}
	return true
}

// joinPlainly returns the strings of the gathered runs and of some plain postings, as plain postings.
func (f *finishedWords) joinPlainly(plain []byte) []byte {
	for at, end := 0, 0; at < len(plain); {
		var from int
		from, end, at = nextRun(plain, at, end)
		f.plain = append(f.plain, run{uint32(from), uint32(end)})
	}
	slices.SortFunc(f.plain, func(a, b run) int { return cmp.Compare(a.from, b.from) })
	f.joined = appendRuns(f.joined[:0], f.plain)
	return f.joined
}

// divide returns the table of the parts, their lists, and the plain postings.
func (f *finishedWords) divide(plain []byte) []byte {
	var s setting
	for i := range f.parts {
		f.settingOf(&f.parts[i].key, &s)
		f.parts[i].gapAfter = s.gapAfter
	}
	slices.SortStableFunc(f.parts, func(a, b part) int { return a.compare(&b.gapAfter) })
	f.table, f.placed, f.settings = f.table[:0], f.placed[:0], f.settings[:0]
	groupStart := 0
	for i := range f.parts {
		p, start := &f.parts[i], len(f.placed)
		var form listForm
		f.placed, form = f.places.appendList(f.placed, p.list())
		f.meter.Spend(64 + len(f.placed) - start)
		s.spelled = f.settingOf(&p.key, &s)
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
