package text

import (
	"math/bits"
	"math/rand/v2"
	"unsafe"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// wordIndex gathers the postings of words that are likely to repeat, and of their settings.
//
// An entry holds both a key and the key's latest run. Strings of one pattern are
// written together, so most words only extend that run.
type wordIndex struct {
	// slots is a hash table. Each used slot is half of a hash above its entry's number.
	slots []uint64
	seed  wordKey
	// entries are numbered from 1. They lie in pages, so that none is ever moved.
	entries         []*[pageEntries]wordEntry
	count, settings int
	// long has the texts that fit no key.
	long intern.Table
	// closed has the postings of the runs that have ended.
	closed postingSorter
	places placeLists
	meter  *query.Meter
	// The rest is memory for addAll.
	postings       []posting
	hashes, likely []uint32
}

const (
	pageBits    = 9
	pageEntries = 1 << pageBits
)

type wordEntry struct {
	key  wordKey
	open run
	// closedTo is the end of the run before the open one.
	closedTo uint32
}

// list returns a setting's, which lies where another key has its runs.
func (e *wordEntry) list() *placeList { return (*placeList)(unsafe.Pointer(&e.open)) }

func (x *wordIndex) hash(k *wordKey) uint32 {
	a, b := bits.Mul64(k[0]^x.seed[0], k[1]^x.seed[1])
	c, d := bits.Mul64(k[2]^x.seed[2], k[3]^x.seed[3])
	return uint32((a ^ b ^ c ^ d) * factor0 >> 32)
}

// run is the strings with from <= number < to.
type run struct{ from, to uint32 }

// values returns the one or two varints that stand for a run, after a run that ended at end.
func (r run) values(end uint32) (step, length uint32, long bool) {
	if r.to-r.from == 1 {
		return 2 * (r.from - end), 0, false
	}
	return 2*(r.from-end) + 1, r.to - r.from - 2, true
}

func newWordIndex(meter *query.Meter) wordIndex {
	return wordIndex{
		meter: meter, slots: make([]uint64, 1<<8), seed: wordKey{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()},
		long: intern.Table{Meter: meter}, entries: []*[pageEntries]wordEntry{{}}, count: 1,
		places: placeLists{pages: []*[pageRuns]placedRun{{}}},
	}
}

func (x *wordIndex) entry(number uint32) *wordEntry {
	return itemAt[wordEntry](unsafe.Pointer(x.entries[number/pageEntries]), number%pageEntries)
}

// itemAt is &page[i]. That would read the page's first byte, to check for nil, and so miss the processor's cache once more.
func itemAt[T any](page unsafe.Pointer, i uint32) *T {
	return (*T)(unsafe.Add(page, uintptr(i)*unsafe.Sizeof(*new(T))))
}

// addAll lists each of some strings under a key. A third of the keys find neither their slot nor their entry in the processor's
// cache. So it asks for the slots of some keys while it finds the entries of those before, and lists the ones before those.
func (x *wordIndex) addAll(keys []wordKey, numbers []uint32) {
	if hasVectors && len(keys) > 0 {
		x.addInOneLoop(keys, numbers)
	} else {
		x.addInSteps(keys, numbers)
	}
	x.closed.sortIfFull(x.count, x.meter)
}

const keysAhead = 24

func (x *wordIndex) addInOneLoop(keys []wordKey, numbers []uint32) {
	x.hashes, x.likely, x.postings = resized(x.hashes, len(keys)), resized(x.likely, len(keys)), resized(x.postings, 2*len(keys))
	at, count := listKnown(x, keys, &numbers[0], -2*keysAhead, &x.postings[0])
	for at < len(keys) {
		var more int
		x.likely[at] = x.entryOf(&keys[at])
		at, more = listKnown(x, keys, &numbers[0], at, &x.postings[count])
		count += more
	}
	x.closed.add(x.postings[:count])
}

func (x *wordIndex) addInSteps(keys []wordKey, numbers []uint32) {
	x.inSteps(keys, func(from, to int) { x.listAll(keys[from:to], numbers[from:], x.likely[from:]) })
}

// inSteps calls list with every few keys, once it has guessed their entries.
func (x *wordIndex) inSteps(keys []wordKey, list func(from, to int)) {
	x.hashes, x.likely = resized(x.hashes, len(keys)), resized(x.likely, len(keys))
	bound := func(at int) int { return min(max(at, 0), len(keys)) }
	for at := 0; at < len(keys)+2*keysAtOnce; at += keysAtOnce {
		hashed, probed, listed := bound(at), bound(at-keysAtOnce), bound(at-2*keysAtOnce)
		x.hashAll(keys[hashed:bound(at+keysAtOnce)], x.hashes[hashed:])
		x.probeAll(x.hashes[probed:hashed], x.likely[probed:])
		list(listed, probed)
	}
}

const keysAtOnce = 32

func (x *wordIndex) hashAll(keys []wordKey, hashes []uint32) {
	var wanted [keysAtOnce]uintptr
	for i := range keys {
		hashes[i] = x.hash(&keys[i])
		wanted[i%keysAtOnce] = uintptr(unsafe.Pointer(&x.slots[int(hashes[i])&(len(x.slots)-1)]))
	}
	intern.PrefetchAll(wanted[:len(keys)])
}

// probeAll guesses each hash's entry from its first two slots.
func (x *wordIndex) probeAll(hashes, likely []uint32) {
	var wanted [2 * keysAtOnce]uintptr
	slots, mask := x.slots, uint32(len(x.slots)-1)
	for i, hash := range hashes {
		likely[i] = uint32(slots[(hash+one(uint32(slots[hash&mask]>>32) != hash))&mask])
		start := uintptr(unsafe.Pointer(x.entry(likely[i])))
		wanted[2*i], wanted[2*i+1] = start, start+unsafe.Sizeof(wordEntry{})-1
	}
	intern.PrefetchAll(wanted[:2*len(hashes)])
}

// listAll lists the strings. Half of them start a new run, so it notes every run as ended, and keeps those that have.
func (x *wordIndex) listAll(keys []wordKey, numbers, likely []uint32) {
	var ended [keysAtOnce]struct {
		run
		entry uint32
	}
	var count uint32
	for i := range keys {
		at, number := likely[i], numbers[i]
		e := x.entry(at)
		if !e.key.equals(&keys[i]) {
			at = x.entryOf(&keys[i])
			e = x.entry(at)
		}
		open := e.open
		ends := one(open.to < number)
		ended[count%keysAtOnce].run, ended[count%keysAtOnce].entry = open, at
		e.open.from, e.open.to = open.from+(number-open.from)&-ends, number+1
		count += ends & one(open.to != 0)
	}
	var room [2 * keysAtOnce]posting
	postings := room[:0]
	for i := range ended[:count] {
		postings = x.appendPostings(postings, ended[i].entry, ended[i].run)
	}
	x.closed.add(postings)
}

// entryOf returns the number of a key's entry, which it makes if need be.
func (x *wordIndex) entryOf(k *wordKey) uint32 {
	hash := x.hash(k)
	at := int(hash) & (len(x.slots) - 1)
	for ; x.slots[at] != 0; at = (at + 1) & (len(x.slots) - 1) {
		if slot := x.slots[at]; uint32(slot>>32) == hash && x.entry(uint32(slot)).key.equals(k) {
			return uint32(slot)
		}
	}
	number := uint32(x.count)
	if x.count%pageEntries == 0 {
		x.entries = append(x.entries, new([pageEntries]wordEntry))
	}
	x.count++
	x.slots[at], x.entry(number).key = uint64(hash)<<32|uint64(number), *k
	if 2*x.count > len(x.slots) {
		x.grow()
	}
	x.settings += int(one(k.flags()&keyIsSetting != 0))
	return number
}

// addRuns lists each of some runs under a setting. Those of one setting must come in the order of their ends.
func (x *wordIndex) addRuns(keys []wordKey, runs []placedRun) {
	x.inSteps(keys, func(from, to int) {
		var lists [keysAtOnce]*placeList
		var wanted [keysAtOnce]uintptr
		for i := from; i < to; i++ {
			e := x.entry(x.likely[i])
			if !e.key.equals(&keys[i]) {
				e = x.entry(x.entryOf(&keys[i]))
			}
			lists[i-from], wanted[i-from] = e.list(), uintptr(unsafe.Pointer(x.places.next(e.list())))
		}
		intern.PrefetchAll(wanted[:to-from])
		for i, r := range runs[from:to] {
			x.places.add(lists[i], r)
		}
	})
}

// appendPostings appends those of an entry's run that has ended. dst must have room for two.
func (x *wordIndex) appendPostings(dst []posting, entry uint32, r run) []posting {
	e, long, two := x.entry(entry), one(r.to-r.from > 1), dst[len(dst):][:2]
	two[0], two[1] = posting{entry, 2*(r.from-e.closedTo) + long}, posting{entry, r.to - r.from - 2}
	e.closedTo = r.to
	return dst[:len(dst)+1+int(long)]
}

// bytes bounds the index's memory, and that of sorting its words at the end.
func (x *wordIndex) bytes() int {
	const slotBytes, entryBytes, postingBytes, sortBytes = 8, 48, 10, 48
	return len(x.slots)*slotBytes + x.count*(entryBytes+sortBytes) + x.closed.count*postingBytes + 2*x.long.Bytes() + x.places.bytes()
}

// grow grows a small table by more, which spares most of the moving.
func (x *wordIndex) grow() {
	const large = 1 << 20
	old := x.slots
	x.slots = make([]uint64, max(2*len(old), min(4*len(old), large)))
	for _, slot := range old {
		if slot == 0 {
			continue
		}
		at := int(slot>>32) & (len(x.slots) - 1)
		for x.slots[at] != 0 {
			at = (at + 1) & (len(x.slots) - 1)
		}
		x.slots[at] = slot
		x.meter.Spend(4)
	}
}
