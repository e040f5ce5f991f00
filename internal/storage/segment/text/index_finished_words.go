package text

import (
	"bytes"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// finishedWords is what a wordIndex has gathered.
type finishedWords struct {
	*wordIndex
	// keys has the vocabulary's key of each word.
	keys intern.List
	// grouped has each word's entry, after those of its contexts. Those of a key are from bounds[key] up to bounds[key+1].
	grouped, bounds []uint32
	// lists has the postings of each entry.
	lists intern.List

	// The rest is memory for postingsOf.
	parts                  []part
	spelled, table, joined []byte
}

// part is the postings of a word in one context.
type part struct {
	context  context
	postings string
}

func (x *wordIndex) finish() *finishedWords {
	x.slots = nil
	f := &finishedWords{wordIndex: x, grouped: make([]uint32, x.count-1), bounds: make([]uint32, 1, x.count-x.contexts)}
	var room [lex.Padding]byte
	for number := uint32(1); int(number) < x.count; number++ {
		x.meter.Spend(8)
		e := x.entry(number)
		if e.open.to != 0 {
			x.closed.add(x.appendPostings(make([]posting, 0, 2), number, e.open))
		}
		if e.key.isContext() {
			continue
		}
		word := e.key.appendText(room[:0])
		f.keys.Text = intern.Grow(f.keys.Text, len(room))
		if isHex(string(word)) {
			f.keys.Text = append(f.keys.Text, hexMark...)
		}
		f.keys.Text = append(f.keys.Text, word...)
		f.keys.End()
		// From here on, a word's entry says where its next context goes.
		from := f.bounds[len(f.bounds)-1]
		f.grouped[from+e.word], f.bounds = number, append(f.bounds, from+e.word+1)
		e.word = from
	}
	for number := uint32(1); int(number) < x.count; number++ {
		x.meter.Spend(4)
		if e := x.entry(number); e.key.isContext() {
			word := x.entry(e.word)
			f.grouped[word.word] = number
			word.word++
		}
	}
	f.lists = x.closed.finish(x.count, x.meter)
	return f
}

// touch waits for the memory that postingsOf needs for several keys at once.
func (f *finishedWords) touch(keys []uint32) {
	var touched uint64
	for _, key := range keys {
		touched += uint64(f.grouped[f.bounds[key]]) + uint64(f.keys.Text[f.keys.Ends[key]-1])
	}
	for _, key := range keys {
		entries := f.grouped[f.bounds[key]:f.bounds[key+1]]
		touched += uint64(f.lists.Text[max(f.lists.Ends[entries[len(entries)-1]], 1)-1])
		for _, number := range entries[:len(entries)-1] {
			touched += f.entry(number).key[0] + f.entry(number).key[3] + uint64(f.lists.Text[f.lists.Ends[number]-1])
		}
	}
	intern.Keep(touched)
}

// postingsOf returns the postings of one of the keys, which are valid until the next call. If the key is an ID, asID has those with no context.
func (f *finishedWords) postingsOf(key int, asID []byte) (postings []byte, divided bool) {
	entries := f.grouped[f.bounds[key]:f.bounds[key+1]]
	own := intern.Bytes(f.lists.At(int(entries[len(entries)-1])))
	f.parts, f.spelled = f.parts[:0], f.spelled[:0]
	for _, number := range entries[:len(entries)-1] {
		f.meter.Spend(64)
		start := len(f.spelled)
		f.spelled = f.entry(number).key.appendContext(f.spelled)
		f.parts = append(f.parts, part{f.spelled[start:], f.lists.At(int(number))})
	}
	if len(f.parts) == 0 {
		return own, false
	}
	slices.SortFunc(f.parts, func(a, b part) int { return bytes.Compare(a.context, b.context) })
	f.table = f.table[:0]
	var previous context
	for _, p := range f.parts {
		f.table, _ = appendKey(f.table, intern.String(previous), intern.String(p.context), len(p.postings))
		previous = p.context
	}
	f.joined = append(codec.AppendInt(f.joined[:0], len(f.table)), f.table...)
	for _, p := range f.parts {
		f.joined = append(f.joined, p.postings...)
	}
	f.joined = append(append(f.joined, own...), asID...)
	return f.joined, true
}
